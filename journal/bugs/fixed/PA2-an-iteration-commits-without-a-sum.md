# An iteration committed what it had made of a missing sum

**Found by** an independent check of the promises (PA2).

**How it showed.** A later call succeeded behind one whose wait had failed, and the replicas came to differ.

**Cause.** The rule for unclaimed calls was off in attempts, since those were taken to abort. But a later wait made the call good again.

**Fix.** The rule holds in attempts too, where a refusal is an abort. Aborting at each such delivery would have stopped programs that simply wait again.

**Test.** The reproducers of PA2 in `tests/reproducers/bugs.txt`.

**Cost.** Such an abort comes after 2 s.

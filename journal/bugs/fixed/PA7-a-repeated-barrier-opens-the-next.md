# A repeated barrier opened the peers' next one

**Found by** an independent check of the promises (PA7).

**How it showed.** A peer passed a barrier that this rank had not come to.

**Cause.** A call with no array was never taken for a repeat.

**Fix.** Calls with no array repeat each other.

**Test.** The reproducers of PA7 in `tests/reproducers/bugs.txt`.

**Cost.** None in a healthy job.

# A call that was given up overwrote its array later

**Found by** an independent check of the promises (PA1).

**How it showed.** After a caught `Timeout`, and `rejoin()` or the next iteration, the old input came back into a refilled array.

**Cause.** Only unanswered calls were ended. One whose answer was held back kept its buffers until its deadline.

**Fix.** `rejoin` and `close` end held calls too. Entering an iteration takes the buffers back from every call behind an unclaimed one.

**Test.** The reproducers of PA1 in `tests/reproducers/bugs.txt`.

**Cost.** A held result can't be claimed after `rejoin` or `close`.

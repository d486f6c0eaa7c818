# `done()` after `rejoin()` wrote an old sum

**Found by** an independent check of the promises (PA4).

**How it showed.** A refilled array got the sum of a call that had been given up.

**Cause.** The held answer outlived its incarnation.

**Fix.** That of PA1.

**Test.** The reproducers of PA4 in `tests/reproducers/bugs.txt`.

**Cost.** None of its own.

# Freeing an unfinished request ended the job

**Found by** an independent check of the promises (PA9).

**How it showed.** Each attempt aborted, until `TooManyAborts`.

**Cause.** The vote took a call that was given up for one whose wait had failed.

**Fix.** The vote awaits its answer, and discards it. Giving up after a failed wait still aborts.

**Test.** The reproducers of PA9 in `tests/reproducers/bugs.txt`.

**Cost.** None.

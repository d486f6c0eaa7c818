# A launcher that missed the end waits for `timeout`

Status: open

**Found by** an independent check of what the project admitted.

**How it shows.** A host is killed, the job finishes, and its launcher is started again. It holds the host until `timeout`. P61.

**Cause.** Nobody is left to tell it, and [the first host of the next launch sees the same](../fixed/launcher-that-missed-the-end-restarts-its-ranks.md).

**Test.** `tests/reproducers/known/launcher_that_missed_the_end_waits.py`, expected to fail.

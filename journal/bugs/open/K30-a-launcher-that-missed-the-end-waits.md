# A launcher that missed the end waits for `timeout`

Status: open

**Found by** an independent check of what the project admitted.

**How it shows.** A host is killed, the job finishes, and its launcher is started again. It holds the host until `timeout`. P61.

**Cause.** Nobody is left to tell it, and [the first host of the next launch sees the same](../fixed/launcher-that-missed-the-end-restarts-its-ranks.md).

**Why no fix is possible.** That page has the argument. The note that a closing rank now leaves in the folder doesn't change it: the next launch may have the same name, and finds the same note.

**Test.** `tests/reproducers/known/launcher_that_missed_the_end_waits.py`, expected to fail.

# A job that resumed by itself ignored a later `load_checkpoint`

**Found by** an independent check of the checkpoints.

**How it showed.** `latest` was at 100 and the job's own checkpoint at 11. It went on from 11, and overwrote `latest` with 20.

**Cause.** Each rank took the resuming job for a live one.

**Fix.** A resuming rank remembers the folder. Once it has the job's file, it loads the script's save over it if that is beyond any iteration that the file's history has reached. Rank 0 logs both iterations. An older save is never taken, since that is what a script's usual `latest` is.

**Test.** `test_it_takes_the_later_of_its_own_checkpoint_and_the_scripts` in `tests/checkpoint/test_resumed_places.py`, and the reproducer.

**Cost.** Both checkpoints are read. A rank that is replaced before the first commit has only the job's file, and the launch then fails with `ConfigError`. Survivors that go back to the job's file in place still don't look at the script's save.

# A rerun's second save needed room for three checkpoints

**Found by** an independent check of the fixes to folders, settings and `--via`.

**How it showed.** In a folder with a longer run's save and room for 2.6 checkpoints, the second save raised ENOSPC.

**Cause.** K11's fix spares the longer save, and the next save deleted it only after it had been published.

**Fix.** Before it writes, a save deletes other runs' saves that have ended and that `.metadata` no longer names. One that this run has replaced stays while only a clock shows it to be earlier.

**Test.** The reproducer, and `test_short_reruns_leave_no_save_that_another_run_has_replaced` in tests/checkpoint/test_lone_saves.py.

**Cost.** Such a save reads `.metadata`. A second save before any further commit still needs room for three, and so does one by a process that has never looked at the folder.

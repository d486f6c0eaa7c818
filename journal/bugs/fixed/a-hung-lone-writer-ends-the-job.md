# A checkpoint's writer that began alone and then hung ended a job that could have spared it

Status: fixed

**How it showed.** A new test let the first replica begin a save before the second had come, and made its disk hang. The second raised `Timeout`, in the save or in the next iteration, though `max_missing` allowed the first to be dropped.

**Cause.** [A lone writer](a-save-on-one-rank-stops-the-job.md) was excused for `timeout`, and dropped `patience` after that. The others' waits last for `timeout`, and so ran out first.

**Fix.** A rank that waits for the writer in the save waits a second time if the job can spare the writer, and then takes over. A call of the script's own can't be made to wait longer. So until all have come to the save, the writer is excused for only half of `timeout`.

**Test.** `test_a_writer_that_began_alone_and_hangs_costs_only_its_replica` in `tests/checkpoint/test_lone_saves.py`.

**Cost.** A lone write that takes between `timeout / 2 + patience` and `timeout` used to be waited for. Now its replica is dropped if `max_missing` allows, finishes the writing, and comes back. The drop comes in time only if `patience` is well below half of `timeout`, as by default.

**Attempts to break it.** An independent check read the fix and ran its test, and tried nothing else.

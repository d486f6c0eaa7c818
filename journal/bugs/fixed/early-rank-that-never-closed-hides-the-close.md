# With `--restart-job`, a closed job is trained again if a rank had finished early without closing

Status: fixed

**How it showed.** An independent check attacked [the fix for an early finisher's host](early-finish-ends-its-hosts-restarts.md). Rank 0 left early by `os._exit(0)`. Rank 1 trained to the end, closed, and failed.
The job was trained again from 0. This breaks P123. That fix brought the bug, since rank 0's success used to end all restarts.

**Cause.** A job counts as closed once all of a host's ranks have closed, and rank 0 never had.

**Fix.** `Ranks::have_closed` leaves out the ranks that have finished early.

**Test.** `test_a_job_that_fails_after_closing_is_not_trained_again_if_an_early_rank_never_closed` in `tests/test_early_finish.py`.

**Cost.** None known.

**Attempts to break it.** An independent check ran 16 jobs with `--restart-job` on three hosts of two ranks, with and without a spare. One to three ranks left early by `os._exit(0)`, on one host or on several.
One or all of the rest failed after closing. No job was trained again, and each host with a failed rank exited with an error. An unused spare exited with 0.

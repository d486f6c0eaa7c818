# Once a rank has finished early, no other rank of its host is restarted

Status: fixed

**How it showed.** An independent check attacked [the fix for an early finish](early-finish-sends-the-spares-away.md), with two ranks a host. One exited with 0, and the job trained on. The other was then killed, and was neither restarted nor replaced by the spare.
On one machine, `--restart-job` did nothing when all the remaining ranks were killed. Both were so before that fix too.

**Cause.** `Ranks::is_over` takes any success on its host for the end of the job, and the launcher then leaves as one that has finished.

**Fix.** Once any rank has committed beyond the one that finished, that success no longer counts, and the host's other ranks are looked after as before (`Ranks::go_on`).
A rank that dies before any such commit is still not restarted. That is [the open case of a finish with no commit after it](early-finish-with-no-commit-after-it.md).

**Test.** `test_a_rank_is_restarted_though_another_of_its_host_has_finished_early` and `test_a_job_on_one_machine_starts_again_though_a_rank_had_finished_early`, in `tests/test_early_finish.py`.

**Cost.** None known. A spare that replaces such a host starts all of its ranks, also the one that had finished, as it did if the host died.

**Attempts to break it.** An independent check ran 24 jobs of four ranks on one machine, of which two left early, one after the other, by `sys.exit` or `os._exit`. The rest were killed in mid-run, failed or were killed after the
last commit, or failed after closing. It used both restart options, and with `--restart-job` also programs that ran another job first. No launcher reported success after a failure.
But [a closed job was trained again if the early ranks had not closed](early-rank-that-never-closed-hides-the-close.md), which is now fixed.

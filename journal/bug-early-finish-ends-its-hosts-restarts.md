# Once a rank has finished early, no other rank of its host is restarted

Status: open

**How it showed.** An independent check attacked [the fix for an early finish](bug-early-finish-sends-the-spares-away.md), with two ranks a host. One exited with 0, and the job trained on. The other was then killed, and was neither restarted nor replaced by the spare.
On one machine, `--restart-job` did nothing when all the remaining ranks were killed. Both were so before that fix too.

**Cause.** `Ranks::is_over` takes any success on its host for the end of the job, and the launcher then leaves as one that has finished.

**Fix.** None tried. It would have to heed a later commit, as the gossip now does.

**Test.** `test_a_rank_is_restarted_though_another_of_its_host_has_finished_early` in `tests/test_early_finish.py` is expected to fail.

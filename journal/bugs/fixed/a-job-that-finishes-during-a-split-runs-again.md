# With `--restart-job` and spares, a job that finishes during a split may be trained again

Status: fixed

**Fixed** by [formations](../../design/formations.md). Those who finished are absent, and were enough to commit, so no run forms. The test is `test_a_job_that_finishes_during_a_split_is_not_trained_again`.

**How it showed.** An independent check cut two of three working hosts off from the third and from two spares. The two finished the job, and their launchers exited with 0. When the split healed, the third host's rank got `NoQuorum`, and
that side trained the job again from 0. It did so in both of two runs, and also on 64d2354. If the side has too few hosts for a new run, it ends with an error instead. No sum is wrong.

**Cause.** That side has most of the hostfile's hosts, and never hears of the finish. It sees what it would see if the others had been killed, as in [a split that looks like a lost job](a-split-that-looks-like-a-lost-job.md).

**Fix.** None can keep all the promises. Call the side with the spares B, and the other A. Take two histories that are the same until some moment in the middle of training:

1. A's hosts lose power for good.
2. A is cut off, makes the last commit and closes. The cut lasts longer than the ranks' `timeout` and the documented times after it.

No packet from A reaches B in either, so B acts alike in both, whatever A's launchers do. In the first, P99 requires B to start a new run under `--restart-job`. So it does in the second, where the finished job
is trained again. That breaks P123, and P60 while any of A's ranks or launchers lives. A can't hold its last commit back for B either, since P36 has the side with a quorum go on.

The argument doesn't cover a shorter split. For that, launchers that finish could stay until they have told a majority. That was not built. They can't tell B from hosts that are dead, so a job that
has lost that many hosts and spares would keep its other hosts for a `timeout` after it had succeeded.

**Test.** `still_open_a_job_that_finishes_during_a_split_is_started_again_by_the_side_with_the_spares` in `crates/cli/src/run/gossip/tests.rs`.

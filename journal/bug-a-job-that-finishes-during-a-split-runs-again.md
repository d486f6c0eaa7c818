# With `--restart-job` and spares, a job that finishes during a split may be trained again

Status: open

**How it showed.** An independent check cut two of three working hosts off from the third and from two spares. The two finished the job, and their launchers exited with 0. When the split healed, the third host's rank got `NoQuorum`, and
that side trained the job again from 0. It did so in both of two runs, and also on 64d2354. If the side has too few hosts for a new run, it ends with an error instead. No sum is wrong.

**Cause.** That side has most of the hostfile's hosts, and never hears of the finish. It sees what it would see if the others had been killed, as in [a split that looks like a lost job](bug-a-split-that-looks-like-a-lost-job.md).

**Fix.** None tried. Launchers that finish without a majority could stay until they have told one, but the split may outlast any wait.

**Test.** `still_open_a_job_that_finishes_during_a_split_is_started_again_by_the_side_with_the_spares` in `crates/cli/src/run/gossip/tests.rs`.

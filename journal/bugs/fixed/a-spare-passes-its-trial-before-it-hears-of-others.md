# A plain job's spare can pass its trial before it hears of the others

Status: fixed

**Fixed** by [formations](../../design/formations.md). There are no trials: only a view change or a formation gives a spare a place.

**How it showed.** An independent check cut one of three hosts and both spares off for 32 s, with the default `--host-timeout` and a `timeout` of 8 s. That side began a second job.
When the split healed, the other two hosts killed their ranks, which had reached step 313. Every launcher exited with 0, and no sum was wrong. So [that bug's fix](a-plain-jobs-spares-pass-their-trial-in-a-new-job.md) is incomplete.

**Cause.** A spare counts only the trials that it has heard of. If the new job begins before news of the last one reaches it, it passes its own. The rest are then no quorum, and pass too.
The test shows this on simulated launchers. The real run's logs fit it, but don't show when a trial ended.

**Fix.** None tried. A spare might also count the places whose hosts it doesn't hear. A `timeout` that outlasts the split prevents it, unless there is a spare for every place.

**Test.** `still_open_a_spare_that_is_admitted_before_it_hears_of_another_trial_passes_its_own` in `crates/cli/src/run/gossip/tests.rs` passes for as long as the bug shows.

**Cost.** None, since nothing has changed.

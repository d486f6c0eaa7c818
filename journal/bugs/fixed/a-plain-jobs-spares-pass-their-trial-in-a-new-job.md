# After a split, a plain job begun on spares displaced the one that had gone on

Status: fixed

**How it showed.** An independent check attacked [the end of a plain job's trials](a-plain-jobs-spare-stays-on-trial.md). It cut one of three hosts and both spares off, for longer than `timeout`.
That side's ranks were restarted, and began a new job at step 0. When the split healed, the other two hosts killed their ranks, which had reached step 216. Every launcher exited with 0. No sum was wrong.
Four spares did the same alone, before any `timeout`. That fix brought back what trials had prevented.

**Cause.** Being admitted to any job ended a trial, even to a new one.

**Fix.** In a plain job no trial is passed while the places on trial are a quorum. Only then can their previous hosts have gone on by themselves.

**Test.** `test_spares_that_begin_a_plain_job_of_their_own_stay_on_trial` in `tests/test_spares_on_trial.py`. In the splits above, the first job now survives, and the cut-off host rejoins it.

**Cost.** If spares on trial hold most of a plain job's places, a previous host that wakes may get its place back from one that works. And the second job still runs until the split heals,
which is [a split that looks like a lost job](a-split-that-looks-like-a-lost-job.md).

**Attempts to break it.** An independent check split three more plain jobs. No sum was wrong. With a `--host-timeout` of 4 s, the first job survived two splits in a row with unequal numbers of ranks, and a split of five places whose spares could fill only two.
With the default of 20 s, [it was displaced as before](a-spare-passes-its-trial-before-it-hears-of-others.md). And the cost above [can be the whole job](a-host-that-wakes-alone-ends-a-plain-job.md). Both are open.

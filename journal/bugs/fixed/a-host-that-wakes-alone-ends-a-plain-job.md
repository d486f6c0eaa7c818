# A host that wakes alone ends a plain job that spares have begun

Status: fixed

**Fixed** by [formations](../../design/formations.md). There are no trials: only a view change or a formation gives a spare a place.

**How it showed.** An independent check killed one of a plain job's three hosts, and paused another. Two spares took their places, and after `timeout` the job began again.
When the paused host woke, both spares lost their places, one of them to the dead host. The working job ended with `NoQuorum`, and began at step 0 once more.

**Cause.** [Spares stay on trial while they hold most places](a-plain-jobs-spares-pass-their-trial-in-a-new-job.md), however long their job has run. A launcher that wakes believes that it has just heard
the other previous hosts, so it gives their places back too. That fix brought the bug. It stays, since without it a split ends a job that never failed, whereas this one needs most hosts to have been lost already.

**Fix.** None tried. Places might be given back only if the previous hosts that are heard afresh are a quorum. Until then, end the launcher of a host that has been replaced before letting that host resume.

**Test.** `test_a_host_that_wakes_alone_does_not_end_a_plain_job_that_spares_have_begun` in `tests/test_spares_on_trial.py` is expected to fail. It passes with the launcher from before that fix.

**Cost.** None, since nothing has changed.

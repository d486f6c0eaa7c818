# In a plain job, a host that wakes unseats a spare that works

Status: fixed

**How it showed.** An independent check attacked [spares on trial](spares-replace-the-side-that-trains.md), with four hosts and two spares. It paused one host, and another's launcher. A spare took the first host's rank and summed with the job.
When that host woke, it got its place back, and the spare's rank was killed. No sum was wrong. This breaks P98. Trials brought the bug, so 64d2354 did not have it.

**Cause.** A trial ended when a rank's recorded state said that it was in the job. Only transactional jobs record that.

**Fix.** A plain job's rank does record the run that has admitted it. That now ends the trial.

**Test.** `tests/test_spares_on_trial.py`.

**Cost.** Spares that began a plain job of their own [passed their trials too](a-plain-jobs-spares-pass-their-trial-in-a-new-job.md), which is now fixed.

**Attempts to break it.** An independent check split ten plain jobs of three to five hosts and two to four spares, in network namespaces, with `max_missing` from 0 to 2. No sum was wrong.
Seven went on as one job. The other three showed the bug above.

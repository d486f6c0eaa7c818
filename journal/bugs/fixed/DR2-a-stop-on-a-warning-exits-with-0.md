# A job that stops on the scheduler's warning exits with 0

**Found by** an independent check of the fixes to pre-emption (DR2). It came with the fix of OP7: d2df974d exits with 143.

**How it shows.** A script stops on SIGUSR1 or on a notice file, and the launchers get SIGTERM before the ranks exit. The checkpoint is kept, but the launchers exit with 0, so nobody requeues the job by its exit code.

**Cause.** `EndsBy::Itself` says only that a rank has had no SIGTERM, but `follow_notice` takes it for the end of the training.

**Fix.** A rank on the plain API no longer says `Itself` if it has committed since the notice, or [may have had](SG2-a-handler-for-sigusr1-has-a-finished-job-trained-again.md) SIGUSR1 or SIGUSR2. Its launcher then exits with 143, as in d2df974d. `Replica` knows whether its loop ended early, and is unchanged.

To ask only whether the rank saved as it left would bring OP7 back for any script that closes: one host would exit with 143, with only its own shards saved.

**Cost.** Such a script that has really finished is requeued once. If it closes after the notice, it resumes from its last commit.
A script that reads a notice file, makes its last commit, and gets SIGTERM only afterwards exits with 0, as it would have with no SIGTERM.

**Test.** `tests/reproducers/edges/stop_on_a_warning_before_sigterm_exits_0.py`, and two cases in `tests/launcher/test_notice_endings.py`.

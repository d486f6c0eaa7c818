# A job that stops on the scheduler's warning exits with 0

**Found by** an independent check of the fixes to pre-emption (DR2). It came with the fix of OP7: d2df974d exits with 143.

**How it shows.** A script stops on SIGUSR1 or on a notice file, and the launchers get SIGTERM before the ranks exit. The checkpoint is kept, but the launchers exit with 0, so nobody requeues the job by its exit code.

**Cause.** `EndsBy::Itself` says only that a rank has had no SIGTERM, but `follow_notice` takes it for the end of the training.

**Attempts.** None has been built, for lack of time. The launcher could leave `has_finished_first` unset once it has passed another signal on. That misses a notice file, and brings OP7 back for a job that has had SIGUSR1 and then does finish. It would be better to ask whether a rank saved as it left.

**Test.** `tests/reproducers/edges/stop_on_a_warning_before_sigterm_exits_0.py`, an expected failure.

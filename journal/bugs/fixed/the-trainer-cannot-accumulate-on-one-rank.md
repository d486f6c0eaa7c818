# The Trainer could not accumulate gradients on one rank

- **Found by** a new test of resuming on another number of ranks.
- **Seen.** A `RuntimeError` about `no_sync` in the first training step.
- **Cause.** With one rank Accelerate uses no DDP, whose `no_sync` the adapter relies on.
- **Fix.** With one replica, gradients are finished only at the body's end.
- **Test.** `test_resumes.py`.
- **Cost.** None.

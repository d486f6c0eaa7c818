# Accelerate's save in a signal's handler skipped a batch

- **Found by** an independent check of situations from other projects' bug reports.
- **Seen.** The resumed run lacked the batch that was being trained on.
- **Cause.** The place had moved as the batch was read.
- **Fix.** A save in a body stores the place of the body's start.
- **Test.** `test_resumes.py`.
- **Cost, and what is left.** A handler that runs within a commit or the optimizer's step is not covered.

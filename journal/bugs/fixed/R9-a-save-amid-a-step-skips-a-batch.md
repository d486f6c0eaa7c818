# Accelerate's save in a signal's handler skipped a batch

- **Found by** an independent check of situations from other projects' bug reports.
- **Seen.** The resumed run lacked the batch that was being trained on.
- **Cause.** The place had moved as the batch was read.
- **Fix.** A save in a body stores the place of the body's start. The script's handlers are put off from the commit to the end of the optimizer's step.
- **Test.** `test_resumes.py`, and `tests/reproducers/scripts/accelerate_handler_saves_amid_the_optimizers_step.py`.
- **Cost, and what is left.** A handler waits for the commit's outcome.

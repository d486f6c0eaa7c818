# A fresh start overwrote numbered checkpoints

- **Found by** an independent check of situations from other projects' bug reports.
- **Seen.** `checkpoint_0` was replaced, which Accelerate refuses.
- **Cause.** The adapter numbers the folders itself, and lacked that check.
- **Fix.** It raises Accelerate's `ValueError` for a folder that was there at the start.
- **Test.** `test_resumes.py`.
- **Cost, and what is left.** None.

# After `load_state`, a second phase trained nothing

- **Found by** an independent check of the frameworks.
- **Seen.** 0 steps for 12.
- **Cause.** The saved place didn't say which loop it was of.
- **Fix.** It lists the counts of the earlier calls of `epochs`. A file without that is read as before.
- **Test.** Its reproducer and `test_resumes.py`.
- **Cost, and what is left.** A new script that loads a finished run's state still resumes it.

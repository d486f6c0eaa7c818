# A paused writer replaced the final model

- **Found by** an independent check of the frameworks.
- **Seen.** Rank 0 woke and put the first epoch's weights over the last's.
- **Cause.** `save_model` and Lightning's link were written in place.
- **Fix.** They go through `files.publish`.
- **Test.** Its reproducer and `test_files.py`.
- **Cost, and what is left.** Room for two models. A lone writer waits up to 2 s for the others.

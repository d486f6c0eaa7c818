# Lightning's save on SIGTERM was turned off

- **Found by** an independent check of situations from other projects' bug reports.
- **Seen.** `save_on_exception=True` saved nothing.
- **Cause.** The adapter removed Lightning's handlers, which make collectives.
- **Fix.** `Notice` puts the signal off until the wait before a training step. The first rank runs `on_exception` there, and the signal then goes to the earlier handler.
- **Test.** Its reproducer.
- **Cost, and what is left.** A signal in a validation waits for its end.

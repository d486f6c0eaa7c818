# A resumed Trainer that lost rank 0 as it began ended with other weights

- **Found by** an independent check of the Python layers' design.
- **Seen.** It exited with 0 at epoch 1.67 of 3.
- **Cause.** The replacement took its first place from its own Trainer, which had read no checkpoint.
- **Fix.** It comes from the healed step.
- **Test.** Its reproducer.
- **Cost, and what is left.** None.

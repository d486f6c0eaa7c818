# TorchTitan validated on one replica's share

- **Found by** an independent check of the connectors.
- **Seen.** The loss was 6.827 for 6.903.
- **Cause.** `validator.steps` counts for each rank, and all replicas read the same streams.
- **Fix.** Each replica reads the streams of all.
- **Test.** Its reproducer.
- **Cost, and what is left.** A validation takes as many times longer as there are replicas. Pooling would be quicker, but needs a rule for a lost replica.

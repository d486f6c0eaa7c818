"""A rank's registered state, as heals, digests and checkpoints see it."""

"""`Replica`: a training loop that a replica can drop out of, and come back to."""

"""`Replica`'s checkpoints: what they hold, who writes them, and how a folder stays whole."""

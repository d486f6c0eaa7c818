"""A long job under `driftsum run`, with spares and a fault each minute. See `__main__`."""

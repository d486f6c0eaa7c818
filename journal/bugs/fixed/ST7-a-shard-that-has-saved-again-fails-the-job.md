# A shard that had made its save again still failed the job

**Found by** an independent check of the fixes to `Replica`.

**How it showed.** After training came a barrier, and each rank's save of its own shards. A replacement wrote the right file, and then got `ConfigError`.

**Cause.** Any call that a shard had left out was taken for a gather of weights.

**Fix.** Barriers don't count (`_replica/attempts.py`).

**Cost.** None.

**Test.** Its reproducer.

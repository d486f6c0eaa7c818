# One host that can't write spoils every periodic checkpoint

Status: open

**Found by** an independent check of the operator's tools.

**How it shows.** The folder turns read-only on one host of a sharded job, and 60 of 60 saves lack a shard.

**Cause.** The replicas share the shards out, so that host writes a part of each checkpoint. Nobody took a failed write over.

**Test.** `tests/reproducers/checkpoints/one_read_only_host_spoils_every_checkpoint.py`, expected to fail.

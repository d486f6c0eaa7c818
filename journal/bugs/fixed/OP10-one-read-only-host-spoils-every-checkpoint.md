# One host that can't write spoils every periodic checkpoint

**Found by** an independent check of the operator's tools.

**How it showed.** The folder turns read-only on one host of a sharded job, and 60 of 60 saves lack a shard.

**Cause.** The replicas share the shards out, so that host writes a part of each checkpoint. Nobody took a failed write over.

**Fix.** The host whose write has failed has the job save again at the next commit. Up to three replicas that lie far apart then try each shard, in turns.

**Test.** `tests/reproducers/checkpoints/one_read_only_host_spoils_every_checkpoint.py`.

**Cost.** While the fault lasts, an interval may have two saves, and up to four ranks copy each shard.

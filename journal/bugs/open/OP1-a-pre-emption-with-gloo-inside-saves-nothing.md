# With another library inside, a pre-emption saves nothing

Status: open

**Found by** an independent check of the operator's tools.

**How it shows.** Replicas span hosts, and all launchers get SIGTERM. One shard is written later than another, no checkpoint is whole, and the next launch starts from 0.

**Cause.** A host left once its own ranks' shards were safe. The other library's error then ended the rest of the replica in the middle of their writes.

**Test.** `tests/reproducers/checkpoints/pre_emption_with_gloo_inside_saves_nothing.py`, expected to fail.

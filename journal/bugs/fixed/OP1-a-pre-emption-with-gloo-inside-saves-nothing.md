# With another library inside, a pre-emption saves nothing

**Found by** an independent check of the operator's tools.

**How it showed.** Replicas span hosts, and all launchers get SIGTERM. One shard is written later than another, no checkpoint is whole, and the next launch starts from 0.

**Cause.** A host left once its own ranks' shards were safe. The other library's error then ended the rest of the replica in the middle of their writes.

**Fix.** A host that leaves first asks the other hosts of its replica to make their shards safe, by the same rule as its own (`node/farewell/mates.rs`). So no rank of the replica ends before all have an heir or a file. Saving at the other library's error was not enough, since a launcher may kill such a rank first.

**Test.** `tests/reproducers/checkpoints/pre_emption_with_gloo_inside_saves_nothing.py`.

**Cost.** A message to each of those hosts every 50 ms during the pause. A host waits up to `patience` for one that doesn't answer. The wire's version rises.

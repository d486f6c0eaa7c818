# With shards, a kill before `on_commit`'s mean changed the weights

**Found by** an independent check of the fixes to `Replica`.

**How it showed.** Under HSDP with `max_missing=0`, `on_commit` set the learning rate from a mean. A rank was killed before that, and the job ended with 0 and with other weights.

**Cause.** The mean went on among the other replicas, and the replica that ran the hook again was given that result.

**Fix.** If a reduction in `on_commit` has lacked a rank, all ranks make the step again, as they do without shards (`_replica/going_back.py`).

**Cost.** In that case the survivors run the hook twice, so [RU1](../open/RU1-a-plain-variable-counts-a-repeated-hook-twice.md) concerns them.

**Test.** Its reproducer, and `test_shards_make_a_step_again_whose_mean_has_lacked_a_replica` in `tests/replica/test_going_back.py`.

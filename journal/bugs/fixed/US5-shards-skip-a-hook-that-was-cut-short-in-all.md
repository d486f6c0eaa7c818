# With shards, a fault that cut every `on_commit` short changed the weights

**Found by** an independent check with ordinary scripts.

**How it showed.** Under HSDP, `on_commit` set the learning rate from a mean. The agent was killed before that call. The job ended with 0, and its weights were 0.042 off. A rank's death before a gather did the same.

**Cause.** Shards went back only if a reduction had lacked a rank, or some rank had ended the hook. Here every call had raised, so the step stood without its hook.

**Fix.** They also go back if no rank has come to the hook's end, and each shard has a copy (`_replica/going_back.py`).

**Cost.** The hook's lines before that call run twice, as in an unsharded job ([RU1](../open/RU1-a-plain-variable-counts-a-repeated-hook-twice.md)).

**Test.** Its reproducer, and `test_shards_make_a_step_again_whose_gather_has_cut_all_hooks_short`.

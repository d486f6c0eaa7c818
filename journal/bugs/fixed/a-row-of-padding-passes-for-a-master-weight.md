# An embedding outside the model passed for a master weight if both had a row of padding

Status: fixed

**How it showed.** In a job without heals, the model had an `nn.Embedding` with `padding_idx=0`, and `update` stepped a second one outside the model. Nothing refused that, and the second table differed between two replicas. This was an old bug.

**Cause.** A parameter counted as [a master weight](the-watch-for-strays-breaks-right-scripts.md) if its first eight values were those of a weight. Here both began with zeros.

**Fix.** If those values are all zero, all that both tensors have must be the same, but for rounding. [Other tables still pass](only-a-tables-first-values-are-compared.md).

**Test.** `test_a_row_of_padding_does_not_make_a_table_a_master_weight` in `tests/test_replica_outside_the_model.py`.

**Cost.** Such a master weight and the weights that begin with zeros are copied to the CPU for the comparison, once for each master. This has not run on a GPU.

**Attempts to break it.** An independent check ran float32 masters of a bfloat16 model whose first weight had a row of padding or was all zeros: one for each weight or one flat, and with or without FSDP2 on a mesh of one. None was refused. A padded copy that SGD, Adam, AdamW or RMSprop trained was refused. But so was [a right script that changes what it copies](a-padded-master-weight-that-is-clamped-is-refused.md).

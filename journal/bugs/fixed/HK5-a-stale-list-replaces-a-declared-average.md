# A list's stale copy replaces a declared average

**Found by** an independent check of the fixes to the adapters.

**How it shows.** A callback averages the weights in a list, which its `state_dict` holds and loads in place. After one kill it has the first step's values.

**Cause.** A list's copy follows its items' identity, and not their values.

**Fix.** Tensors, arrays and containers are copied only if their list collects them: it has grown while it had items, or it has only one. A lone item that the replacement has made too stays. Numbers and strings can't go stale, so they are always copied.

**Cost.** An undeclared list that gets several tensors at once starts again, as in 0.1.0. So does one that collects them, in the first step of a training with accumulation. That is part of [K9](../open/K9-a-callbacks-plain-state-starts-again-in.md).

**Test.** `tests/reproducers/scripts/stale_list_replaces_a_declared_average.py` and `tests/frameworks/test_attributes.py`.

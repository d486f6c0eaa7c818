# A list's stale copy replaces a declared average

Status: open.

**Found by** an independent check of the fixes to the adapters.

**How it shows.** A callback averages the weights in a list, which its `state_dict` holds and loads in place. After one kill it has the first step's values.

**Cause.** A list's copy follows its items' identity, and not their values.

**Test.** `tests/reproducers/scripts/stale_list_replaces_a_declared_average.py`, expected to fail.

# A host that is short of processors may not name a slow path

Status: open

**How it showed.** `test_it_names_a_slow_path` failed in 10 of 10 runs at a low priority on a busy machine, and in 8 of 14 on one core: see [the failed runs](failed-runs.md). A path at a tenth of its speed went unnamed, or was said to have recovered. No sum was wrong, and no logged run named a healthy path.

**Cause.** A path is slow only beside the host's others, and those slow down too when processors are short. So [the documented rule](../docs/operating.md) did not hold. But the limits listed there don't include this one, and [P88](../docs/promises.md) says that the path is named.

**Fix.** None. Six other rules were replayed on the logged samples. A bar of a quarter mends the runs on one core, but not those on the busy machine, and it has named a healthy path before. Leave the agent some processors.

**Test.** None is expected to fail, since that depends on the machine's speed and load, and so is never certain. `taskset -c 0 python -m pytest tests/test_status.py -k names_a_slow_path` shows it in some runs.

**Cost.** None, since nothing has changed.

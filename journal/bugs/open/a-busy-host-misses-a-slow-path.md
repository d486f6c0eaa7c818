# A host that is short of processors may not name a slow path

Status: open

**How it showed.** `test_it_names_a_slow_path` failed in 10 of 10 runs at a low priority on a busy machine, and in 8 of 14 on one core: see [the failed runs](../../checking/failed-runs.md). A path at a tenth of its speed went unnamed, or was said to have recovered. No sum was wrong, and no logged run named a healthy path.

**Cause.** A path is slow only beside the host's others, and those slow down too when processors are short. So [the documented rule](../../../docs/operate/operating.md) did not hold. But the limits listed there don't include this one, and [P88](../../../docs/reference/promises.md) says that the path is named.

**Fix.** None. Six other rules were replayed on the logged samples. A bar of a quarter mends the runs on one core, but not those on the busy machine, and it has named a healthy path before. Leave the agent some processors.
The agent can't simply take its waits for a processor out of the round trips that it reports, since those also set the lanes' windows, and part of each wait is at the other end.

**Test.** `still_open_long_waits_for_a_processor_hide_a_slow_path` in `crates/protocol/src/health/paths.rs` adds the same wait to every path's round trip. With 2 ms the slow path is named, and with 15 ms it is not.

`test_it_names_a_slow_path` can still meet this bug on a machine that is short of processors. `test_it_names_a_slow_path_whatever_the_processors` has links at 100 Mbit/s in place of 1,000, and sums an eighth of the size.
With the whole lab on one core, which up to six busy loops shared, the first workload missed the path in 10 of 12 runs, and the second in none of 21.

**Cost.** None, since nothing has changed.

# A rank under `ulimit -v` was lost in a small sum, after its neighbours' large one

Status: fixed

**Found by** an independent check of the fixes to the core.

**How it showed.** Two ranks of a host summed 512 MiB. The third had 400 MiB to spare, and got `AgentLost` in a sum of 32 MiB.

**Cause.** [VW3](VW3-one-ranks-ulimit-v-fails-its-neighbours-sum.md)'s fix allowed a segment that a local rank can't map. That rank's later results were then put there.

**Fix.** A segment that results share must fit every local rank. A result that fits only its own ranks gets a segment of just its size, in which no other is ever put (`APART`, in `memory/results.rs`).

**Cost.** Each such result takes fresh pages, and first frees the idle segments. Nothing changes on a host whose ranks have no limit.

**Test.** `tests/reproducers/core/small_sum_is_put_in_a_neighbours_large_segment.py`, and `no_result_of_a_rank_lies_in_an_arena_that_is_too_large_for_it`.

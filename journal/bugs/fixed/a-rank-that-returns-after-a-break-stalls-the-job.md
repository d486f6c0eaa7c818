# A rank that comes back around the first collective after a `break` stalls the job

Status: fixed

**Fixed** by [deciding at the `break`](../../design/a-kill-at-a-break.md). The others make the collective without it, as after any loop. The tests are in `tests/replica/test_breaks_and_kills.py`.

**How it showed.** An independent check found three cases, the first two with a `max_missing` that allowed for the rank.

1. All ranks left a loop by `break`, and a replacement arrived before their first collective. They got `Timeout` in that collective.
2. A rank was dropped between its `break` and its collective, and came back when the job was in the same loop again. The others got `Timeout`.
3. A job had gone back to a checkpoint, and one replica made a collective of its own after a `break`. A replacement that this replica healed passed the next loop, and ended its training too soon.

**Cause.** All came with [the empty iteration after a `break`](no-collective-works-after-a-break.md).

1. That iteration let the replacement in, so the collective waited for it. But a rank that is catching up leaves out the collectives between loops.
2. The rank knew the job's place only by the loop's name, and took the others for ranks that had yet to reach their `break`. It voted, while they waited for its calls.
3. After such a load, a replacement passes each loop that its donor isn't in, and this donor was between two.

**Fix.** The first case is open, and the other two are fixed.

1. Such a rank was made to take part in the job's collectives. That [gave wrong sums](a-replacement-joins-the-wrong-sum-after-a-break.md), which is worse than a `Timeout`, so it was undone. The job also stalls if a rank dies before the call and `max_missing` doesn't let it go on without that rank. FSDP2's gathers count too, so a sharded model that every replica evaluates after the `break` still stalls the replacement's replica. Call `replica.wait_for_all` after the `break`.
2. A rank that finds that the job has committed since its `break` is behind, and leaves the collective out.
3. Once a rank has left the loop that its donor is just after, it no longer passes a loop because of the load.

**Test.** In `tests/test_replica_calls_after_a_break.py`, `test_a_rank_that_is_dropped_after_a_break_finds_the_job_in_the_same_loop` and `test_a_replacement_whose_donor_is_just_after_a_break_stays_in_the_next_loop` failed without the fix. `test_a_replacement_that_comes_just_after_a_break_takes_part_in_the_collective` and `test_a_replacement_that_comes_just_after_a_break_in_a_later_replica_takes_part` are expected to fail.

**Cost.** None.

**Attempts to break it.** An independent check broke the fix of the first case, as above. It added no scripts for the other two.

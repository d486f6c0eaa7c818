# A replacement failed in the body of an old `break`

**Found by** an independent check of the fixes to `Replica`.

**How it showed.** `on_commit` set a flag on which the body left its loop. A replacement lacked the flag, ran on in that body, and failed in `average_gradients()`.

**Cause.** The fix of [RU2](../open/RU2-a-replay-takes-another-calls-result.md) runs that body outside any attempt, and left out only the calls of `torch.distributed`.

**Fix.** `average_gradients()` does nothing in a rank that is behind, and the body's direct calls give stand-ins (`_replica/direct_calls.py`).

**Cost.** None.

**Test.** Its reproducer, and `test_a_body_that_does_not_break_again_leaves_no_trace` in `tests/replica/test_replays.py`.

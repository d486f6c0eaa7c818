# After a lone save, the second of two replicas is dropped if it computes for `patience`

Status: open

**How it showed.** In a job of two replicas, the first saved alone. In the next body both computed for longer than `patience` without a call, and the second was dropped, though nobody was waiting for it. No sum is wrong: the attempt aborts.

**Cause.** [A lone save](bug-a-save-on-one-rank-stops-the-job.md) leaves calls behind for ranks that may only be late. Half of their ranks have made them, so the rest count as holding them up, until a rank leaves and the calls fail.

**Fix.** None was built. A call can't be withdrawn. The writer could tell the others in the next attempt which calls to answer, but that would miss the time until then. The fix for lone saves stays, since without it such a job fails altogether.

**Test.** `test_a_long_body_after_a_lone_save_costs_no_replica` in `tests/test_lone_saves.py` is expected to fail.

**Cost.** None known.

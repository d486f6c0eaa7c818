# After a fault between loops, the job forgot a flag that was set beside `stop()`

**Found by** an independent check of RL1's fix. OT6's fix caused it, and d2df974d was right.

**How it showed.** All ranks ran `has_converged = True; replica.stop()`, and one kill failed a gather after the loop. The job started again from that loop's end without the flag, and trained on with no error.

**Cause.** RL1's fix left only the end of a loop that a `break` had ended unsaved.

**Fix.** A loop that `stop()` has ended counts alike.

**Cost.** OT6 and PL3 are open for such a loop too.

**Test.** `tests/reproducers/known/fault_between_loops_forgets_a_stops_flag.py`.

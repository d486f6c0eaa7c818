# After a fault between loops, the job forgot the flag that a `break` had set

Status: fixed

**Found by** an independent check of the fixes to `Replica`. No release had it.

**How it showed.** A body ran `has_converged = True; break`. One kill then failed a gather. The job started again without that flag, trained on, and exited with 0. A scheduler's SIGTERM there did the same.

**Cause.** The fixes of OT6 and PL3 give the state in which the last loop ended. Whoever takes it ends that loop by an empty commit, and runs no body.

**Fix.** Both are undone if a `break` ended the last training loop. Such a job goes back to its last checkpoint, and comes to its `break` again.

**Cost.** [OT6](../open/OT6-a-fault-between-loops-may-lose-the-state.md) and [PL3](../open/PL3-a-schedulers-signal-in-the-final-save.md) are open for those jobs again.

**Test.** In `tests/reproducers/known/`: `fault_between_loops_forgets_a_breaks_flag.py` and `notice_after_a_loop_forgets_a_breaks_flag.py`.

**Not examined.** [N4](N4-a-pre-empted-process-saves-one-of-two-jobs.md)'s older save, of a process that waits in another job, writes the same file. By reading it forgets such a flag too.

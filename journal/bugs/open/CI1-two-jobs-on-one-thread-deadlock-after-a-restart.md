# Two jobs that one thread steps by turns can deadlock after a restart

Status: open

**Found by** CI, in which `test_a_rank_is_restarted_into_two_jobs_that_run_at_once` hung. On two busy cores, 6 of 120 runs did.

**How it shows.** With `max_missing=0`, the survivor waits to enter the second job's iteration until the lost rank is back. The replacement begins with the first job, and waits there for the survivor's state.

**Cause.** A process serves a heal only inside that job's own `iteration`, and a replacement can't learn in which job the others wait.
The test's program went on to the second job after an abort in the first. It passed only where the survivor entered that one before its agent knew of the death, and so was aborted there too.
The test now repeats an aborted iteration, with the same kill and the same demand. A kill between the two jobs' iterations deadlocks every time.

**Considered.** The survivor could give way with an aborted attempt. But a loop that repeats aborted attempts would spin, and one that doesn't would step the first job twice, which trades a hang for a wrong answer.
The replacement has to begin in the job that is behind, and for that it needs each job's count before it has the state.

**Test.** `tests/reproducers/core/two_jobs_on_one_thread_deadlock_after_a_restart.py`, expected to fail.

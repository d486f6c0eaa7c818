# One kill ends a job that makes a group in its loop

Status: open

**Found by** an independent check of the data path.

**How it shows.** A transactional job makes its group in each iteration's body, and keeps the four rules. One rank is killed once, and `driftsum run --restart` starts it again. The job is due to finish with the right state (P57, P8). --control: no kill.

**Cause.** A group's identity had a count of how often *this process* had made it. A replacement counts from 1.

**Tried, and undone.** Each attempt counted its groups afresh. Two groups that different bodies had made and kept then got one identity, so the older had to refuse calls, and that [ended healthy jobs](../fixed/SV4-groups-made-at-first-use-are-refused.md). A replacement can't know which groups its predecessor had made. A group that is made before the loop is safe.

**Test.** `datapath/group_made_in_the_loop_stalls_after_a_restart.py` and `datapath/group_made_between_iterations_stalls_after_a_restart.py` in `tests/reproducers` are expected to fail.

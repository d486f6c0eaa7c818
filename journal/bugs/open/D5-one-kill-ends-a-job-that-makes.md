# One kill ends a job that makes a group in its loop

Status: open

**Found by** an independent check of the data path.

**How it shows.** A transactional job makes its group in each iteration's body, and keeps the four rules. One rank is killed once, and `driftsum run --restart` starts it again. The job is due to finish with the right state (P57, P8). --control: no kill.

**Cause,** from reading: A group's identity includes a count of how often *this process* has made it (client/groups.rs:81), even if it has a name. A replacement counts from 1. api.md states the nth-group rule, but not that no replacement can keep it.  **Fix.** Count the groups that are made inside an attempt within that attempt, as its calls are. Failing that, refuse the second such group at once, in a healthy run, and add the rule to the contract.  **Elsewhere (inferred).** An abort that reaches one rank before its `group()` and another after it parts their counts with no restart. So does a group that is made between iterations, say for each evaluation.

**Test.** `tests/reproducers/datapath/group_made_in_the_loop_stalls_after_a_restart.py`, expected to fail.

# One kill ends a job that makes a group in its loop

Status: fixed

**Found by** an independent check of the data path.

**How it shows.** A transactional job makes its group in each iteration's body, and keeps the four rules. One rank is killed once, and `driftsum run --restart` starts it again. The job is due to finish with the right state (P57, P8). --control: no kill.

**Cause.** A group's identity had a count of how often *this process* had made it. A replacement counts from 1.

**Fix.** Each attempt counts its groups afresh, after those that were made outside attempts. The iteration's number is no part of the identity, or a group that is made in the first body and then kept would differ in a replacement. A group that a later body has made anew refuses calls, since two threads could otherwise mix their steps in it.

**Test.** `tests/reproducers/datapath/group_made_in_the_loop_stalls_after_a_restart.py`.

**Cost.** One atomic load in each call of a subgroup. A program that keeps two groups of the same ranks and name, made in different bodies, must name them.

**What is left.** Groups that are made *between* iterations are still counted by process, as are those of `dist.new_group`. `tests/reproducers/datapath/group_made_between_iterations_stalls_after_a_restart.py` is expected to fail.

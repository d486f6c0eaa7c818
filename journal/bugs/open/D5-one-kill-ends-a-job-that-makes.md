# One kill ends a job that makes a group in its loop

Status: open

**Found by** an independent check of the data path.

**How it shows.** A transactional job makes its group in each iteration's body, and keeps the four rules. One rank is killed once, and `driftsum run --restart` starts it again. The job is due to finish with the right state (P57, P8). --control: no kill.

**Cause.** A group's identity had a count of how often *this process* had made it. A replacement counts from 1.

**Tried, and undone.** Each attempt counted its groups afresh. Two groups that different bodies had made and kept then got one identity, so the older had to refuse calls, and that [ended healthy jobs](../fixed/SV4-groups-made-at-first-use-are-refused.md). A replacement can't know which groups its predecessor had made. A group that is made before the loop is safe.

**Why no rule is right for every program.** Take a body that uses two groups of the same ranks and name: one that it keeps in a cache, and one that it makes anew. A survivor sees one group being made, and calls on two. A replacement sees two being made, in the order of the body's two lines. Swap those lines, and the survivor sees exactly the same, while the replacement sees the same with the meanings swapped. The order of calls tells nothing, since threads may use groups in any order (P20). So neither a count nor an exchange of messages can pair the groups in both programs, and a wrong pairing mixes their sums.

**Narrower rules that were worked through, and not built.** Each ends or corrupts some program that is right today:

| the rule | what it breaks |
|---|---|
| a group's identity has the iteration that made it | a group that is made at its first use, which a replacement makes in a later iteration |
| a heal brings the counts | the same. And the donor need not be in the group |
| numbers go by first use in each attempt | two threads mix two kept groups |
| a dropped group frees its number | ranks drop groups at different times, so a healthy job hangs |
| survivors count afresh after a fault, if no group was ever called after its body | a process that is one iteration old can't tell, and hangs at a second fault. A group that is made between iterations is not covered |
| only named groups count afresh | the adapters' own groups, which each trainer makes at first use, are refused as in SV4 |

**Test.** `datapath/group_made_in_the_loop_stalls_after_a_restart.py` and `datapath/group_made_between_iterations_stalls_after_a_restart.py` in `tests/reproducers` are expected to fail.

# Hundreds of lone saves slow a job down more and more

Status: open

**How it showed.** An independent check had the first of two replicas save alone after each iteration. On a busy machine, 50 iterations took about 1 s at first, 7 s by the 500th save, and 29 s by the 600th, when that host's agent used a whole core. Every save succeeded.

**Cause.** [A lone save](bug-a-save-on-one-rank-stops-the-job.md) leaves calls in three new groups, for ranks that may only be late. They stay until one of their ranks leaves, and the agent keeps visiting all of them. By reading, so does any partial save, and one for which the replicas name different folders.

**Fix.** One part of the agent's scan is quadratic in the number of groups. Making that linear only moved the steep rise from about 550 saves to 700, so it was left out. The calls themselves must end once a later iteration has committed, and the protocol has no way yet to end a call.

**Test.** `test_the_calls_of_earlier_lone_saves_are_freed` in `tests/test_lone_saves_pile_up.py`, which is expected to fail.

**Cost.** None known.

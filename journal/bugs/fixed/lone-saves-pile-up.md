# Hundreds of lone saves slowed a job down more and more

Status: fixed

**How it showed.** An independent check had the first of two replicas save alone after each iteration. On a busy machine, 50 iterations took about 1 s at first, 7 s by the 500th save, and 29 s by the 600th, when that host's agent used a whole core. Every save succeeded.

**Cause.** [A lone save](a-save-on-one-rank-stops-the-job.md) leaves calls in three new groups, for ranks that may only be late. They stayed until one of their ranks left, and the agent kept visiting all of them. So did those of any partial save, and of one for which the replicas name different folders.

**Fix.** The protocol has no way to take a call back, but the ranks that never came can still make theirs. In every 16th iteration, all ranks tell each other which roll calls are open.
Once that iteration has committed, nobody is on the way to those saves, and each rank makes the calls that it lacks (`_checkpoint_leftovers.py`). The steps then end, and their groups are freed.

Making the agent's scan linear in the number of groups had only moved the steep rise from about 550 saves to 700, so it was left out.

**Test.** `test_the_calls_of_earlier_lone_saves_are_freed` and `test_no_call_of_any_partial_save_stays` in `tests/checkpoint/test_lone_saves_pile_up.py`.

**Cost.** Every job under `Replica` makes one more call of 8 bytes in every 16th iteration, and a few more if it finds something. The calls of a `Replica`'s last 16 iterations or fewer still stay until one of their ranks leaves.

**Attempts to break it.** An independent check ran 18 jobs of three replicas with lone, partial and full saves around iterations 16, 32 and 48. They had replicas of one rank, FSDP2, Gloo inside, or two `Replica`s.
Ranks were killed and restarted, or paused for more or less than `patience`, before, in and after the search, and between the calls that end the steps. All had the right weights, and each checkpoint that was reported loaded with its own.
Nor did a fault with a `break` at iteration 16 do harm, or a vote that timed out at 15, 16 or 17 with a load after it. Both tests fail without the search. The faults were on one host, and no partition was tried.

# `save_checkpoint` without a collective

**The problem.** A script may call `save_checkpoint` on some replicas only. So the ranks held a roll call: collectives that might never be answered. That took 441 lines of Python, two rules in the agent, and a search for leftover calls in every 16th iteration.
A lone save waited 3 s, and two cases could not be decided at all: [a wait that no agent sees](../bugs/fixed/a-partial-save-beside-an-unseen-wait.md), and [a very late rank](../bugs/fixed/a-very-late-rank-is-taken-for-a-deserter.md).

**The decision.** As in [automatic checkpoints](automatic-checkpoints.md), name the thing so that nobody has to ask. A save's *occasion* is the job's last commit, and how often the folder was named since. Whether the first replica is late or absent
need not be decided: the second writes after 3 s, and if both write, that costs only time. A replica's ranks write without a common plan, and its first rank joins their parts. That one path also serves after a failure, where a second used to.

The agent has one rule in place of two. A rank that keeps saying that it saves is not late, is told who has been lost, and is dropped if it falls silent.

| option | verdict |
|---|---|
| Every rank must call | About 450 lines. `if rank == 0:` would stall for `timeout` |
| Callers other than the first return at once | Shortest. But a load right after a save would fail, and nobody would take over from a lost writer |
| Heartbeats as files, and nothing in the agent | A rank that dies just before the save can't be told from a late one, and its replica would wait for minutes |
| Every rank writes all that it has | No message from the first rank, but plain tensors would be stored `replica_size` times |

**Speed.** `benchmarks/checkpoints.py` saves 1 GB that four ranks each hold, on 32 cores of an EPYC with ext4. The median of 15 saves is 0.32 s (0.30 to 0.50), and PyTorch's own on Gloo 0.35 s (0.34 to 0.46).
A job's first save is the slow one, at 0.45 s against 0.36 s. Gloo's four ranks share the writing, and our one replica makes up for that with threads.

**What got worse.** Ranks of one replica that have different disks look like ranks that never come. So a rank that waits tells the absent through their agents, and two that wait for each other raise after 4 s, where they used to at once.
Saves of two runs have no order, so a paused writer that wakes after its job has formed again compares wall clocks: it gives way to a later iteration that was saved since it joined. It would overwrite that only if the hosts' clocks differ by more than its own age.

**A missed goal.** python/ was to shrink by 1,800 lines. All of `_checkpoint/` had 1,570, and it now has 1,360. What is left is mostly what a checkpoint holds, the safe replacement of one, and the turns of TorchTitan's own saves.

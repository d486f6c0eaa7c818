# Who counts when a run forms, and which of two runs is the newer?

**The problem.** Gossip about deaths shrank the quorum, and counters that a reboot resets ordered the runs. Real jobs split (L1, L6, H1) and went back (L2). The same gossip was forgotten too soon, so jobs also stalled (L9, K24).
[SAFETY.md](../../crates/protocol/SAFETY.md#why-formations-are-safe) has the rules that were chosen.

| option | why, or why not |
|---|---|
| Count every line of the hostfile, dead or not | Safe, but one of two hosts could not go on after a drain, which the manual promises. It stays as one of two ways to form. |
| Keep the deaths in the launcher | Ends L9, and widens L1. |
| List launchers by random ids in each view and offer | A roster would grow with the square of the job. A seat has one launcher at a time, so the retired seats and one bit in each launcher say the same. |
| An elector that has accepted *any* later proposal doesn't count | A host that leaves nearly always does so during a view change, so its partner would stall. Only a proposal that adds an elector matters, since a later list that only shrank is a subset. Hence terms. |
| Wait for the launcher to store each acceptance | Needless: the agent writes to its launcher's socket before it sends packets, and the kernel keeps that if it dies. Only a launcher whose socket is full could miss it. |
| Leave a lineage only when a view admits this agent | A spare is never admitted, and the agent must know the view in order to ask. |
| Take two commits of the other lineage for proof | Fails in a plain or waiting job, and a stale host's count can jump as it fetches old views. Enough witnesses that answer a question work in all. |

**Wrong guesses.**

- That a retired host need not be waited for. It may have been dropped with the last copy, before any further commit. So retirement changes only the count, and never who may hold the state.
- That the older lineage should always yield. After a mistaken `--new`, its holder has the only real work, and an existing test shows how the operator gets that back.
- That a spare could be retired after `--host-timeout`. A healthy job then changed its view for every short cut of a spare, and a regression case failed. It is a minute now.
- That a view would retire a spare soon enough after it left. In seed 9990 a new term came first, its word lapsed, and a plain job could not start again. A spare that never voted now stays excused.
- That the folder would order lineages by tokens. It has none, so a formation that can't tell waits.

**What is not proven.** Files are ordered by generation alone, and a host that was given up may still save. The run that passes it over skips 10,000 generations. That fails if the host's own run had skipped too, and had saved nothing since. Real jobs showed that, so [the folder now notes each generation](../bugs/fixed/Q7-a-replaced-machines-save-outranks-the-job.md).

**Two stalls, and the fixes that were turned down on paper.**

- Q1: host 2 is drained, and host 1 is launched again. Host 1's parting word seems to show that host 0 has the newest state. But 1 and 2 may have been launched beyond a cut, evicted 0 and trained, before 1 booted and met 0. The offers are the same, and a host that was given up would take the job back. A fix needs a memory that outlasts a launcher.
- Q2: spares can't see that a checkpoint exists. They could start ranks to look, but that seating makes them forget the run and counts as going back. With an empty folder it would give up a silent host's last copy unasked. So the spare's launcher now lists the folder itself.

**Numbers.** In 1,500 seeds of each of the simulator's families `outages`, `consents`, `checkpoints` and `notices`, 5,329 jobs finished without going back before the change, and 5,332 after. Views rose from 30,628 to 32,458.

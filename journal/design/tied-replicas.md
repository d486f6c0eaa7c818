# A replica with another library inside is one unit

**The problem.** Such a replica ends with any of its ranks. Three decisions still counted copies shard by shard: a spare's claim, a launcher's kill, and a rank's exit on an error of the library's. Each lost the state of a job in which every shard had a live copy ([RJ1](../bugs/fixed/RJ1-a-cut-of-tied-replicas-loses-the-state.md), [K8](../bugs/fixed/K8-with-gloo-inside-one-kill-can-restart.md)).

**The rule.** `view/units.rs` says which ranks end together. A copy counts only if its whole unit is current and heard.

| who asks | what follows if no whole replica would be left |
|---|---|
| a spare, in a run or in a formation | Silent hosts keep their places, until one is back, the state is in files, or the job gives up. |
| a launcher | It kills no rank, except one that has lost a mate and has saved, or has no folder. |
| an agent, at a new view | It has all holders save. |
| a rank whose library has failed | It hands its state on first (`_replica/spent.py`). |

**What was tried.**

- Mending only the launcher's kill helps a program that says it is tied and uses no library. With real Gloo a moved place has already ended the replica, since a new process can't join it. So the claim must wait.
- With the claim and the kill mended in the run, the first reproducer still failed: a stalled run goes to a formation, which seats spares too.
- Saving at every such error was rejected: each single crash would wait for a whole checkpoint of its replica.
- The first hand-over failed, since the freed rank took Gloo's error for its own. A wait in Gloo reads no news of an abort, so `aborted` now does.
- The second went on for ever. The old replica's exit aborted the new one's first body, whose assertion spent that replica in turn, every 31 s. So the attempt after a hand-over is empty too.

**What is left.** If every replica loses a process and the job has no folder, the state is lost. A new process can't reach the loop without its mates, and they can't start again without giving their shards up. Under `comm.iteration(agree=...)` without `Replica`, an error of the library's is the program's to handle.

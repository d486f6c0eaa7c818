# Do followers, the table of ways and standbys keep their promises on real processes?

Someone who wrote none of them tried to break them. **No sum was wrong, no replica differed, and no drain or pre-emption lost a commit.**
Followers had two faults of design: one kill could lose the state, and the guide's way to end a job could go on for ever. Both are mended. The machine had 32 cores and a load of 50 to 90, so no run here says anything about speed.

## What was checked

| promise | how |
|---|---|
| A sum has one contribution from each member, all of one state (P1 to P3, P54) | Each gradient depends on the state, and each rank checks every element of every committed sum |
| An update, a replay, a snapshot and a heal all give the committed state (P53, P55) | Ranks log a CRC at each of those, and in each body. Under `Replica` it covers weights, moments, the scheduler, the scaler and `state` |
| All agree on the members, and no commit lacks more than `max_missing` (P56) | They log the members, and compare a hash of all earlier ones across shards |
| Drains, pre-emptions and the loss of a spare copy lose nothing (P190, P191) | No commit is made twice |
| Every replica returns, and the job ends (P12, P57) | Within 90 s of the last fault a commit has all ranks. All finish at one count, and exit with 0 |
| A standby starts like a cold process | Both report their variables, flags, paths, descriptors, signals and limits, and what a child sees |

The faults were kills of ranks, agents and hosts, pauses of up to 8 s, cut and slow NICs, resets, drains, SIGTERM to one host or to all, and the loss or silence of a quarter of a host's connections.
Ranks were also late by up to 4 s in bodies, between iterations and in every hook, and died in `replay` and `load`. Jobs had 2 to 8 hosts, one or two shards, and up to 24 MB a rank, and saved themselves every 3 s.
[A patch](breaking-followers-and-ways.patch) has the programs, and CI runs none of them. With one bit flipped in `replay`, the check fails.

## What ran

The builds were taken while the work went on, and most were their authors' own, from just before a commit landed.

| workload | runs | faults | commits | replays | loads |
|---|---|---|---|---|---|
| followers on the old transport, before and after the short grace | 13 | 181 | 1,251 | 828 | 314 |
| the same, with kills of every holder, so that the job goes back | 3 | 77 | 119 | 149 | 92 |
| `Replica(follow=True)`, with AdamW, batch norm, clipping, a scaler and its own checkpoints | 7 | 80 | 1,131 | not logged | not logged |
| the new transport, with heals | 3 | 71 | 202 | | 25 |
| the new transport and followers, up to df82bb3d and 1cdf0120. One run had `ulimit -n 100` | 7 | 165 | 1,519 | 1,009 | 67 |
| `Replica` with standbys | 2 | 29 | 781 | | not logged |

Seeds 1001, 1003, 1505, 1701, 3001, 3203 and 3803 of the families ran for 25 s each on the new transport, with no violation. They have slow and one-way paths, relays, worker threads and over 32 hosts.
A standby differed from a cold start only in the count of restarts and the launcher's secret. One that was stopped still took over, one that was killed or outdated gave way to a cold start, and none outlived a killed launcher.

**One run failed by its workload's fault.** It killed every rank before the first checkpoint, and the job ended with `StateLost`, as documented.

RDMA, GPUs, FSDP2, spares, hosts that are short of memory, bonds and long paths were not tried.

## What it found

| a job with followers in which | without them | with them, at 1cdf0120 |
|---|---|---|
| there are two replicas, one is 2 s late once, and the other is killed 0.3 s later (`one_kill.py`) | finishes | **`StateLost`**: the grace had left one holder |
| one rank always takes 0.7 s where the others take 0.1 s, and the job goes on until a commit has everyone, as the guide said | waits for that rank | **never ends**. The rank replayed 901 of 903 commits, so its batches were never used either |

Since d65cbf60 no grace leaves a single copy, and `one_kill.py` finishes. One more run of the first workload, with 189 commits, passed on that code.
The guide now ends a job with empty iterations, as `Replica` does by itself, and says that such a rank never contributes. Under `Replica`, a pre-empted follower's host also warned that its rank could not save, though nothing was lost.

## The second reading

| commits | verdict |
|---|---|
| 0c519653's unit tests of the transport | As strict. Only the packets' fields and numbers changed. |
| 0e003ff6, 60f0fbf2 | Stricter, or only new checks. The second changes a workload after a failure, but keeps its limits, and must now meet its fault. |
| 54d68f45, e25947a8 | The same seven mutations, by reading. They were not run. |
| c310ba46, 61b411b0, 6135c92f | The same assertions, with an earlier fault and a longer `patience`, a third rank, or a wait for the test's own set-up. |
| def3bf64 | More checks. The new family draws other jobs, and its usual shares of bad endings were recorded anew: one rose, and two fell. |
| c8042d8d | It keeps open stalls in view, and guards no promise. Seeds run as before. |
| 3d2be475, 01bfdae5 | As strict for the new rules. **Narrower** in one way: the test that a starved processor hides no slow path now starts from a finished figure of lag, so it no longer tests how those waits are left out. |
| d997f759, 1bbd8fe5 | Unchanged for programs without hooks. With hooks, any lateness of 188 ms justifies a drop, so only the regression cases would notice a grace that is too short. |
| f8615bf4 | Old scenarios run as before. The new test excuses every drop of a healthy rank, and would pass with no replay. |
| 799f39d3 | **Weaker**: that test was eased after it had failed under load. It still finds a wrong sum or state, but would now pass if no follower ever returned. d8e7943d replaces it. |
| d8e7943d | Stricter than that: a rank must return, and a new test shows a return by records alone. The lab now checks that a dropped follower was late, but both tests still excuse that finding. Scenarios without followers are judged as before. |
| fcc1dfac | **Weaker** in effect: a workload was changed after a failure. Its seed and assertions are the same and the reason is sound, but by its author's count one seed in four fails it, on either transport. |
| 9a5f7a11 | **Weaker**, with the promise. And a rank that has once been hurried is excused for the rest of its life, and not only until its next commit. |
| 19668bcc | **Weaker**: a checker was changed after a seed had failed. The excuse needs two live hosts that spares replace in one view, and the reason is sound. But a host that has been heard again for 11 s may then lose its place, and no test bounds that time. |

Merges were not read.

## A further reading

Another reader went through the changes that this check's author had not read, or had written.

- **d8e7943d is weaker than what stood before 799f39d3.** In the lab's chaos test of followers, a healthy replica that is dropped and never returns now passes. It should flag any absence that lasts to the end and has no fault. That is still to do.
- 60f0fbf2 is stricter, and 6135c92f and the wait for a stand-in rank's mappings are as strict. A third reader found that 6bc8ee2c changes only a mutation's context.

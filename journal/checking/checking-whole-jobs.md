# Whole jobs, checked against records

Formations, spares and the launcher were rebuilt together. Does a job on real processes now keep its state whenever a copy of each shard lives?
An independent check, written from the documents and without reading the code, asked that of random jobs under random faults.
It is [`testing/checks/lifecycle`](../../testing/checks/README.md#whole-jobs).

**No run had a wrong sum, a wrong state, two runs that both committed, or a finished job that ran again.** The first build lost a living state in 4 runs of 28. That is fixed, and has not come back.
[Four other bugs](#failures-of-the-library) were found and fixed too. **On the final library, 199 of 200 fresh seeds pass.** In [the other](#the-run-that-still-fails), a plain job without a launcher stalled for good.

## How

```sh
python -m testing.checks.lifecycle run /tmp/records $(seq 421 620) --jobs 30    # 8 minutes, on about 6 cores
```

Hosts are network namespaces on one machine, whose 32 cores were shared, at a load of 20 to 87. The builds were unoptimised.
`patience` is 2 s, `--host-timeout` 4 s and `timeout` 40 or 80 s. Every wait for progress has an allowance of 30 s.

| library | seeds | runs | faults | commits | failed by the library | failed by the check's own mistake |
|---|---|---|---|---|---|---|
| 4022396 | 1 to 28 | 28 | 159 | 5,626 | 4 | 14 |
| 75a08d5 | 101 to 190 | 90 | 869 | 23,128 | 3 | 13 |
| 5de3835 | 201 to 272 | 72 | 719 | 25,547 | 2 | 1 |
| 424b6e0 | from 301, stopped for a fix | 55 | not counted | not counted | 14 | 7 |
| 27887fa | 421 to 620 | 200 | 2,066 | 54,139 | 0 | 6 |
| 27d3faa | 621 to 800 | 180 | 1,907 | 50,145 | 1 | 2 |
| 030ef27, the final library | 1001 to 1200; and 742, 773 and 774 again | 203 | 2,043 | 71,157 | 0 | 1, [by this page's reading](#the-run-that-still-fails) |

**The verifier can fail.** After each run that passes, its record is forged in about 14 ways, such as a rival commit, a second training, a needless kill or an early exit.
The run fails unless each forgery gives the finding that is due.

## The design

| question | what was chosen | instead of |
|---|---|---|
| How does a record show that two runs both committed? | Each attempt sends a random ticket, and the state is a hash of all sums. So commits form a tree, and a branch that was left must never grow again | comparing iteration numbers, which can't tell going back from a split brain |
| When may state be lost? | Only if *faults* have killed every member that held some shard of the last commit, or hid it for `--give-up-after` | asking which processes still live. A launcher that wrongly kills the last copy would then excuse itself |
| When must the job go on? | The check has its own copy of the documented count of absent hosts. It holds a fault until the job has gone on, or evicts the dead | repairing everything first, which a job that never uses a spare would pass |

## Failures of the library

| seeds | what happened | what became of it |
|---|---|---|
| 1, 16, 18, 24 | **Lost state.** Without `--restart-job`, all ranks got `StateLost` though nobody was absent and the newest state was whole. In 24 no rank had died at all: all agents were killed, and a firewall reset connections for 3 s | Fixed by 6ce7ddf. The rule as first written allowed the first case, since a host that has booted may have known of a newer commit. But such a commit is dead, so the error only destroyed the best state that was left |
| 135, 161, 224, 265 | A plain job with replacements on started again on all hosts when a minority of them lost power, though a spare was free or they booted again | Fixed by 8a0c58b |
| 108, 350 | `driftsum evict` declared a live host dead. It believed the host that it asked, which had not yet heard from the other after a split or a pause | Fixed by 0e89120: it dials the host itself |
| 13 seeds from 306 | After a job's end, free spares and all agents stayed. This came in between 5de3835 and 424b6e0 | Fixed by 86e69b9. CI's brief form of this check failed by it too |
| 742 | A plain job of three hosts, with `max_missing` 1 and no launcher. Two ranks were killed, and the third's host paused for 10 s just as they were restarted. After `patience` the replacements evicted that host, and got `GroupLost`. Its rank woke to `NoQuorum` | Fixed by 022110a: a view change waits for the last host with a member. The seed has passed once since, which shows little, as a seed doesn't fix the timing |

## The run that still fails

Seed 1026 is a plain job of three hosts, with `max_missing` 1 and no launcher. A firewall reset host 1's connections as its rank was killed, and the job went on without it.
At that moment host 0 lost power. Both came back within 5 s, and 30 s later the job had not gone on. No result was wrong.

By the log, host 1 had been evicted, so the view had two agents and lost one. A plain job without a launcher [can't outlive its quorum](../../docs/internals/safety.md#when-a-run-stalls), so the documents allow the stall.
The check limits such a job's power cuts to a minority of its hosts, but doesn't count those that another fault has had evicted. It was not changed after this run, so it may fail in this way again.
`driftsum status` named the two hosts, but said that the job "has no spare to use", which is no help to a job without launchers.

## Mistakes of the check

Each change made it accept something, so each is listed. One lengthened a wait, for seed 20. No seed was dropped.

| seeds | it took for an error | why that is right |
|---|---|---|
| 112, 163 | a new job from 0, after all ranks had been killed and there was no launcher | Nothing is left that knows of the old one. The documents say so |
| 115, 124, 129 | exit code 86, after a shard's only holder was killed between the last commit and its exit | The shard is lost, and no new run forms once a rank has finished |
| 20 | launchers that stayed, on hosts that booted after the job was lost | They look for it until `timeout`. The check now waits that long, and boots no host once it knows of the loss |
| 106 | the end of a rank whose place a spare had taken in the episode before | The new rule is stricter in another way: there must be a later commit |
| 185, 227, 311 and one more | the restart of a rank that was still starting, when a lower rank moved to a spare | It is meant, for the sake of PyTorch's store. It was silent and in no document, and now is neither |
| 505 | the restart of a booted host's rank that had an old `DRIFTSUM_RUN` | It had sent nothing, and needs the new number |
| 773, 774 | the end of a spare's new rank, when its place went back to the first host | It had sent nothing. But that host had a shard's last copy, and P98 says that it keeps its place. It lost the place for about a second as resets ended, and kept its ranks and state. Since 6a3655c a place's own host wins over a spare's claim |
| 551 | a plain job without replacements that waited for two silent hosts of five | It needs a formation, and two of five are too many. Dead ones are now evicted, and then it must go on |
| 127 | a job that finished before the check began to wait for it | A race in the check |
| 317, 320, 321, 326 | processes that died of SIGHUP | They were stopped, and in the check's process group when that became an orphan. Each now has a session of its own |

The other failed runs had forgeries that were no violations or were excused, or called `driftsum evict` before it existed.

## `Replica`, as a user would

A throw-away script on 5de3835 trained with dropout, `Batches` and a scheduler. It had early stopping by `record`, then a frozen copy as for DPO that ended by `stop()`, or a `break`.
A third form saved and evaluated in `on_commit`, and resumed from its checkpoint. Each ran on three replicas with `max_missing` 0, and on two that could lose one, with and without FSDP2.

In 32 runs, 68 faults were aimed at those places: 35 killed ranks, 15 pauses, 11 killed agents, and 7 kills of all ranks. **Every rank ended with the bits and the recorded results of the undisturbed run.**
One launcher exited with 1, as documented, since its rank was killed after the last commit. The frozen copy did not run under FSDP2, through a mistake in the script. The model had no buffers, and no run both resumed from a checkpoint and had several loops.

## Verdicts

These replace [the earlier verdicts](promise-check.md#verdicts) of the same promises. As there, a promise is *broken* if a known issue breaks it, and *held* if neither that nor a record does.

| promise | verdict | not covered here |
|---|---|---|
| P1 to P5 | held | calls but `all_reduce`; sums of floats |
| P7 | held, since seed 742 was fixed | a plain job's subgroups |
| P8 | held, on two hosts too | |
| P9, P31, P32, P39, P40 | held | how soon, within the allowance |
| P12, P33, P126 | held in these records; **broken** behind [a proxy](../bugs/open/lost-large-packets-behind-a-proxy.md) | ICMP; a wrong MTU |
| P36, P37, P43 | held in these records; **broken** by [a plain job's long pause](../bugs/open/replacements-look-like-a-relaunch.md), and P43 by [an unannounced finish](../bugs/fixed/unannounced-finish-stops-the-rest.md) | a host that returns at another address, other than as a spare |
| P46 | held, with faults during the first start | ranks that never come |
| P51 | held, within 30 s | hosts that were cut off at the end; SIGTERM to an agent |
| P52 | held in these records; **broken** by [a script within a script](../bugs/open/inner-script-doubles-a-signal.md) | `--max-restarts`; blocked output; an emptied temporary directory |
| P53 to P56 | held | other libraries inside a replica |
| P60, P92 | held | power cuts of more than half of the working hosts; what a stalled job says |
| P64, P99, P123 | held | `TooManyAborts`; a rank that fails after closing |
| P98 | held | that a drained host's place is taken at once; whether a last copy's host loses its place for a moment, which the check now allows |
| P100 | held | the decay of restarts; the printed stacks |

A plain job that has lost half of its hosts may start again from 0, under `--restart` too. The documents say so, and the check allows it.

A rank's program here waits again after `Timeout`. One that exits instead gives up its copy of the state, which no record shows.

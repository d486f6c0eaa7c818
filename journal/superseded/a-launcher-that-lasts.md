# A launcher that lasts

**Superseded** by [a launcher that has no opinion of its own](../design/a-launcher-without-opinions.md).

A newcomer's trial of f7d8a68 found three reasons why `driftsum run` would not last a month.

- After `StateLost`, one of six launchers quit. The other five restarted their ranks, which waited the whole `timeout` for it, ten times each: 100 minutes by default.
- A spare could not replace a dead host. Its hostfile differed, and so did the job's name. Meanwhile the dead host's replica-mates timed out and used up their restarts.
- `--max-restarts` counted for the life of the job.

The first two have one cause: launchers did not talk to each other.

## Who decides

The options were weighed by argument. Only the last was built.

| option | outcome |
|---|---|
| A rendezvous server, as torchrun has. | Its death matters. |
| Files on a shared file system. | Not every cluster has one, and its locks hang when it is ill. |
| The agents' own consensus. | It is needed exactly when the agents or their quorum have gone. And a spare has no agent. |
| Exit, and let Slurm requeue the job. | Minutes in the queue for each loss, and nothing outside Slurm. |
| Raft among the launchers. | A log and a changing membership, for three facts that only grow. |
| A gossip library, such as `foca` or `chitchat`. | They give liveness, which is 30 lines here. The rules would remain, and `chitchat` needs Tokio. |
| Gossip of one small roster that merges in any order. | Chosen. |

That is enough because **no sum depends on the launchers**. A run's number is in the job's name, which every handshake checks, and the agents admit one host to a place. The
number is added in the library, and not to `DRIFTSUM_JOB`, so it also holds for a program that passes `job=`.

Only one decision needs more than a merge. Two spares that took one place would both import PyTorch, and at the start of a run they would fail it for all. So a spare collects leases from a
majority of the hostfile's lines. A majority of only the working hosts would tolerate more deaths, but that electorate changes, and two of its majorities need not meet.

Silence is an age in ticks, and not a heartbeat counter, so a rebooted launcher needs no memory, and a paused one accuses nobody. Among 520 simulated hosts, with a tenth of the datagrams lost,
the oldest news was 10 ticks old, against a limit of 64.

## Smaller choices

- **A whole restart is opt-in** (`--restart-job`). The launcher can't know whether a program loads a checkpoint, and one that doesn't would begin at iteration 0 unnoticed. Without it, all hosts end.
- **Restarts decay by one an hour.** We first meant ten minutes. That is also the default `timeout`, so a rank that can never join would have been restarted for ever.
- **A replica-mate's failures are free** while a host of its replica is gone and the job lives. Forgiving every rank during a vacancy would hide a crash loop elsewhere.
- **The old agent is found by its environment**, and killed, since it holds the port. That also finds a dead rank's helpers, which may hold a GPU.

## What went wrong

| mistake | found by | cure |
|---|---|---|
| We assumed that losing every copy always ends in `StateLost`. If the hosts only fall silent, the agents wait for them, rightly, and admit no spare. The job stood still. | a test that pauses both hosts of a shard | Launchers gossip which ranks are in the job. A shard with none, one of whose places went to a spare, is lost. "A spare has not been admitted for long" would be simpler, but a long checkpoint looks the same. |
| That rule's count of ticks outlived the run, and ended the next one too. | the simulated launchers | It starts again with each run. |
| Each launcher counted only the restarts that it had declared, so the limit grew with the hosts. | the same | Each counts all that it hears of. |
| Ranks that were writing a last checkpoint after SIGTERM counted as gone, and would have been killed after 30 s. | reading | They count as working. |
| A host that is cut off finds the run deserted just before it finds its peers silent. It would have restarted a healthy job on its return. | reading | A majority counts only news of half the age. |
| A script that launches the same command twice would hear "finished" from the first launch's slower hosts. | reading | Each launcher draws an id, and an ending binds only the ids that it knew. |
| A host was drained, launched again, and took another place. Its old agent was still there, and refused the new ranks until they had used up their restarts. | the soak, with a fault every few seconds | Leftovers were known by their launcher's folder. Now their mark depends only on the job and the host. |

## The soak

Two hours, side by side on a shared 32-core Xeon whose load was at times near 200. Each had 60 faults of 11 kinds, iterations of 0.27 s, and a checkpoint every 1,200 of them.
All launchers exited with 0, and no rank used up its restarts.

| `python -m testing.soak FOLDER` | at 8b623d3 | `--seed 1`, at 173e036 |
|---|---|---|
| commits by ranks, all equal to the replay's | 138,566 | 138,570 |
| iterations that count; and lost with the state | 11,047; 971 | 11,062; 980 |
| time spent training | 84.2% | 83.9% |
| the same, with absent replicas as idle | 81.0% | 80.4% |
| longest gap between commits | 10.8 s | 10.8 s |

The share is the iterations that count, times the median iteration, over the hour. The one loss came 270 s after a checkpoint, which is 7.4%. The rest matches 10 s of `patience` for each of
about 30 silent hosts. Neither is the launcher's, whose 20 s show only in the absent replicas. An earlier hour was stopped after nine minutes, with no failure, to take the fix for the drained host.

The soak has one fault at a time, NumPy ranks and eight hosts. More hosts than that have run only in the launchers' simulation.

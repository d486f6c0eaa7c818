# The launcher has no opinion on who is alive

**Problem.** Launchers gossiped over UDP and read their ranks' records from files in /tmp. From those they kept a second opinion of who was alive and whether the state was lost,
and acted on it against their own agents. An independent check of 2e0c33d lost a healthy job's state in five ways: a pause of 30 s beside spares, a log that nobody read, an emptied
/tmp, one hung rank, and spares that were cut off. One dead cable used up every spare. In each case the agents had done right.

Now a launcher tells its agent how ranks have exited, and does what the agent says. `crates/cli` went from 6,145 lines to about 5,200, though `--via` and `evict` were added.

## Who starts the agent
A launcher needs an agent before any rank exists: a spare has no ranks, and a repaired host must learn that its place is taken. But a program may pass any setting to `init`,
the job's name among them, and may run several jobs.

| option | outcome |
|---|---|
| only ranks start agents, as before | a spare has none. A repaired host's DDP rank waits for a store that is gone, and never reaches `init` |
| a second kind of agent, for the launch itself | a second electorate again |
| the launcher starts the only agent, and settings must be in the environment | breaks `init(job=…)`, which the manual asks for in a program of several jobs |
| **the launcher starts an agent on a guess, and every agent calls the launcher** | a rank's way to find or start its agent is unchanged. If the guess was wrong, that agent exits before it has served anybody |

Job-wide settings need no second start, since an agent without ranks takes them from its first rank or from the job. A spare never has a rank to ask, so a handshake
carries the launch's name beside the job's, and a spare's agent that meets its launch under another name is started again with that name. It can't learn a port or a token that way.

## Hung ranks
| option | outcome |
|---|---|
| kill after `--host-timeout`, 20 s | kills a rank that pauses for 30 s, which the job is meant to ride out |
| kill after a minute | kills an evaluation on rank 0. A replacement that compiles for 129 s, as one did in a trial, would be killed for ever |
| **kill after half of `timeout`** | a program that is within `timeout` by a factor of 2 is safe, and those that wait still have their state when the replacement comes. `--hang-timeout` changes it |

The signal for the stack is SIGURG, since a shell script or a C program that has no handler ignores it.

## Output and signals
Ranks are held back by a slow reader, as with any pipe, and lines are dropped only once 16 MiB wait and the reader has taken nothing for 0.5 s. To drop whenever the queue is full
would lose lines under a slow disk. Never to drop stops training when `srun`'s node dies.

`scancel` signals every process of a step. The sender's name doesn't say whether it has, since that depends on Slurm's `proctrack` plugin. So under Slurm the launcher keeps an idle child, and passes a signal on only if that survives it.

## What it costs
A plain job of four hosts under `--restart-job`, with NumPy ranks in network namespaces and the default `patience` of 10 s, one run each:

| fault | until every rank sums again |
|---|---|
| rank 0, 2 or 3 is killed | 0.3 s |
| host 0 loses power, and there is a spare | 12.7 s |
| then a second host does, while the first is still down | never, until one is back or evicted: two absent hosts of four might have changed a view |

The check had measured 61 s to 10 minutes for a lost host.

## Wrong guesses
- Reports to the launcher were limited to one in 20 ms, on the guess that nothing matters so soon. A test trains five iterations and kills its agent and itself within that time, and was
  trained again from 0. A run is now reported before its ranks hear of it.
- A rank that only a dead agent had known counted as out of the job, so its failure after the last commit gave exit code 0. It is now out only if the launcher's record shows that.
- The guess was made from all of the environment, so a `DRIFTSUM_REPLICA_SIZE` that the program overrides stopped the launcher.
- The launcher decided that an agent was unused from its last report. With two jobs at once that report can be stale, so the agent decides.
- A spare's search for the program's next job could meet the last one, and each such verdict began the search anew. Spares then never left, in 3 of 30 runs with random faults.
- A launcher that left took its agent along. In a plain job of two hosts that was the quorum, so a drain restarted all ranks. That agent now stays. The next launcher can't adopt it, and so kills no hung rank there.

Two reproducers of f7d8a68's bugs, on a lost state and on a host that comes back after the end, launch several hosts with no name, which [is now refused](a-name-is-made-once.md).

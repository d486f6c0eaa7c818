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

## Signals, restarts and bare TCP in full

A signal goes to the rank's process group. If it ends the process that the launcher started, it also goes to whatever that has started in other groups, as
under `timeout` or `setsid`, except to the helpers of a process that handles the signal. Such processes are known by the variable `DRIFTSUM_LIFELINE`, and a `driftsum watchdog` kills them if the launcher is killed.
Start a daemon that should outlive that with `env -u DRIFTSUM_LIFELINE setsid`. Drop the variable for `sbatch` and `at` too, which pass it on to their jobs.

Hosts that were given different `-n` fail as soon as their ranks meet. But `dist.init_process_group` first waits for PyTorch's store, until its own
timeout: on every rank if the first host expects more ranks than there are, and otherwise on a rank that comes after rank 0 has failed.
`driftsum.torch.init_process_group` has no such wait.

| when | the launcher |
|---|---|
| a rank fails | starts it again after a second, and counts that in `DRIFTSUM_RESTARTS` |
| its replica has [another library inside](../../docs/guide/replica.md#another-library-inside-each-replica) | also kills and restarts the rest of that replica on this host. Those on other hosts fail in that library |
| a spare takes a lower rank while a rank is starting | kills and restarts that rank, which may be looking for PyTorch's store on the old host |
| a rank fails after its wait for others ran out, or is killed for one of those two reasons | restarts it, and doesn't count that against the limit |
| a rank has failed `--max-restarts` times (10), less one for each `--restart-decay` (1h) | gives the place to a spare if one is free, and else lets the other ranks go on |
| the agent dies | starts another. After two that found their memory corrupt, it gives the place up |
| a rank exits with 0 | leaves it: only that exit says that a rank has finished |
| the job finishes, having committed without a rank | ends that rank, and counts it as no failure |
| a rank fails after the last commit, or all fail after closing | exits with an error, and never trains again |
| it holds no state, and has found no job for `timeout` | restarts nothing, and exits with an error. So keep `timeout` above `--host-timeout` |

The second runs training steps, and every rank prints a line of JSON for each: `rank`, `group`, `step`, `bytes`,
`late`, `called` and `returned` (Unix times), then `members` (how many), `missing`, `included` and
`wrong`, or else `error`. A rank that is dropped or restarted goes on from the job's next step.

`--buckets 80` makes a step 80 calls of `--bytes`, all in flight at once. `--replicas 8` gives the sharded layout, in which a
rank sums only with the seven that hold the same shard. With either, a rank that is dropped exits.

To see how near the cluster's limits that is, keep each host's lines in a file, and compare them with the floor and with bare TCP:

```sh
driftsum bench --steps 5 --bare-tcp hosts --ranks 8 > $(hostname).log     # once on every host, with no launcher
python benchmarks/waits.py --mbit 25000 *.log                             # for the logs of either kind of run
```

`--bare-tcp` moves the bytes of an ideal all-reduce of the same layout, as [the lab's](../../testing/lab/README.md#how-the-other-libraries-are-set-up)
`--library tcp` does, between the IPv4 addresses in the hostfile. It sums nothing, authenticates nobody, and has no late ranks.

## Logs under Slurm

Each node writes its own log, such as `slurm-7.out.node3`, and the first node copies them into the job's. If that node fails, training and the other logs go on, and the last node to finish
cancels the job. That needs a shared home, and Slurm to have noticed the failure by then. Otherwise the job holds its nodes until its time limit.

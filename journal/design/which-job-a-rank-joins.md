# Which job a rank joins

`init()` used to join whatever job its token, host and port led to. In three cases that was the wrong one. Each has tests, in
`tests/test_leaving.py` and `tests/test_identity.py`, that fail on the code before.

## After `close()`

A rank that had closed was kept waiting for 2 s, in the hope that the others would close too. If one of them took longer, as rank 0
does when it writes a checkpoint, the next `init()` joined the old job as a replacement.

| option | why not |
|---|---|
| Let it in only once a step needs it. | A replacement's `init()` would hang while the job is idle, or uses other groups. And a rank that ends early would still get in. |
| Count a process's jobs, and make that part of the token. | A restarted process counts from 0, and could not find the second job. |
| The agent remembers the process. | An agent without ranks goes after `timeout`, just before the waiting `init()` would. Its successor knows nothing. |

So **the process remembers the run that it closed**, and names it in its greeting. An agent of that run refuses it, and it asks again
until that agent has gone. A new agent can't know yet which run it will find, so the rank checks that too, and leaves again.

The price: `close()` and `init()` is no longer a way back into a running job. `abort()` and `init()` is, and the error says so. A new
process looks like a replacement whatever it was meant to be, so for it the 2 s remain.

## Without a token

Two jobs of one user, with no token and no port, had the same socket. Two scripts of one rank each failed with "two processes claim
rank 0". With two ranks each, rank 0 of one and rank 1 of the other could form a job, and would have summed each other's arrays.

Our first fix named such a job after its launcher. A job with a token ignored that name, "since its replacements may come from
another launch". That was the wrong guess.

## With a shared token

The docs said to export one token. Two `torchrun --nproc-per-node 2` on one machine then had one socket. With rank 1 of one job and
rank 0 of the other delayed, all four ranks got 101 for sums of 1s and of 100s, and both jobs exited with 0. This was found by using
the library as a new user would. No test had run two jobs with one token.

Now **every job has a name, and every handshake compares it**. The name is in the local socket's address and in the local proof.
Agents exchange it after proving the token, so an error can show both names. It is in no key, so `driftsum status` needn't know it.

Where the name comes from is a trade between two mistakes. Ranks of one job with different names wait and say so. Two jobs with one
name give a wrong sum. So the name uses all that is equal on every rank, and `DRIFTSUM_JOB` overrides it.

| option | outcome |
|---|---|
| Tell users to make a token for each job. | Forgetting it is silent, and a site's secret store hands out one secret. |
| `MASTER_PORT` alone. | Nearly everybody uses 29500, so jobs that overlap on one host collide. `MASTER_ADDR` is in the name too. |
| Every launcher's variables together. | Each node's torchrun may have its own Slurm step, and `mpirun` starts only remote ranks in a step. Only the innermost launcher counts. |
| torchrun's restart count. | A node counts only restarts that its own workers caused, so nodes disagree. It is used on one node only. |
| A random name, stored once in PyTorch's store. | torchrun keeps its store through restarts, so a new attempt would read the old name. |
| A random name, accepted only if rank 0 published it after this rank drew a ticket. | Chosen for the plain backend. It depends on no variable, and costs a few requests to a store that the job has anyway. |

A restart now starts new agents while the old ones still linger, for 1.4 s. With a fixed `DRIFTSUM_PORT` they would collide, so an
agent tries a taken port for 5 s. Jobs that are started by hand, with nothing to tell them apart, still can't be: docs/settings.md
lists the cases.

## After torchrun is launched again

An independent check killed one node's torchrun, whose worker lived on, and launched the same command again. Both launches had one name, so
the new rank 0 was taken for a replacement, and **its call 0 was summed with the orphan's call 115**. We had documented that, and thought it enough.

| option | outcome |
|---|---|
| Agree on a random name in torchrun's store, as the backend does. | It needs PyTorch in a NumPy program, and does nothing for Rust and C. |
| A worker ends when its parent does. | Wrapper scripts hide the parent, and a frozen worker checks nothing. |
| Raise on joining late. | A job also runs for 1.4 s after its last rank, so an ordinary restart could fail. |
| Never join late under torchrun; leave that run for good, and wait for it to end. | Chosen. It needs only a flag that the agent already sends. |

Our first version still failed the relaunch: the orphan's own node refused the new rank 1, since two processes claimed it. That refusal now has a
type, and under torchrun the new worker waits there too. The orphan's next step needs the rank that has left, and fails; it exits, and the
new job starts. An orphan that makes no call holds the launch up until `timeout`, with a message. An orphan can't `rejoin` the new job either.

## The names in full

| how the job starts | its name |
|---|---|
| `job=` or `DRIFTSUM_JOB` is set | that text, of up to 512 bytes |
| `driftsum run` on one machine, or with `--via` | random |
| `driftsum run --hostfile` in one Slurm step | the job, the step and the command. [Elsewhere it is refused](../../docs/operate/launchers.md#several-hosts) |
| `dist.init_process_group("driftsum")`, with any `init_method` | random, and agreed through PyTorch's store each time |
| the job has one rank | its process id |
| torchrun | `MASTER_ADDR`, `MASTER_PORT` and the run id; on one node, the restart count too |
| `mpirun` | `MASTER_ADDR` and `MASTER_PORT` if set, and the id that `mpirun` draws |
| MPICH's `mpirun`, on one machine | the same two, and the process id of its helper there |
| anything else | those that are set of `MASTER_ADDR`, `MASTER_PORT`, and Slurm's job, step and restart count. With one `srun` for each node and both `MASTER_` variables, the step is left out |

Under torchrun, `driftsum.init()` and `driftsum.torch.init_process_group()` may get the name of an earlier launch with the same command, or
on several nodes that of an earlier attempt. That job still runs if a worker has outlived its torchrun. But torchrun never replaces a single worker,
so **a new worker never joins a running job, unless `DRIFTSUM_JOB` is set**. It says so, and waits for up to `timeout` until that job has ended.
The old job's steps that need the new worker's rank fail at once, which usually ends it.

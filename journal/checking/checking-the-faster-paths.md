# Do the promises hold on the faster paths?

After 1fdbd60, attempts go on without a lost replica, inputs are lent to sockets, frames are compressed, silence has a limit of its own, and the client and PyTorch's backend are new.
An independent check recorded what ranks sent and got while hosts failed, on five cores of a machine at a load of 30 to 80.

**It found no wrong sum, and no wrong or lost state of a transactional job.** It found three other faults, of which one is open.

## What the older workloads could not reach

They read `it.members` on entering, so every loss aborted them. Their integers are noise, which doesn't compress. Their `patience` is 2 s, which hides `silence`. So the check has two
[new workloads](../../testing/checks/README.md#further-workloads), which count what they reach, and a new range of seeds for whole jobs.

| promise | workload | verdict |
|---|---|---|
| The five, and P55 to P57: a commit has the members of its sums, and those that were read | `gradients`, odd seeds | Kept, in 53 attempts that went on without a replica. |
| Each update of a `Replica` is the mean of its members' own batches: bare, DDP and HSDP, in three types, with accumulation, clipping and a scaler | `averagers` | Kept, in 105 such attempts. Ranks must have equal bits, and the mean is held to its type's rounding. |
| P170: compression changes no bit | `gradients`: 12 types, shaped links, dead paths, hosts with it off, and encryption | Kept. One agent saved up to 290 MB in a run. |
| After an error an array is unchanged, and writing to it changes no sum | `gradients`, even seeds and 3xx; `callers`; 15xx | Kept. One agent sent up to 6 GB by `sendfile`. |
| P33: a silent host is evicted after `silence`. A pause of 30 s costs only time | `gradients` 2xx | Kept. With `patience` at 10 s, the next commit came after 2.3 to 2.4 s, seven times of seven. |
| Half of a plain job goes on if the rest die before a witness. It never starts again unasked | `lifecycle`, from seed 1000000 and below | The first was kept. The second was not: see below. |
| An operation of the backend has its own result, and a wait ends at `timeout` | `backend` | The first was kept. The second was not. |

An attempt counts as having gone on if some rank entered it and is no member, and no member entered twice.

## Findings

| seed | what | now |
|---|---|---|
| `lifecycle` 9008 | **Lost progress.** When all agents of a plain job died, `--restart` alone killed its live ranks, and began at step 0. | Fixed by a2c73c1. |
| `backend` 41 | A process's first `Timeout` came 1.7 s late, and up to 5 s under load. The flight recorder's dump imported PyTorch's compiler, which start-up no longer does. | Fixed by bb8848e. |
| `lifecycle` 9238 | Four of a plain job's five agents die under `--restart`, one with its host, which boots again. All ranks get errors, as promised. But the launchers then restart them into the dead run, once every `timeout`, and neither exit nor begin anew. Presumably `--max-restarts` ends that; the check stopped after two rounds. | Mended. Each host that left made the rest wait for calm, which renewed their hope. The seed now passes, with one vain restart. |

The check itself was wrong three times. `lifecycle` demanded progress where the manual now promises an error, or a wait for `driftsum evict` (seeds 9008 and 9445). `averagers` at first synchronized two
backward passes without FSDP2, which is refused (seed 2), and forgot that a layer which no member has used gets no update (seed 12).

## What was run

Each cell has runs, faults, and steps or commits that were checked. The first column includes the six runs that failed as above. No later run failed, and 9238 was not repeated.

| workload | on bd3ff41 | on 305d580 | on 1baef05 |
|---|---|---|---|
| `gradients` | 31, 539, 6,826 | 6, 98, 1,007 | 5, 71, 1,110 |
| `averagers` | 19, 234, 1,949 | 4, 60, 458 | 2, 23, 236 |
| `lifecycle` | 40, 387, 19,453 | 8, 57, 1,452 | 5, 38, 782 |
| numbered families | 17, 115, 28,181 | 4, 35, 12,243 | 3, 19, 4,953 |
| other workloads | 12, 125, 3,776 | 4, 46, 322 | 2, 19, 88 |

The families were 10, 15, 19, 20, 22, 27, 30 to 32, 34 to 36, 38 and 39. The others were `backend`, `callers`, `voters`, `habits`, `forgetful`, `partings`, `firewalls`, `launches`, `watchers` and `checkpoints`.
Two more runs of `averagers` with HSDP passed on c16ba0c, after the last change to its overlap.

## Not checked

- GPUs, RDMA, the plugin for NCCL, the C interface, racks, torchft and TorchTitan.
- Jobs of more than 32 hosts, and so the budgets for control traffic.
- Whether a lent frame was ever refused and repeated. Nothing outside the agent shows that, and the count of `sendfile` doesn't tell inputs from results.
- That a step under way ends before a crashed rank is dropped. Its bits and members were checked, but not that it was kept.
- Release builds. These runs had debug assertions.

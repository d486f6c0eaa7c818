# Do ordinary training scripts, written from the manual alone, survive faults?

**The problem.** The Python layer had been rebuilt round [the contract](../../docs/guide/contract.md) in one day, and its tests were written by those who built it.
An independent check wrote scripts from the manual, as a new user would, and ran them on 0bd88c9 and on the fixes that followed.

## What ran

Each script ran under `driftsum run --restart`, on two or three hosts on loopback. Every rank logged a digest of its weights and optimizer after each commit.
With `max_missing=0` each digest had to be an undisturbed run's. Otherwise the replicas had to agree, and an evaluation could count no sample twice. Every launcher had to exit with 0.

| script | what it has |
|---|---|
| pretrain, then fine-tune | two `Replica`s, warm-up and cosine schedules, accumulation, clipping, autocast, dropout, tied weights, an EMA, checkpoints |
| early stopping | `record`, `ReduceLROnPlateau`, the best weights in `state`, checkpoints |
| epochs | a scheduler stepped between loops, unfreezing, a new head, `stop()` on one rank, sums and gathers between loops |
| DPO | a frozen copy in `state`, with one `Replica` and with two |
| distillation | a teacher that is built or trained first, `GradScaler`, mixup from NumPy's and Python's generators, `break` |
| a GAN | two optimizers, a gradient penalty, spectral norm, alternating and simultaneous steps |
| HSDP | FSDP2 in mixed precision, accumulation, a sharded reference model, evaluation, checkpoints |
| reinforcement learning | a sampler process for each trainer, in a group with its own store |
| plain DDP | its own checkpoints, and no `Replica` |

A run had up to three faults, at random moments: a killed rank, agent or all agents, a paused rank, a kill during a save or as a replacement came back, and all ranks killed under `--restart-job`.
There were 29 such runs, with 80 faults: 33 killed ranks, 7 agents, 11 times all agents, 15 times all ranks, 6 pauses, 7 in a save, and 1 in a comeback. Five came after the fixes below, with the Rust code of 0bd88c9.
**That is a small sample:** the machine was overloaded, and most pairs of script and fault never met. Nothing ran on a GPU.

## What it found

No fault gave a wrong bit. All three bugs came from putting two of the manual's examples together.

| bug | how it showed | the fix |
|---|---|---|
| A checkpoint lacked the record of loops | Resumed at 35 of 100, the manual's early stopping evaluated the same weights twice, and ended there with exit code 0. A phase that `stop()` had ended was trained again | 87b0b63: a checkpoint has the record |
| A batch norm's running statistics were each replica's own | An EMA of such a model, or its best weights in `state`, gave `Diverged` with no fault at all | 9066274: all replicas take the first one's after each body |
| A resumed script ran the code between its past loops again | DPO's `reference.load_state_dict(model.state_dict())` replaced the loaded reference with the later policy, in silence. `run(replica.iteration + 40)` counted from 35 in resumed ranks and from 20 in a replacement, which was then refused for good | 13b89f3: see below |

### A resumed script is a replacement

Code between loops is safe in a replacement only because a heal follows it. Nothing followed it after a load.

| option | verdict |
|---|---|
| Tell users to put such code in `record` | A note is no fix for a silent wrong answer, and the manual's own recipe would change |
| Refuse a script whose state changes between past loops | It refuses a right script, and only on the day when it needs its checkpoint |
| Read the checkpoint again at the first live loop | It would undo what the script has set on purpose after the load, such as a new learning rate |
| **Copy the state at the first past loop, and put it back at the first live one** | Chosen. It costs one copy in host memory for that time, and nothing if the checkpoint has no loop behind it |

Meanwhile `replica.iteration` is as it was then, and `save_checkpoint` writes nothing, or it would file the present weights under a past number. `tests/replica/test_resuming.py` tests both.
A checkpoint records no `wait_for_all`, so right after one `replica.iteration` is the checkpoint's, in a replacement too.

## The earlier reproducers

Of the 140 reproducers of f7d8a68's bugs, 119 say that the behaviour is right, 14 need a GPU, and one needs Ray. The contract overrides none of those for `Replica`, the backend or checkpoints.

Nine launch from a hostfile with no `DRIFTSUM_JOB`, which is now refused at once, with an error that says what to do. Given a name, as the changelog says, six of them are right, and are among the 119.
These six are left:

| the reproducer | now | why |
|---|---|---|
| Two launches with one hostfile mix | refused, for lack of a name | The rule that a launch has a name replaces it. Given one name on purpose, they do mix: the same name is the same job |
| A rank that is out at the job's end hangs | **still waits 35 s after it is back, with a `timeout` of 30 s** | Rule 1 of the contract overrides it: a rank that has voted waits without limit. It holds its host until someone ends it, where 2e0c33d gave `NoQuorum`. The README lists that limit |
| A host that is back after the end waits for eleven timeouts | right: its launcher exits with 0 after 2 s | It needs a name, and assumed that the other launchers would exit first |
| State that is lost in set-up keeps restarting | the launcher exits with 86 at once | It expects a restarted rank to see `StateLost`. Now none is restarted |
| The Slurm recipe hides its token | right, once its stand-ins are mended | They lacked `SLURMD_NODENAME`, and their `sh` dropped an exported function |
| 18 seeds of the simulator | 1060655450 stuck on 0bd88c9, and passed on a later build | The job ended while a host couldn't hear of it, as in [its earlier failure](failed-runs.md). A pass is weak evidence, since any change of timing sends a seed elsewhere |

## Mistakes of the check

- Its first runs shared one `DRIFTSUM_JOB`, token and addresses, each in a network namespace of its own. A launcher clears what an earlier one of that name has left on the machine, so they killed each other's ranks. The manual does ask for a new name.
- A sampler that didn't inherit `DRIFTSUM_PATIENCE` got `Mismatch`, and a GAN with two bare `backward()` calls was refused. Both errors said what to do.
- An EMA that was copied before the ranks' differently seeded weights were made alike got `Diverged` at iteration 0, rightly.

# Should the PyTorch layer guess what a script means, or state a contract?

A contract: [docs/contract.md](../../docs/guide/contract.md).

## The problem
Between f7d8a68 and 2e0c33d, `python/` grew from 3,969 lines to 13,962, and the open bugs from 33 to 58, while 253 were fixed. `Replica` read a script's source, bytecode, frames and heap,
to learn where a replacement belonged and which state the script had forgotten to register. Every guess had a counterexample, and each mended guess made a new one.
An independent check wrote 15 ordinary scripts, each with one fault. 2e0c33d got 4 right. Seven of the others exited with 0 and a wrong result.

## Options
| option | the 15 scripts | cost |
|---|---|---|
| mend each guess | not tried again | the last round's history |
| a contract, and no new check | 15 right | three mistakes that had been refused became silent; a kill at a `break` ended the job; early stopping between loops could not heal |
| that, with three checks, `record` and a rule for `break` (chosen) | 15 right | about 1,100 more lines, with [outvoting](outvoting-a-rank.md) and the split into files |

torchft, Horovod and torchelastic also move only what is registered, and have the script read its place from that.

## The three checks
**Inputs.** A hook keeps up to 4,096 values of each tensor that the model is first called with, and a retry must give the same. It must sample every body, since nobody knows which will be aborted.
Inputs may rightly change with the replicas that are present, so a body that has made a call or read `replica.present` before its forward pass is not judged.
To run every job's first body twice would show the mistake without a fault, but would change what each healthy script prints and counts. So this refusal comes only at a fault.

**Trained parameters outside the model.** The walk of backward's graph ran only in the first body. It now runs in each that is compared. In between, an optimizer's hook sees a parameter get its first gradient.
One that is stepped by hand, and only in iterations that nobody watches, is still missed.

**Teachers.** Peers compare the digests of unregistered modules that a body calls, and a healed rank that differs is refused. Two designs failed on paper:
- To send the donor's digests with the heal needs no call. But after a kill between two loops the donor has never called its new reference model, which is just the case of DPO.
- To overwrite the healed rank's module would spare it the error. But the module has no name, so it would be matched by class and shape, which is a guess.

A refusal at the first fault may come after days. So a module that has a trained parameter's digest in one body, and keeps it while the model moves on, is refused in a healthy run.

*Wrong guess:* that a hook which returns at once under `torch.compile` is invisible to it. Dynamo guards on the keys of the table of global hooks, and 10 iterations compiled a model up to 6 times.
The hook now has a fixed key, and stays once anything was compiled with it. If something was compiled before the first body, the check is off.

## `record`
The function could run between attempts, as `on_commit` does. But then a kill in it gives a mean over fewer replicas, and a result that some ranks have and others lack.
So it runs as a body, and the commit adds the result to the history. A test kills a rank before, in and after it, and gets an undisturbed run's losses.
Its place is named by the iteration at which the last training loop ended. `replica.iteration` would not do, since a replacement loads no checkpoint.

A process that is behind has loaded a state that its replay may change. So it resigns, and does not merely abort: the job must not take it for a holder.

## DTensor's generator
DTensor has none of its own, and reads the GPU's. TorchTitan seeds that alike within a stage and tells DTensor, so seeding each body from the script's seed keeps those ranks alike. Its 11 tests pass, on CPUs.
But a script that doesn't tell DTensor gets one broadcast of rank 0's generator, at the first random operation. Reseeding would undo that in the next body, and a replacement never takes part in it:
tensor-parallel ranks would drop different elements, in silence. So a seed that all ranks are seen to have is now part of the history.
That is tested only with a CPU generator in the GPU's place (`tests/replica/test_dtensor_seed.py`).

## `Module.to`
`parameter.grad` was the bucket's own view, and `to()` gives that very tensor new storage. From then on the bucket was summed without the gradient, for up to 200 iterations.
Each parameter now gets an alias, and the buckets are laid out again if a parameter's type, device or strides change. `tests/replica/test_conversions.py` tries ten such changes in three places.

## What a first user found
- **A checkpoint lacked the history.** A resumed script ran its past evaluations again on one set of weights, stopped early, and exited with 0. A checkpoint now has the loops that ended before its last update, and their results.
  One that `stop()` ended at that very iteration goes on, since stop, save and resume is how a job handles pre-emption.
- **A gather was refused in `record`,** as in a body. Now the job waits for the replica that is out, and runs the function again.
- **A batch norm's statistics were each replica's own,** so a moving average in `state`, which copies them, raised `Diverged` with no fault. They are now the first present replica's after each body, at the cost of one small broadcast.
  Other buffers are left alone: a cache may have another shape in each replica, and a queue of samples is meant to differ.

## Rare cases under `Replica`

**All replicas have bit-identical weights** after every iteration: those of one process that averages over the same replicas. That is tested, with and without a kill,
for every optimizer in `torch.optim` but LBFGS, five types, `channels_last`, tied, frozen and unused weights, DDP, FSDP2, HSDP, and tensor and sequence parallelism.

**Initial weights and buffers** are the first replica's, so only that needs to read pretrained ones. Iteration 0 waits for it, unless DDP has spread them or a checkpoint was loaded. After `timeout` all ranks
get `Timeout`. If the first replica is restarted before then and builds other weights than the rest, in a script that reads `comm.joined_late`, all get `StateLost`.

**Buffers.** After each body, all replicas take the running statistics of batch and instance norms from the first that is present. Other buffers that a body changes are each replica's own,
so a healed rank has its donor's, and a copy of them in `state` raises `Diverged`.

**A heal** brings the model, the optimizer and `state`, each module's `train()` or `eval()` mode, and buffers that aren't persistent, with the numbers, strings and tensors that have changed beside them.
A replacement leaves out barriers, and the collectives that DDP, FSDP2 and DTensor make while the model is built.

**A script may make several `Replica`s in a row,** as for phases with different optimizers. Only the newest may train. A heal also brings the earlier ones' models.

**Random numbers** are the same in every attempt and in a replacement, and ranks that were seeded alike draw alike, as dropout under tensor parallelism needs. A seed that a body or `on_commit` sets lasts for that iteration.
The exception is the seed that DTensor broadcasts to all GPUs, which lasts.

An aborted body runs on to its end, and its collectives give stand-ins. A gather gives copies of the rank's own part, a reduction of up to 64 KiB
its own value, and the rest zeros. `replica.aborted` says whether that has begun. Then `Replica` puts back the model's buffers and modes, the optimizer's
settings, and `state`, which it copies before every body. So log in `on_commit`, where results are final.
Before every attempt, each FSDP2 module of the process is resharded and loses its unreduced gradients.

All ranks run the function as they do a body: it may change `state`, and after a fault it is run again. They get the result of the first rank whose own is not `None`.
The function may make any collective. One that needs a replica which is out, such as a gather, raises `Incomplete`. Unless the function catches that, the job waits for the replica, and runs the function again.
After `timeout`, `record` raises `Incomplete` on all ranks, and the script may go on.
The result may be up to 1 MiB of tensors, which arrive on the CPU, NumPy arrays, numbers and strings, in dicts, lists and tuples.
Keep the best weights so far in `state`, and copy them in that function.

`break` works too, if all ranks take it in one iteration. But to the loop's iterator it looks like an exception, and neither can be taken back:

| the ranks | outcome |
|---|---|
| all leave | the loop has ended |
| one is killed, and the others leave with real results | the same |
| some leave, and others stay | those that left get `ConfigError`, and the loop goes on |
| all leave after stand-ins, as `if loss < 0.1: break` may | they get `ConfigError`. Where ranks are restarted they first pass their state on, and the loop goes on |

Between loops, a rank whose own replica has lost a rank or an agent gets `driftsum.Incomplete` or `driftsum.AgentLost`
from its next collective. If the script catches that, the next loop brings the rank back. A replacement runs the code between the loops that it has missed alone, and leaves its collectives out, with a warning.
It has run none of their bodies, so it lacks any variable that those set, such as the last loss.
So evaluate in `on_commit` or `record`, and save in `on_commit`.

The ranks that hold one shard compare their parameters, their optimizers and `state`. They do so in a job's first two iterations, in the two
after any rank has come or gone, in every 200th (`compare_every`), in a loop's last, and in `wait_for_all`. Buffers aren't compared.

**With three replicas or more, a rank whose tensors hold other values than most is outvoted.** It logs a warning, gives its state up, and is healed, with no restart. Its gradients since the last comparison stay in the model.
A rank that has just been healed has no vote.

Any other difference stops the job before its next update, and every rank raises `driftsum.Diverged`. That is so if there is no majority, if a setting or a shape differs,
or if a rank is outvoted again within `compare_every` iterations, or for the third time:

```
the replicas differ after 0 iterations: optimizer.param_groups.0.lr is (0.2) on rank 2, but (0.1) on rank 0. Give all the same model and ...
```

The cause is a setting that differs, state that isn't in `state`, an `update` that isn't deterministic, or faulty hardware.

## Which guesses could still go?

Later we looked for 300 more lines to delete, by refusing a use at the start of a healthy run. A search for unused and repeated code found none. These guesses were weighed by reading, and all stayed:

| the guess | lines | what a refusal would do |
|---|---|---|
| which of a callback's attributes are state | 614 | It would refuse every timer and every list of losses, and come in mid-run for an attribute that changes late |
| which files a replay must leave alone | 176 | A healthy run can't know which lines write the state, so old files would be overwritten again |
| whether a freeze at a save will last | 139 | It would come at a save, after the training that the save is to keep |
| each rank's average of a buffer, under Lightning | 89 | No setting of `WeightAveraging` avoids the case, so there is no upgrade step |
| which phase an Accelerate script has begun with | 45 | It would end neither F8 nor GS8, whose scripts make the same calls as right ones |

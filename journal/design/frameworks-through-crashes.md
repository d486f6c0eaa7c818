# How do the Trainer, Accelerate and Lightning survive a lost rank in their own loops?

## The problem

Under these frameworks one lost rank ended all. An independent check lost 20 to 61 s in each restart from a checkpoint. Its own trial replaced the Trainer's loop by a `Replica` in 25 lines.
That survived a kill, and had no callbacks, accumulation, logs or checkpoints.

A framework's step doesn't have `Replica`'s shape. The optimizer steps in the middle of a long method. What follows changes shared state, from results of collectives: a scheduler that watches a metric, early stopping, the best checkpoint.

## The decision

`Replica`'s loop is a generator already. The adapters drive it from two points inside the framework's loop: the fetch of a step's first batch, and the moment before the optimizer's step.
After an abort or a heal, an exception unwinds the framework's loop, and the adapter enters it again as the framework does when it resumes.

What follows a commit runs once, outside any transaction. The framework's own collectives there can't fail: the ranks that are left make them again. A rank that was cut off meanwhile has used only its own answers, so it gives its state up at the next attempt, unless all were.

| option for what follows the commit | why not |
|---|---|
| copy each framework's loop into a body and `on_commit` | several hundred lines each, and subclasses of the Trainer would lose their overrides |
| make it a transaction too, and run it again after a fault | hooks change weights there, as a teacher's moving average does. Undoing that takes a copy of the model in each step |
| make the present ranks the default process group | rank 1 would become rank 0 without its set-up. The Trainer's progress bar, for one, is then `None`, and each new first rank would crash in turn |
| carry every attribute of a callback that has changed | a guess at what the script means. It would bring `initialized = True` without the writer, or another rank's file name |

These four were weighed by reading the frameworks, and not built.

## A script's own call after the commit

With `max_missing=0` the weights must be an undisturbed run's. But a hook's average was made again among the survivors, and a hook whose gather failed was cut short with a warning. Either could change weights.
The lost rank's input is gone, so no result is right. Such a call now raises, whether it goes through `torch.distributed` or the framework's `gather` or `reduce`.
The cost: a hook that only logs must catch the error, or a kill between the commit and its call ends the job, as it does under plain DDP.

| other option, not built | why not |
|---|---|
| refuse the call before any fault | it would refuse every script that logs a mean loss there |
| compare callbacks' plain variables between ranks | progress bars, timers and writers differ by design. A replacement's variable is what the plain Trainer's own resume gives (`test_hooks.py`), so the contract states that |

## Figures that are logged after the commit

That rule had holes. Reading every call that a script can reach found six, each of which gave other weights with no error:

| call | what it gave | now |
|---|---|---|
| `self.log(on_epoch=True)` after the step | it was pooled only at the next commit. After a kill *anywhere* in the next step, the replacement took the donor's part for its own | pooled in the exchange that precedes each attempt anyway, so a kill in a body changes nothing. A part that is lost before that makes the figure *void* |
| `strategy.broadcast`, `reduce_boolean_decision` | the survivors' value | raise. Lightning's own calls agree on a time, a path or a pooled figure, and are excused by name |
| a torchmetrics metric of training | the replacement began it again | all ranks get each other's states before each commit, up to 32 KiB a metric |
| any other metric's `compute()` after the step | the survivors' value | raises |
| `gather` or `reduce` in `accelerator.evaluate`, or in the Trainer's evaluation | other padding and other means, among fewer ranks | raise. `gather_for_metrics` is excused |
| the framework's `gather` or `reduce` before training | a replacement got only its own part | refused at the start, as `dist.all_reduce` is there |

A void figure is NaN. Sums, resets, undoing and heals then carry the mark with no code of ours. Loggers get it, so a script that only logs survives. `self.log(sync_dist=True)` in `on_train_batch_end` used to end the job.
Reading it from the trainer's tables raises. At first only a lookup by name did. The independent check then copied a table by `items()`, compared the NaN, and got other weights. Now only the progress bar's table may be read whole during training.

| other option, not built | why not |
|---|---|
| raise in `self.log` | a kill would end every script that logs in `on_train_epoch_end` |
| log the survivors' value, and keep a flag beside it | the flag must follow the value through four containers, and the log would hold a wrong number that looks right |
| let early stopping and schedulers monitor such a figure until it is void | such figures mostly come from a list of the epoch's outputs, which a replacement lacks after any kill. So they are refused before any fault |
| copy metrics of any size | a confusion matrix of 1,000 classes is 8 MB from every rank in each step. Such a metric gets a warning, and is a known issue |

What failed: voiding only the figures that had changed, since a survivor's maximum may not. And a subclass of `dict` with a second argument. Lightning's teardown rebuilds its tables as `type(table)(items)`.

## Evaluation

| framework | after a fault | why |
|---|---|---|
| Trainer | the ranks that are left repeat it | batches are dealt in turn and gathered in order, so the bits are the same for any number of ranks |
| Lightning | it is a body, which runs again with the replacement | each rank adds its own figures up, so another split would round in another way, and a scheduler could decide otherwise |
| Accelerate | every rank reads all, unless the script gives a function | its loop can't be repeated. A loss between the gather of predictions and that of labels would leave them unequal |

## The gap at a kill

The goal was under 2 s. `python benchmarks/framework_gaps.py --steps 200`, and with `--large --steps 22`, kills one of three ranks in backward under `driftsum run --restart`. A gap is the time between two steps, less the median.
These are single runs, in seconds, on one host with one thread a rank. Its 32 cores had a load of 28 to 38.

| model, and its step | framework | `max_missing=1`: at the kill | and at the heal | the default |
|---|---|---|---|---|
| tiny, 0.15 | Trainer | 0.38 | 0.11 | 7.8 |
| | Accelerate | 0.12 | 0.07 | 8.5 |
| | Lightning | 0.18 | 0.09 | 8.4 |
| distilgpt2's shape, with 1 GB of state, 1.0 to 1.3 | Trainer | 2.4 | 3.9 | 16.5 |
| | Accelerate | 1.7 | 3.6 | 15.3 |
| | Lightning | 1.9 | 3.5 | 13.8 |

**With the default the goal is missed by far.** The survivors wait for a new process: 1.2 to 1.6 s until it starts, of which the launcher pauses for 1, and 5.6 to 8.6 s in which it imports the frameworks and builds its model. With the tiny model all the rest takes 0.5 to 1.6 s.
Dropping the pause would save an eighth at most, and was not done. The goal needs a process that has done its imports before the kill, which was not built. A spare host starts its ranks only when it gets a place, so it is no such process, and was not measured.
The large model's heal has not been profiled.

The first run found a bug. An Accelerate loop without `accumulate()` died at its first abort, since nothing turned `sync_gradients` on again. Every test with an abort had accumulated.

## Wrong guesses

- **Equal batches would give the Trainer equal losses.** With two ranks in place of three, `eval_loss` was 3.0903 and not 3.0778, and a scheduler then took another course. The Trainer weighs each batch by the labels in the batches that other ranks read at that moment. The adapter turns that off while it evaluates.
- **`should_save` would make another rank write.** `save_pretrained` asks `torch.distributed` for the rank itself, and would have written no weights, in silence.
- **All of Lightning's ranks gather an epoch's figures at one point.** They do so at the first read, which on rank 0 is the progress bar's. A call of ours in between met the wrong one.
- **All ranks call a save.** Many scripts have `if accelerator.is_main_process: accelerator.save_state()`. So the writer's heartbeats fit into any call that the others are making, and it waits for none of them at the end.

# Restarting all ranks after a fault: two designs that we did not build

## The problem

At 22c44a5d, 49 known issues could give a wrong answer or lose progress, and python/ had grown from 16,000 lines to 23,000 while their number stayed level.
Most have one cause. A replacement gets only a chosen part of the old process's memory, and mostly another rank's, so the layer guesses at the rest.

We tried two designs in which a fault restarts every rank. [rewinding.patch](rewinding.patch) has both prototypes, and the scripts that measured them. They ran on one host, on CPUs, with at most four ranks.

## The framework's own resume

Our first guess was that the trouble is a *lone* replacement. So this design writes a checkpoint in every step, with each rank's generators and the loader's place, and lets the framework resume all ranks from it.

The guess was wrong. Under Lightning and the Trainer, **30 of 63 faults changed the outcome, and 19 of those the weights.** Hooks at an epoch's start ran twice or never, and metrics and buffers were lost.
All ranks then had the bugs that one has today.

## The rewind

This design copies all the data that a rank's script can reach at the start of some steps, into the host's memory, and puts it back after a restart. Nothing is registered, and no hook runs.

| faults that changed the outcome, in freshly drawn scripts | 22c44a5d | the framework's resume | rewind |
|---|---|---|---|
| Lightning, 28 | 1 | 17 | 0 |
| the Trainer, 35 | 1 | 13 | 0 |
| `Replica`, 33 | 0 | 19, in a naive form | 0 |
| Accelerate, 34 | 0 | not built | 2, both with an error |

It passed 19 of 22 reproducers of open bugs. By our reading it would end 17 of the 49 in every mode, and 8 more with `max_missing=0`, and delete about 4,000 lines.

| seconds, in one to three runs on shared cores | 22c44a5d | rewind |
|---|---|---|
| a step with 1 GB of state | 1.23 | 1.02 to 1.09, and 2% for the copies |
| a kill with 1 GB | 13.3 to 15.5 | 12.7 to 15.9, and about 20 for the steps since the last copy |
| the same, with imports done beforehand | 6.1 | 4.4 to 4.9, and those steps |
| a kill with `max_missing=1` | nothing, and 2.3 for the heal | does not apply |

## Why we chose neither

- **Copying a heap has silent failures of its own.** The prototype met ten kinds of bug. Three were silent: an object reached by a second path, a tensor's hooks, and a stored process id, which was never fixed.
- **It reads frames, bytecode and the heap,** so each version of Python could break it. [We had removed such code](a-contract-in-place-of-guesses.md) once before. CUDA graphs and compiled kernels hold state that it can't see.
- **It does nothing for the main job,** which trains on without a lost replica and never restarts the others.
- A data set of 100,000 dictionaries made one copy take 12 s.

## What we keep from it

Most of a kill's cost is imports, so a warm standby gains more than either design.
And the remaining bugs should end by narrowing what is offered: refuse a use at the start of a healthy run, and delete the code that guessed at it.

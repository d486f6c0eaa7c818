# What does a replacement get of a state that the script has not declared?

## The problem

Scripts keep counters, stages and an epoch's losses in plain attributes. In 0.1.0 those began again in a replacement, so a warm-up gave other weights (K9), and an epoch's mean was wrong.
We first carried every number that had changed. That broke a program which 0.1.0 ran right: `if step // 4 != self.stage:` never fired, so its setting was never made (AD1).

An attribute is either a *count*, which only the job knows, or a *mark* of what this process has done. The code that uses it decides which, and we don't read code.

| option | why not |
|---|---|
| carry nothing | a counter is far more common than a stage, and is then wrong in silence |
| refuse a script whose attributes change | that is nearly every script, if only for a timer |
| carry the effects too | they may be anywhere: in a global, a data set or a hook. A submodule's number may be the length of a cache |
| leave out the numbers that seldom change | a schedule that has reached its floor looks the same |
| pad a short list with NaN | a running mean that steers would then ruin the weights |

## What we chose

A replacement does both. It runs one step with its own values, which makes the settings as a resumed process would. It aborts that, and takes the job's values for the real step.
It keeps its own only for numbers that some steps have changed before their commit, and others have not. A count of batches is the job's in both runs, so a stage that follows from it is right. A best loss is never stale, so no worse model is saved over the best.
The state is put back after the rehearsal, since a stage may also cut the rate. A validation is not rehearsed.

Lists go to all ranks, item by item, before each commit and after its hooks. If a rank is lost between the two, and its own values change there, the step is made again.
Where that can't be, its copy is dropped. Our first rule kept it, so a sum that the others had reset at an epoch's end came back in the replacement.

## What it costs

Two small exchanges in each step. Every rank keeps up to 16 MiB for each list that changes, and a list's new tensors are copied from the GPU.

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
| rehearse a step with the replacement's own values, abort it, and go on with the job's | we built it, and it failed: see below |
| compare the ranks' settings after a heal, and raise | not built. Settings may differ by rank, or be outside the model, and a raise would end a job that has no other way on |
| pad a short list with NaN | a running mean that steers would then ruin the weights |

## What we chose

A replacement gets the job's numbers, and AD1 stays open. Of the effects it gets only the numbers of PyTorch's own dropouts and losses, which we know to have no caches.

The rehearsal took any number that only some steps change for a mark. We guessed that a step in vain is harmless, as after a resume. But it ran the script on a state that the job never had, and an abort undoes only the state.
A finished warm-up made its first setting again (HK1), a best loss of infinity saved a worse model (HK2), an attribute was missing (HK3), and one rank made a collective alone (HK4).
A warm-up's count and a stage's number take the same values, and need opposite treatment. So no rule on the values alone is right for both.

Lists go to all ranks, item by item, before each commit and after its hooks. If a rank is lost between the two, and its own values change there, the step is made again.
Where that can't be, its copy is dropped. Our first rule kept it, so a sum that the others had reset at an epoch's end came back in the replacement.

We first copied every list of data, and told a declared one by whether the load had replaced its items. An average that is written and loaded in place then got a stale copy (HK5).
A tensor's version can't show that, since writes through `.data` leave it alone, and nothing shows that a tensor is another object's too. So only a list that collects has its tensors copied.

## What it costs

Two small exchanges in each step. Every rank keeps up to 16 MiB for each list that changes, and a list's new tensors are copied from the GPU.

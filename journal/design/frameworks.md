# Fitting the tools that people train with

Tried as a new user would, TorchTitan's pipeline failed, torchft had no way to use us, and the profiler showed nothing.

## A backend under PyTorch's own group

Our process group replaced PyTorch's, so calls bypassed its dispatcher. `split_group`, the flight recorder and the checks for debugging all
live there. We could have imitated each, or become a c10d `Backend`, which PyTorch 2.16 lets Python subclass. We chose the second: a class of
forwarders, whose `split` makes a subgroup with no communication. Older versions still get our own group, without those features.

One thing went wrong: PyTorch's group calls any such backend "custom", which its own suite noticed. So the factory builds the group itself.

## TorchTitan

With `split_group`, PP x HSDP x TP trained at the first try. What needed stand-ins was the lack of a GPU: memory statistics, and the
attention kernel. The wheel also lacks its tests' tokenizer and text, so the script writes its own.

We had guessed that Gloo would be the easy half of the comparison. But TorchTitan has FSDP ask for `PREMUL_SUM`, which Gloo lacks, so the run
on Gloo calls FSDP's `set_force_sum_reduction_for_comms`. The run on Driftsum doesn't.

## torchft

torchft picks the members of each quorum, numbers them from 0, and divides by their count. There were two ways to follow it.

| | a new job for each quorum | one lasting job, and a subgroup for each quorum |
|---|---|---|
| needs to know | only what `configure` is told | the largest number of replicas, and a lasting number for each, which torchft doesn't promise |
| when half of the replicas die | goes on, as torchft does | our membership loses its majority, and stops |
| a new quorum costs | a start-up | no communication, but our membership must have taken a newcomer in |
| agents on a host | one for each rank | one |

We built the first. The second would put two membership protocols in series, and be available only when both are. It was not built.

The start-up is the price. These are the median and the worst of 25 quorums of three replicas, in ms, on a machine with three times more work than cores:

| | leaving the last quorum | `configure` | the first sum of 4 MB | the second | spread of the ranks' return from `configure` |
|---|---|---|---|---|---|
| Driftsum | 4, 17 | 167, 265 | 33, 43 | 13, 22 | 1, 8 |
| Gloo | 26, 33 | 11, 83 | 11, 25 | 9, 21 | 1, 7 |

That is small beside a heal, but it showed. The first test used a lighthouse that waits 100 ms for a replica. A replica that is left out
once has waited that long when the next step ends, so the first of the others to ask gets a quorum without the second, and so on. Only a step
that takes less than 100 ms ends the cycle. Gloo's sometimes did, and 300 of its 537 commits had all three replicas; we had 5 of 368.

**Ports.** At first the ranks looked for each other along the default range of 64 ports. With a new quorum at every step and several tests side by side,
one search failed, probably because agents linger for 1.5 s after their job and had taken the range. Now each agent gets a port from the kernel, and
the first rank publishes its own through torchft's store.

**The first failure aborts the job.** Otherwise each later bucket would wait out a timeout of its own.

**c10d's `reconfigure` was left out.** It changes a group's rank and size in place, and gives no store through which to name a job. That is a second
implementation, for an interface that is still private.

## Speed

`benchmarks/frameworks.py`, on a machine with four times more work than cores, which is why one slow figure is below its healthy one:

| seconds an iteration | healthy | one NIC at a tenth | last loss |
|---|---|---|---|
| TorchTitan on Driftsum | 1.54 | 1.33 | 4.087698 |
| TorchTitan on Gloo | 1.86 | 2.18 | 4.087698 |
| torchft on Driftsum | 0.76 | 0.83 | 1.945526 |
| torchft on Gloo | 2.19 | 5.02 | 1.945527 |

An earlier run of two iterations, on a yet busier machine, gave 1.18 and 1.27 for TorchTitan on Driftsum, and for torchft 0.80 and 0.97 against Gloo's 1.71 and 4.29.

## CUDA

We asked for a GPU several times, and got none. So the CUDA tests have still never run, and staging is still one copy out, the sum, and one copy
back, with the caller's thread blocked in `wait`. We wrote neither pipelined chunks nor a wait on the stream: both stand or fall by the order of streams, and
two earlier faults of that kind were found only by reading.

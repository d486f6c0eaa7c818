# Where did a step's time go?

## The problem

On 496 machines a step took 1.8 to 3.1 floors. Counters read from outside showed that the NICs were busy for 22 to 72% of the time,
and nothing showed what the hosts waited for in the rest. On a pretraining run, "why was that step slow?" had no answer either, since nothing kept past steps.

## The options

| option | verdict |
|---|---|
| A trace of every frame | Not built. A host of that job handles tens of thousands of frames a step, so it can't be always on in bounded memory. |
| A state machine, told of every change in what a step waits for | Not built. It needs a hook at each place where a frame, an ack or a call changes that, and most of those are in the transport, which is about to be replaced. |
| Put down to the links the bytes over the NICs' estimated rate, and the rest to others | Not built. A wrong estimate was one of the faults that we were looking for. |
| **Sample what the steps wait for, as a profiler does** | Chosen. It only reads, and takes from the transport nothing but each NIC's bytes. |

A sample is taken on waking, before the turn's inputs, and stands for the time *before* it. The state is then the one in which the agent slept,
so a long wait is put down exactly, and no timer is needed. Whether a rank is in a call is not sampled but followed, since that costs one counter.

**Links or peer?** A host whose own links set the pace has frames queued to or from most of its neighbours. If a peer sets it, the other queues have run dry.
That needs no rate. When nothing is queued, the host looks at the slices that it gathers itself, since those show the very leaf that is missing.
The owner of a result that has not come is usually innocent, and waits for the same leaf.

**Stolen time** is what remains of the time in which the loop meant to be awake, after its processor time and its run-queue delay.
A stop during a sleep shows only from the moment at which the timer was due. We expected that to hide many short pauses, but timers are so frequent while frames move that it hides few.

**A plain job has no training steps that an agent can see.** Guessing them from the period of the calls was not tried: it would be wrong for any schedule that varies.
An entry there is a run of overlapping calls, and hosts are compared by time instead of by number.

## Does it name what was injected?

Real processes in the lab, on 32 cores with a load of 40 to 90 from other work. One run each. The rules were not fitted to any of these.

| fault | the faulty host's record | the others' records |
|---|---|---|
| `scenarios/stolen.toml`: host 3 of 8 is stopped for 60% of the time | 56% `stolen` | host 3 for 2.8 to 3.0 s of 8, and no other for over 0.2 s |
| `scenarios/throttled.toml`: the same for 75% | 74% `stolen` | host 3 for 4.0 to 4.2 s of 7.5, and no other for 0.1 s |
| a late host of 64, simulated | | its 15 row peers name it, and the other 48 its row |
| a host of 64 at a twentieth, simulated | mostly its links | 62 name it or its row, and one names another host |

`tests/operator/test_timeline.py` has a late rank, a late vote, a dead rank, a stopped agent, a slow NIC and a slow host.
The count of each rank's unanswered calls was compared with the node's own lists at every turn of 300 simulated seeds, by a check that was not kept, and never differed.

## What it costs

The share of the agents' samples, under `perf record -e cpu-clock --call-graph dwarf -- driftsum lab SCENARIO`, that have one of the record's functions on the stack.
For that the hooks in `node/record.rs` were marked `#[inline(never)]`. Each figure is one run of 8,000 to 95,000 samples, on the same busy machine.

| scenario | first version, with a sample every 10 ms | now |
|---|---|---|
| `healthy`, one rank a host: 32 MiB at 1 Gbit/s | 0.81, 0.56, 0.57, 0.50% | 0.38, 0.58% |
| `small`: 4 KiB back to back | 1.70, 1.14, 0.85, 1.34% | 0.94, 0.64% |
| `shards`, 8 hosts: 640 calls a step | 0.63% | not run again |
| `fast`: 280 MB at 20 Gbit/s | 0.23% | not run again |

The two changes between them were made together: a sample every 20 ms, and no work on the open entry in a turn without a sample.
Reading the thread's clock and `schedstat` was a third of the cost with small calls, and half with large ones. We had guessed 2 µs a reading, and with cold caches it was nearer 30.

These figures may be too low. In 10 to 50% of the samples the stack could not be followed to its root, and a kernel frame there can't be put down to the record.
One more reading of the clock after each sleep is not counted. With small calls the agent polls, which adds to its time: so there the margin to 1% is thin.

By arithmetic, an entry with all 16 spans takes about 3.5 KB, so a host's record stays under 4 MB.

## Naming the rank that holds a sharded job up

`status` called a rank late if it called well after the middle rank of its group. In a sharded job the slow rank's whole replica is then late for the sum across replicas.
With replicas of 32, it listed 11 innocent ranks "and 21 more", without the slow one, and it never showed a single long stall.

| option | verdict |
|---|---|
| Each rank's total time outside calls, over a window | It finds the rank, and `timeline` uses it. But a window dilutes a rank that is late for three steps, which `status` has to name. |
| Time outside calls between two commits of a group | With DDP's buckets the delay falls into one call of 80, so it would never be "often". Not built. |
| **Both: a rank is late as far as it called late, and has also spent less time in calls since the group's last commit** | Chosen. With one group it is the old rule. A transactional job uses only the second, between iterations. |

A job in NumPy made ten all-gathers in each replica and then a sum across replicas, in each of 20 steps. Rank 13 had the fault in the last 15.

| fault | ranks, replica | `status` before, on 32 or 128 hosts | `status` now | first suspect of `timeline` |
|---|---|---|---|---|
| 75 ms a layer, not 40 | 16, 8 | its whole replica | only rank 13, by 318 ms | rank 13 |
| 140 ms a layer | 32, 8; and 128 on 16 hosts, 32 | others, without rank 13 | only rank 13, by 957 and 977 ms | rank 13 |
| begins each step 0.5 s late | 32, 8 | its whole replica | only rank 13, by 227 to 497 ms, in three runs | rank 13, but see below |
| one stall of 5 s | 16, 8 | nothing | rank 13, for 5.0 s | rank 13, and the step |
| a NIC at a tenth | 16, 8 | the NIC | the NIC | none: the steps were no slower |

**A wrong first rule for links.** `timeline` first suspected whichever host spent longest on its links, and in one run of two that put a punctual host above rank 13: 7.7 s against 7.4.
The record was right. While they waited for the late replica, such hosts sent up to 111 MB where the middle host sent 57. We did not trace why; slices that move again and again would fit.
The rule now allows for the bytes. Rank 13 was then first in both runs, with 7.4 s, but those hosts still follow with 3 to 4 s.

## What is left

- **A rank that computes while a call is unanswered counts as in a call.** Where a job overlaps its sums with computing, the slow rank should still come first, but its replica may follow. That is by reasoning, and was not run.
  The client knows when its program is blocked, and could send that total with each call.
- The record goes with its agent, so a finished job has none. There is no page and no trace for Perfetto; an entry's spans are meant for both.
- With workers, `computing` is the greater of the loop's time and the mean worker's, and the workers' waits for a processor are not counted.

## The page, the trace, and finished jobs

| question | chosen | not chosen, and why |
|---|---|---|
| What stays readable at 512 hosts? | One chart of all hosts, and strips for the 16 worst suspects. With 64 steps the page has 290 kB | A heat map of all hosts. Nearly all show the same waiting, and a row would be two pixels high |
| What does a strip show? | Every cause's share of each moment | The largest cause. A starved host's time is split four ways, so it would look like any other |
| Who keeps a finished job's records? | Each agent, as it ends, in `DRIFTSUM_TIMELINES` | The launcher: many jobs have none of ours. A default folder: only the user knows which one the hosts share, and a home that hangs would delay every job's end |

Of these, only the chosen ones were built, so what I say of the others is judged from the same data. Reading 512 hosts' records of 64 steps (154 MB, copied from a real run on 128), and writing both files, took 4 s on a busy machine.
The page was looked at in Chromium. **The trace has not been opened in Perfetto,** which could not be had here. It uses the same three kinds of event as the lab's trace.

## A slow host that blamed its peers

The test of a host whose NICs are all slow failed in 3 of 65 runs. That host's queues for most peers had emptied, so its record blamed the one that was left, though it moved bytes at its line's rate throughout.
The links now keep the blame while the rate stays above two thirds of what it was with most queues busy. Its time for peers, over that for its links, went from 0.05 to 3.4 in 42 runs to 0.02 to 0.22 in 24.

In one of those 24, on a busy machine, another host named the wrong peer first, and so the test failed. That is not traced.

# Idle spells

An agent gives back its workers and its memory after a minute or two without need. No test or benchmark paused for that long, and both paths were broken.
An independent check of f7d8a68 found that by sleeping. Our tests set the clock instead, and take a few seconds.

## An agent with one worker hung for good

On two processors, 15 of 16 jobs hung within two pauses. The last idle worker sleeps on the pool's sockets, and an edge-triggered bell wakes it. When the
loop dismissed it, the loop also began to poll those sockets itself, and took the bell's event. The worker slept on, counted as awake. Its successor
used up the dismissal and ended, so no task ever ran.

`loom` had checked the queue, but the loop's own poll was outside it. That poll is now the queue's (`Queue::serve`), and is skipped while a worker polls.

| option | outcome |
|---|---|
| A level-triggered bell that only workers read. | Another system call for each wake-up, on the fast path. |
| Join the workers when dismissing them. | The loop would wait for a thread that may be preempted. |
| The loop doesn't poll while a worker does. | Chosen. In the independent check's runs, 0 of 32 jobs hung. |

Without the rule, both `loom` models of an idle spell deadlock, and so does `workers/idle_spells.rs`, which drives real threads and sockets.

## A kept result pinned 256 MiB after each pause

A program summed 256 MiB, kept a borrowed result of 256 KiB, and paused. The idle arena was closed, but never became empty. Each burst then made a new
one, as large as all earlier ones together. Five bursts took 2.7, 5.0, 9.0, 17 and 33 GiB of addresses, and each added 256 MiB of resident memory. Now the agent stays at 3.3 GiB of addresses and
514 MiB resident, half of which is the input.

| option | outcome |
|---|---|
| Punch out a closed arena's free pages. | The kernel refuses that for a file sealed against writes, and the seal keeps a rank from changing its neighbours' results. RDMA's registrations would go stale too. |
| Separate arenas for borrowed results. | A host's result is shared by ranks that borrow it and ranks that don't, and may be placed before any has called. |
| Keep an arena open while it holds a result from before the last sweep. | Chosen. Its pages stay, but are used again. |

So a kept result still holds the pages of one peak, and two if it was made just before its arena closed. A property test checks that bound.

## The agent panicked where `OutOfMemory` was promised

A small result gets its address when its first bytes come, which is too late to refuse the call. We had assumed that mapping one more arena can't fail.
Under a limit of 1 GB of addresses it did.

Placing every result at once would cure that, but 640 buckets of 3 MiB would then touch 1,920 MiB, and not 3. Instead a call makes sure that one
arena has room, in one piece, for all results that have no address yet. Placing then maps nothing, and can't fail. The spare arenas are never written, so they
cost only addresses. The agent also leaves addresses for its frames, since a failed `malloc` would end it just as well.

That was not enough: with 4,000 small results the agent still died in `malloc`. glibc reserves 64 MiB of addresses for each thread's heap, so an
agent with 16 workers had 1.2 GiB before any result. Now workers start only if they leave that margin too, and there are at most 8 heaps. That changes nothing for up to
7 workers; its cost beyond that has not been measured.

## Frames for a late rank, and inputs

Frames for steps that a host's ranks have yet to call were not bounded by what is left. With a peer 100 calls of 16 MiB ahead, they took 840 MiB, and an agent
limited to 1 GiB died in 4 of 6 runs. We first blamed the workers for that too. With the ranks in step, all 6 runs gave `OutOfMemory`.

| option | verdict |
|---|---|
| Hold the senders back | No step would fail. But it needs credit for each step: a shut lane also holds up the frames of the step that the late rank waits for. |
| Reserve the result at the first frame | It trusts a peer's claim of the size, and still doesn't count the frames. |
| **Skip the step** | Chosen. The host has not sent its part, so that needs no agreement. |

Only the last was built. The agent reads what is left only when its pool of frames has grown by 8 MiB. A job in a steady state therefore pays one atomic load a frame.

An input that the agent couldn't map used to cost its rank, since the call's step is already bound. It now skips that step in the same way.

**Not cured:** messages of a view that has yet to arrive are still bounded only by 4 GiB. A host can't skip a step of a view that it doesn't know.

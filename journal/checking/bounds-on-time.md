# Failing a run for slowness, on a machine that may be slow

The independent check only printed gaps between steps, slow comebacks and drops under `max_slowdown`, since a busy machine can cause all three. In its sixth
round it printed gaps of 8.4 s, comebacks of 20 s and four unexplained drops. No run failed, so no record was kept, and none could be traced. The drops were
most likely a real fault, which the simulator found later.

Now each fails the run. [promises.md](../../testing/checks/promises.md#the-bounds-on-time) has the bounds. The question was how to allow for load.

| what a busy machine is allowed | verdict |
|---|---|
| A fixed margin. | One that is safe at a load of 150 hides a doubled `patience` on a quiet machine. |
| The kernel's pressure on processors. | It counts the fuzzers beside CI's runs, which are always waiting. Not tried. |
| The sum of the waits for a processor, over all the job's threads. | A true upper bound. But at a load of 60 to 95 it was 2 to 13 s in most seconds, so it would excuse anything. |
| **The longest such wait of any one thread, and four of the job's own steps.** | It was a fifth to a half of the time while that job worked, and 1 to 2% while it stood still. |

A needless wait is idle, so it earns next to nothing. A gap is a time in which no *call* completes, since iterations of one job have from 2 to 4,500 calls.

In 94 runs at loads of 35 to 165 on 32 cores, seven of them confined to two cores, none came near failing:

| | judged | median bound | the most of its bound that one took |
|---|---|---|---|
| comebacks | 409 | 8.9 s | 0.35 |
| gaps of over 1 s | 45 | 5.7 s | 0.59: 2.2 s, for a power loss |

Errors planted in real jobs are found: three times the `patience` (6.1 s, of 3.9 allowed), a `rejoin` that comes 8 s late (8.6 s, of 7.3), and agents that log no
warnings. `tests/test_overdue.py` has both sides of each bound.

## What it still misses

- Twice the `patience` passes for a cut, whose bound allows 2 s for a lane to break. For a pause it is at the edge.
- Most episodes of the shaped families have a slow link, and then no gap is judged.
- Under `max_slowdown`, the penalty that a host may be serving is known only roughly, so comebacks get 30 s or more. They took up to 9 s.
- Where a host's NICs are unequal by design, every host warns of its slower one from the start. A warning then excuses any drop.

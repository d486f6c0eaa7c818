# Why there is no schedule

## The problem

A ring makes everyone wait for its slowest link: with one NIC of 64 at a tenth, Gloo and Open MPI take 15 times the
floor. The starting point for doing better was StragglAR (arXiv 2505.23523), which has the on-time ranks
reduce-scatter while a known straggler is late, and then follows a schedule that was made offline.

It looked at first as if its weakness were the time that a schedule takes to make, since stragglers move every few
steps. Measured before this project began:

| synthesizer | ranks: seconds |
|---|---|
| powers of two | 64: 0.04, 256: 1.9, 1,024: 114 |
| other even counts | 24: 0.07, 96: 14, 192: 225 |

That was the wrong guess. Replaying its schedules in a latency-and-bandwidth model (280 MB, 50 GB/s, 1,024 ranks, ms
after the last arrival) shows that even a schedule made in no time wouldn't help:

| case | StragglAR | ring |
|---|---|---|
| the named rank is late | 5.6 | 11.2 |
| a second rank, or a different one, is late | 11.2 | 11.2 |
| another rank's NIC is at a tenth | 106 | 106 |

**The bottleneck is the lock-step itself.** Each round waits for its slowest transfer. A partial sum means something
only through its position in the schedule, so nothing can be rerouted, and a crash loses everything.

## The options

| option | why not |
|---|---|
| a faster synthesizer, run every step | the table above; and a fault that starts in mid-step is never in the schedule |
| owners weighted by the last step's speeds | in a prototype: 1.06 x the floor in steady steps, but 1.26 to 1.30 in every step in which a fault began |
| a bounded wait, dropping what is late | not an exact sum |
| **named values, and no schedule** | chosen |

## The choice

The order of additions is fixed for the job, so a partial sum can be named by (run, group, epoch, step, slice, node of
the sum tree), and a name has exactly one value. A frame fills its slot or finds it full. Routing is then only a hint:
hosts may disagree about who is slow, send a frame twice or through a third host, and still get the same bits.

What remains of planning is `transfer/plan.rs`, which gives a slice's first owner in constant time.

StragglAR's own case falls out of one rule, with nobody told who is late. On-time hosts send their leaves as they
arrive. When the late host comes, its backlog on the way out is far longer than its mates', so it sends each result
that it owns to one mate only, with the duty to fan it out. On `late-rank` in the simulator that one rule is the
difference between 1.99 and 1.13 times the floor.

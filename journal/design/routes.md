# Routes: each host gets only the bytes that it needs

## The problem

Every host used to hold every step's whole result, so that any survivor could hand it to a rank that came back. So `reduce_scatter` was an
`all_reduce`, at twice its bytes, and PyTorch's `gather`, `scatter` and `all_to_all` were gathers and broadcasts, at up to the group's size
times theirs. Since [transactions](transactions.md) nobody is handed a past step, and the reason is gone.

## One mechanism

A call is a list of routes, each from everyone (summed) or one rank, to everyone or one rank. `transfer/routes.rs` has a line or a loop for
each collective, and the rest of the data path sees only routes. The three older calls are routes too, which removed their own arithmetic
of slices. Every step keeps its empty sum for everyone, the roll, so mismatches, commit and cuts are as they were.
[safety.md](../../crates/protocol/SAFETY.md#why-it-is-safe) has the argument.

## Who may shed a `reduce_scatter`'s slices

The plan was that a slice's owner is the host that needs it, and stays so: a move costs bytes, since the sum must then come back. And a
slow host must send its whole input anyway, which takes as long as receiving its leaves. **That guess was wrong.** With both ways full, a slow
host came nowhere near its floor, and with its way in relieved it did. (Its acknowledgements wait in the same queue as the leaves, which is
the likely cause.)

Mean wait over floor, and in brackets bytes over the least, in the simulator, one run each:
`driftsum sim scenarios/NAME.toml --steps 9 --set collective=reduce_scatter`.

| scenario | nobody sheds (a4a6286) | any host (f6359c4) | **only a host that is slower than its heir** (11a6cdd) |
|---|---|---|---|
| `healthy` | 1.07 (1.019) | 1.07 (1.030) | 1.07 (1.019) |
| `slow-nic` | 1.18 (1.020) | 1.03 (1.030) | 1.03 (1.021) |
| `moving-nics` | 1.18 (1.021) | 1.07 (1.032) | 1.07 (1.022) |
| `slow-host` | 1.34 (1.016) | 1.10 (1.054) | 1.09 (1.022) |
| `late-rank` | 1.01 (1.015) | 1.04 (1.041) | 1.01 (1.015) |
| `late-staircase` | 1.01 (1.014) | 1.02 (1.057) | 1.01 (1.014) |
| `moving` | 1.03 (1.021) | 1.05 (1.033) | 1.04 (1.023) |
| `fast-moving` | 1.05 (1.019) | 1.14 (1.063) | 1.10 (1.036) |
| `nic-one-way` | 1.41 (1.020) | 1.25 (1.029) | 1.26 (1.020) |
| `no-common-rail` | 1.40 (1.043) | 1.21 (1.074) | 1.21 (1.041) |
| `slow-path` | 1.32 (1.125) | 1.41 (1.217) | 1.31 (1.129) |
| `rtt-20` | 1.56 (1.038) | 1.52 (1.062) | 1.52 (1.038) |

The last column keeps the gain and nearly none of the cost. What is left:

- A NIC that is slow only outward reads as a slow host, and one that is slow only inward has a floor that needs every slice shed at once.
- A leaf that avoids a slow path crosses the network twice. The floor knows nothing of slow paths or round trips.
- With several rows, 33, 40, 64 and 125 healthy hosts moved 1.02 to 1.04 of the least. One of those sizes took 1.28 floors, and the others 1.10 or 1.11.

### On real processes

The aim is at most 1.05 times the least bytes, and 1.25 floors under slow NICs and late ranks. In the lab, on a quiet 32-core machine, the
worst of three short runs: `python benchmarks/table.py -n 3 -l driftsum,collective=reduce_scatter NAME:STEPS`. Every element was right.

| scenario and steps | mean wait over floor | worst step over floor | bytes over the least |
|---|---|---|---|
| `healthy:6` | 1.22 | 1.46 | 1.030 |
| `slow-nic:7` | 1.13 | 1.17 | 1.030 |
| `moving-nics:10` | 1.16 | 1.34 | 1.029 |
| `slow-host:3` | 1.08 | 1.09 | 1.027 |
| `nic-one-way:12` | 1.248 | 1.43 | 1.022 |
| `late-rank:5` | 1.03 | 1.03 | 1.017 |
| `late-staircase:5` | 1.02 | 1.03 | 1.019 |
| `moving:13` | 1.07 | 1.22 | 1.032 |
| `fast-moving:10` | **1.47** | 2.83 | **1.090** |

Both aims are met at 1 Gbit/s a host, and **both are missed at 20 Gbit/s**, in all three runs, where the simulator had said 1.10 and 1.036.
We have not found out why.

## What the other exchanges cost

`python benchmarks/exchanges.py`: eight hosts with four NICs of 250 Mbit/s, through `torch.distributed`, one run each. Each cell is healthy,
then with one NIC at a tenth. The machine was busy (a load of 80 to 160 on 32 cores), which can only lengthen the times.

| operation | bytes over the least | time over floor | Gloo's bytes | Gloo's time |
|---|---|---|---|---|
| `send` | 1.010, 1.015 | 1.04, 1.05 | 1.003, 1.003 | 4.1, 31 |
| `batch_isend_irecv`, in a ring | 1.010, 1.011 | 1.21, 1.13 | 1.002, 1.002 | 4.2, 33 |
| `gather` | 1.033, 1.018 | 1.05, 1.05 | 1.004, 1.003 | 5.5, 4.9 |
| `scatter` | 1.013, 1.017 | 1.05, 1.04 | 1.003, 1.003 | 4.1, 3.2 |
| `all_to_all` | 1.011, 1.010 | 1.32, 1.25 | 1.003, 1.002 | 6.4, 4.4 |
| `all_to_all`, uneven | 1.011, 1.012 | 1.20, 1.17 | 1.002, 1.002 | 5.7, 4.7 |
| `all_gather`, uneven | 1.011, 1.013 | 1.13, 1.18 | unsupported | |
| `reduce_scatter` | 1.009, 1.021 | 1.30, 1.15 | 2.006, 2.006 | 2.3, 16 |

All are within the aim of 1.1 times the least bytes, and the slow NIC costs about its own lost share. Gloo's times suggest that it uses
one NIC of the four for most of these, which accounts for a factor of 4. PyTorch's `reduce`, and `reduce_scatter` of unequal sizes, are still
an `all_reduce`.

## Splits that no host knows

In an `all_to_all` a rank knows what it sends and what it gets, and nobody knows the whole matrix. If two ranks disagree, the step must
fail on all of them, though most hosts can already have all their bytes. I weighed these on paper, and built only the last.

| option | why not |
|---|---|
| gather the matrix first, as the PyTorch backend did | a blocking step before each call, and 8 MB of sizes at 1,024 ranks |
| a message for each pair, as NCCL does | a group for each pair, and no one outcome for the call |
| sum a hash of the sizes in the roll | arithmetic of its own in the protocol, and the error can't name the ranks |
| **each piece states its route's size, and a host holds back its leaf of the roll until all routes to it agree** | an empty piece for each empty route, and one more hop before the roll, which the data hides |

The last needs no new rule: a host could always give a step up before it had sent its part. An `all_gather`'s sizes are known to every rank,
so a hash of them is in its signature.

## Should `send` wait for its `recv`?

Gloo's does: with the `recv` two seconds late, a `send` of one float took 2.00 s on Gloo and 2.00 s here. To return earlier, `send` would
have to keep a copy without limit, and could report a lost receiver only to some later call. So it completes with the `recv`, and
`send_async` is for those who can't wait. Its bytes do leave at once, and wait on the receiver's host.

## A gather's queue passed for a slow path

The first real `gather` moved 1.43 times its bytes, on a loaded machine, where the simulator had said 1.02. The root sends no frames, so it
reports the round trip of idle lanes as its usual one, and each sender's other lanes are idle too. The one busy path looked slow, and frames
went through third hosts into the same full NIC. Now a copy takes a relay around a slow path only if the sender has a shorter queue for that relay,
and so something to compare with. The same run then gave 1.11, at a load of 67 on 32 cores; the rest is hedges. The price is that a lone
`send` doesn't avoid a slow path. It still avoids slow NICs and dead paths.

## Each collective's routes

The other collectives use the same machinery. Every call is a list of **routes** (`collective/transfer/plan.rs`). A route's source is either the sum over all
ranks, or one rank. Its destination is either all ranks, or one. A sum for one rank is owned by that rank's host, so stage 3 falls away. A copy for one rank
goes straight to its host. Each step also has a **barrier route**: an empty sum for everyone, which shows that all ranks made the same call.

| collective | routes | bytes that a host receives | hops |
|---|---|---|---|
| `all_reduce` | everyone to everyone | 2 S | 2 or 4, then 1 or 2 to commit |
| `reduce_scatter` | everyone to each rank | S | 1 or 2, beside the barrier |
| `broadcast`, `all_gather` | one rank, or each, to everyone | the result's size | 1 to 3, beside the barrier |
| `send`, `gather`, `scatter`, `all_to_all` | rank to rank | its own ranks' outputs | 1, beside the barrier |
| `barrier` | only the barrier route | none | those of an `all_reduce` |

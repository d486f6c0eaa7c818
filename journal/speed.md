# The figures, against the baseline

Commit `98f6668` and the tag `baseline` (`d9944b3`), alternately, three times each, on a 32-core machine that ran nothing
else. Both ran in the later commit's lab. Every result was checked, and none was wrong. Later commits changed what happens
after faults, and were not timed again.

    python benchmarks/table.py healthy slow-nic moving-nics moving late-rank slow-host slow-path small unshaped thousand-healthy:5 thousand
    python benchmarks/table.py --python BASELINE/.venv/bin/python healthy:15 moving:15 late-rank:10 slow-host:4 thousand:5

| scenario | mean wait over floor | worst step | mean wait, ms | aim | `baseline`, fewer steps |
|---|---|---|---|---|---|
| `healthy` | 1.096, 1.095, 1.097 | 1.15 | 532, 532, 534 | 1.10 | 1.149, 1.134, 1.137 |
| `slow-nic` | 1.101, 1.094, 1.095 | 1.19 | 543, 540, 540 | 1.12 | |
| `moving-nics` | 1.122, 1.116, 1.117 | 1.22 | 565, 565, 566 | 1.15 | |
| `moving` | 1.102, 1.102, 1.102 | 1.23 | 426, 427, 426 | 1.20 | 1.185, 1.185, 1.186 |
| `late-rank` | 1.097, 1.096, 1.097 | 1.14 | 294, 294, 295 | 1.18 | 1.222, 1.254, 1.220 |
| `slow-host` | 1.078, 1.082, 1.079 | 1.55 | 2,750, 2,756, 2,750 | 1.13 | 1.918, 1.917, 1.918 |
| `slow-path` | 1.195, 1.157, 1.154 | 1.22 | 478, 464, 463 | 1.28 | |
| `small` | | | 0.48, 0.46, 0.42 | a quarter of Gloo's | |
| `unshaped` | | | 381, 366, 348 | 0.7 of Open MPI's | |
| `thousand-healthy`, 5 steps | **1.186, 1.190, 1.166** | 1.20 | 5,892, 6,008, 5,856 | **1.15: missed** | |
| `thousand` | 1.132, 1.126, 1.126 | 1.22 | 5,527, 5,524, 5,533 | 1.25 | stopped at 130 s, 1.274, 1.268 |

- The baseline's runs are shorter, and so have a different share of faulty steps: only 2 of 4 in `thousand`.
- The first four scenarios gave the same bits. So did five steps of `thousand-healthy` and the baseline's five of `thousand`.
  A healthy run puts 1.018 times the ideal bytes on the wire.
- The peers, one run each on another quiet machine of that kind, are in [baseline.md](baseline.md): `small` 8.3 ms for Gloo
  (a median of 3.3 elsewhere), and `unshaped` 566 ms for Open MPI. Machines of this kind differ by a quarter in `unshaped`, so
  0.67 of Open MPI's time is not certain.
- The agent runs 5 steps less nice than its ranks where it may, as it did here. That was worth about 2% in `healthy`.
- **`thousand-healthy`.** Its healthy steps took 5,340 to 5,470 ms (1.11 to 1.13) before the lab gave each rank a scheduler
  session of its own; `healthy` went from 516 to 532 ms over the same commits. I believe that 1,000 ranks' filling, copying
  and checking now take the processors from the agents, but have not shown it. The simulator, whose agents are free, gives 1.05.
- **Reaction**, as the lab measures it, has a median of 2 to 3 ms in `moving` and `moving-nics`, and is 2 ms at 2.5 and 5 Gbit/s.
  `slow-nic` has one sample a run: 4 ms, none, and **120 ms, against an aim of 50**. A recovered NIC was back within 0.53 s.
  In `thousand`, at 25 Mbit/s, the medians are 12 to 30 ms, and the worst cases seconds.
- An agent takes 4.6 processor-seconds a GB at 1 Gbit/s with frames of 16 KiB, 18 in `thousand`, and 1.6 unshaped.

## Other faults, clusters and workloads

One run each at `e8b4b6d` on the quiet machine, most of 8 steps (`python benchmarks/table.py nic-one-way:8 ...`). The aim is 1.3.

| links | | clusters | | workloads and delays | |
|---|---|---|---|---|---|
| `nic-one-way` | 1.04 | `hosts-2` | 1.02 | `mixed-sizes` | 1.14 |
| `nic-mild` | 1.04 | `hosts-3` | 1.09 | `buckets` | 1.05 |
| `nic-flapping` | 1.05 | `hosts-7` | 1.04 | `groups` | 1.09 |
| `nic-dead` | 1.04 | `hosts-23` | 1.09 | `late-heavy-tail` | 1.12 |
| `nic-slow-from-start` | 1.04 | `uneven-ranks` | 1.04 | `late-staircase` | 1.28 |
| `rail-slow` | 1.15 | `rails-1` | 1.06 | `late-all-but-one` | 1.06 |
| `no-common-rail` | 1.12 | `rails-2` | 1.03 | `frozen-host` | 1.06 |
| `dead-path` | 1.10 | `rails-3` | 1.05 | `rtt-2` | 1.05 |
| `nic-fast` | 1.06 | `rails-8` | 1.07 | `rtt-20` | 1.27 |
| `lossy` | 1.11 | `unequal-nics` | 1.08 | `max-slowdown` | 1.08 |
| | | `rate-25`, `rate-5000` | 1.08, 1.14 | | |

`late-staircase` can't reach its floor: when the last host arrives, 18 buffers remain to be sent through 16 NICs, which is
1.12 floors by itself. On a machine that was busy with other work, an earlier commit took 1.04 to 1.41 on these.

Some cases that have no scenario are further off. Among 16 hosts, steps of 1 MB took 18 ms, 1.6 floors, on a busy machine. And the
step in which a host's only NIC slows takes about 2 floors, since the floor lets that host receive nothing but results until then.

## Random scenarios

Seeds 401 to 430 of `driftsum lab --random`, which nothing was tuned on, in full, at `c8c47d9` on the quiet machine:

| | best | median | 90th percentile | worst |
|---|---|---|---|---|
| mean wait over floor | 1.03 | 1.08 | 1.14 | 1.19 |
| a run's worst step | 1.08 | 1.5 | 2.5 | 3.5 |

Seeds 201 to 230, at `b99e882` on a busy machine, had given a median of 1.24 and a worst of 2.51. And of seeds 301 to 332 in the
simulator, 309 takes 2.2: it has three hosts and up to three slow paths. The worst steps that I looked into were those whose
floor can't be reached: it ignores a slow path, which among three hosts forces everything through one; and it lets a late
host with a slow way in receive the result before it has sent its own part.

## A thousand steps

`moving-long` on that busy machine, at `b99e882`: all 64,000 results right, 1.23 times the floor, a median wait of 419 ms and a
**99th percentile of 763 ms**, the worst 950. The agents stayed at 246 MB and 87 descriptors. A repeat on the quiet machine
was lost: I gave it 800 s, and it needs about 1,000.

## The simulator against the lab

The simulator was written before any of this, and its constants were not fitted. Mean wait in ms, at `98f6668`:

| | `healthy` | `slow-nic` | `moving-nics` | `moving` | `late-rank` | `slow-host` | `slow-path` | `nic-fast` | `rtt-20` | `lossy` |
|---|---|---|---|---|---|---|---|---|---|---|
| simulated | 518 | 535 | 552 | 418 | 283 | 2,724 | 456 | 366 | 602 | 1,518 |
| lab | 532 | 540 | 565 | 426 | 295 | 2,750 | 464 | 376 | 609 | 566 |

It is within 5%, except where processors are the limit, and where packets were lost. It has since learnt Linux's quick recovery,
and gives `lossy` 1.14 floors to the lab's 1.11. Its figure for `groups` means nothing: it lets the groups drift apart, and the lab doesn't.

## Thirty minutes of chaos

`driftsum lab --chaos 2027 --duration 30m` at `98f6668`: 64 ranks on 16 hosts, on a machine whose load was 40 to 700. It went through
156 kills of hosts, 155 of ranks, 149 pauses, 44 partitions, 170 dead paths, 146 dead rails, 201 bouts of resets, 167 of loss,
594 slow links and 332 late ranks. The five promises held in all 287,830 results of 4,610 steps. The largest agent stayed
between 265 and 540 MB, with the history that it kept, and between 75 and 114 descriptors, with no trend.

## The gap that a fault leaves

One run each at `afe7aa9`. Steps usually come 0.35 s apart, and `patience` is 2 s. The longest gap was 0.81 s in `crash`, against an
aim of 1.7, and 2.69 s in `pause` and 2.65 s in `partition`, against 3.7.

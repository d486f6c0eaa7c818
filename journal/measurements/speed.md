# The figures, against the baseline

On 32-core machines that ran nothing else. Every result was checked, and none was wrong.

    python benchmarks/table.py healthy moving late-rank slow-host thousand unshaped slow-nic moving-nics slow-path small
    python benchmarks/table.py --python BASELINE/.venv/bin/python healthy:15 moving:15 late-rank:10 slow-host:4 thousand:5

## The last commit that changed the library

`009698a` and the tag `baseline` (`d9944b3`) were run alternately, both in the later commit's lab. These are all the runs.

| scenario | mean wait over floor | worst step | mean wait, ms | aim | `baseline`, fewer steps |
|---|---|---|---|---|---|
| `healthy` | 1.044, 1.045, 1.045 | 1.05 | 519, 520, 519 | 1.10 | 1.141, 1.148, 1.149 |
| `moving` | 1.087, 1.088, 1.088 | 1.21 | 421, 422, 422 | 1.20 | 1.187, 1.187, 1.184 |
| `late-rank` | 1.077, 1.080, 1.076 | 1.09 | 289, 290, 289 | 1.18 | 1.244, 1.203, 1.211 |
| `slow-host` | 1.080, 1.080, 1.080 | 1.55 | 2,750, 2,750, 2,749 | 1.13 | 1.930, 1.918, 1.919 |
| `thousand` | 1.100, 1.096, 1.103 | 1.18 | 5,428, 5,402, 5,441 | 1.25 | completed no step, 1.262, 1.249 |
| `slow-nic` | 1.045, 1.045, 1.044 | 1.06 | 527, 527, 527 | 1.12 | |
| `moving-nics` | 1.064, 1.067, 1.068 | 1.13 | 551, 552, 552 | 1.15 | |
| `slow-path` | 1.140, 1.139, 1.142 | 1.16 | 458, 457, 459 | 1.28 | |
| `small` | | | 0.39, 0.41, 0.37 | 1.4 ms | |
| `unshaped` | | | 392, 371, 382 | 401 ms | |

The work on comebacks since the table below has cost nothing that shows. `unshaped` met its aim in all three runs, but so did four of the six
earlier ones, and Open MPI was not run again. The baseline again completed no step in its first run of `thousand`, and I still don't know why.

## Earlier commits

The rows that have figures for `baseline` are from `f5a8309`, run alternately with it. The others are from `e8b4b6d`, which has the same data path.

| scenario | mean wait over floor | worst step | mean wait, ms | aim | `baseline`, fewer steps | at `98f6668`, worst of three |
|---|---|---|---|---|---|---|
| `healthy` | 1.044, 1.046, 1.048 | 1.06 | 519, 520, 521 | 1.10 | 1.166, 1.154, 1.162 | 1.097 |
| `slow-nic` | 1.051, 1.047, 1.046 | 1.14 | 530, 528, 528 | 1.12 | | 1.101 |
| `moving-nics` | 1.066, 1.065, 1.072 | 1.13 | 551, 551, 554 | 1.15 | | 1.122 |
| `moving` | 1.090, 1.089, 1.090 | 1.25 | 423, 422, 423 | 1.20 | 1.197, 1.184, 1.192 | 1.102 |
| `late-rank` | 1.082, 1.081, 1.089 | 1.12 | 291, 290, 292 | 1.18 | 1.259, 1.201, 1.256 | 1.097 |
| `slow-host` | 1.079, 1.079, 1.079 | 1.54 | 2,749, 2,747, 2,747 | 1.13 | 1.929, 1.940, 1.940 | 1.082 |
| `slow-path` | 1.143, 1.142, 1.146 | 1.16 | 459, 459, 460 | 1.28 | | 1.195 |
| `small` | | | 0.43, 0.44, 0.42 | a quarter of Gloo's 5.5 | | 0.48 |
| `unshaped` | | | **458**, 399, 376; at `f5a8309` 373, **402**, 375 | **401: missed** | | 381 |
| `thousand-healthy`, 5 steps | 1.079, 1.073, 1.071 | 1.11 | 5,642, 5,601, 5,605 | 1.15 | | 1.190 |
| `thousand` | 1.102, 1.106, 1.103 | 1.19 | 5,436, 5,454, 5,438 | 1.25 | completed no step, 1.260, 1.299 | 1.132 |

- The baseline's runs are shorter, and so have a different share of faulty steps: only 2 of 4 in `thousand`. I don't know why its
  first run of that failed. Its `healthy` was 1.134 to 1.153 on other machines of this kind.
- The gains since `98f6668` come from [pacing the copy](../design/pacing-the-copy.md), [the kernel's round trip](../design/windows.md) and
  [moving duties sooner](../design/measuring-speed.md). About half of the gain in the healthy rows' ratio is a higher floor, because ranks now
  call closer together: `healthy` itself went from 533 to 520 ms. The worst step of `moving` went from 1.23 to 1.25.
- The first four scenarios gave the same bits. So did five steps of `thousand-healthy` and the baseline's five of `thousand`.
  A healthy run puts 1.018 times the ideal bytes on the wire, `moving` 1.030 and `thousand` 1.065.
- The peers, one run each on the machine of `e8b4b6d`: `healthy` took 548 ms (1.16) with Open MPI's ring and 606 (1.28) with Gloo;
  `small` 0.10 ms with Open MPI and 5.5 with Gloo; `unshaped` 573 ms with Open MPI and 694 with Gloo.
- **`unshaped`** should take 0.7 of Open MPI's time, and took 0.65 to 0.80. The slowest run was that machine's first, and had one
  step of 1.4 s. The room for a second result was first touched in the first timed step, which took about twice as long as the
  rest. It is [touched sooner](../design/fast-links.md) now.
- The agent runs 5 steps less nice than its ranks where it may, as it did here. That was once worth 2% in `healthy`; with the
  paced copy, one run without it was no slower.
- **Reaction**, as the lab measures it, has a median of 1 to 2 ms in `moving` and `moving-nics`, 6 ms at worst, and is 2 ms at
  2.5 and 5 Gbit/s. A recovered NIC was back within 0.51 s. `slow-nic` gave no sample: its one fault comes in the first step,
  while ranks are still arriving. At `98f6668` it gave 4 ms, none and 120 ms. Single samples in `hosts-23`, `uneven-ranks`, `rails-3`,
  `rails-8` and `buckets` were 54 to 691 ms. At 25 Mbit/s the medians are 19 to 29 ms in `thousand` and 641 ms in `rate-25`,
  and the worst cases seconds.
- An agent takes about 6 processor-seconds a GB at 1 Gbit/s with frames of 16 KiB, 15 to 19 among 1,000 ranks, and 1.5 unshaped.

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

`driftsum lab --chaos 2028 --duration 30m` at `009698a`: 64 ranks on 16 hosts, on a machine whose load was 40 to 150. It went through
153 kills of hosts, 158 of ranks, 137 pauses, 48 partitions, 152 dead paths, 160 dead rails, 154 bouts of resets, 141 of loss,
531 slow links and 367 late ranks. The five promises held in all 231,757 results of 3,703 steps. The largest agent stayed
between 243 and 346 MB, with the history that it kept, and between 71 and 92 descriptors, with no trend. Seed 2027, at `98f6668`, went
alike: 287,830 results, up to 540 MB and 114 descriptors.

## The gap that a fault leaves

At `009698a`. Steps usually come 0.35 s apart, and `patience` is 2 s. The longest gap was 0.72 s in `crash` and 2.66 s in `pause`, in one run each
on the quiet machine. Three more of each, run side by side on another, gave 0.84, 0.71 and 0.80 s against an aim of 1.7, and 2.66, 2.68 and 2.69 s
against 3.7. `partition` gave no output on the quiet machine, and I had thrown its errors away; I suspect that
`nftables` was missing. On the other it passed three times, with gaps of 2.65, 2.69 and 2.69 s, against 3.7.

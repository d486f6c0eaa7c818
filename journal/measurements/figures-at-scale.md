# Figures at scale

Figures come from three places, and each says which: real processes in the [lab](../../docs/internals/lab.md), on one machine of 32 cores
and 125 GB that other work was using too; separate VMs; and the [simulator](../../testing/sim/README.md). The tables behind the pictures
are in [data](data), and `benchmarks/draw_scale.py` of 2e0c33d drew them. The [journal](scale.md) has the bottlenecks.

Figures that name no commit are from 7aff0b9 or earlier. Commits named here that the history lacks were drafts of 7aff0b9.
Start-up has since become [a few tenths of a second slower](../design/noise-and-encryption.md).

## A thousand ranks

125 hosts of 8 ranks and 4 NICs, 32 MiB a step, on a quiet Zen 3 machine, at 0b0a16e. Over all its steps, `driftsum lab scenarios/thousand.toml` takes 1.10 floors in the worst of three runs, and its
worst step 1.22. The first step is not timed. It takes [1.1 times as long](../design/first-calls.md) as a later one, or twice as long on a VM that has yet to get its memory from its host. [The journal](the-second-round-measured.md) has the runs.

## Start-up

![Seconds to the first view and the first step](pictures/start-up.svg)

From the last process's start to the last return of a first step of 4 KiB, with native ranks and the host list, as recorded in commit 35db0f2:

| hosts x ranks | rails | worst of three runs |
|---|---|---|
| 64 x 1 | 1 | 0.30 s |
| 256 x 1 | 1 | 0.49 s |
| 125 x 8 | 4 | 0.51 s |
| 1,000 x 1 | 1 | 2.17 s; with only three seeds 1.83 s, in one run |
| 128 x 8, on separate VMs | 1 | 0.39 s |

```sh
python benchmarks/scale.py 64x1 256x1 1000x1 && python benchmarks/scale.py --rails 4 125x8
```

The lab needs 3 to 6 s to launch 1,000 processes, and the early ones find each other meanwhile. Python ranks add their
imports. Hosts and seeds may die during start-up: `crates/cli/tests/agent/seeds.rs` kills two of three seeds, and each
host in turn, and restarts them.

## Control messages

![Control messages of the busiest host](pictures/messages.svg)

Simulated; sent and received by the busiest host, without acks. Start-up and view changes are from membership alone, with
8 ranks a host, every host started at the same moment, delays of 0.1 to 1.1 ms, and processors that take no time.

| | 64 hosts | 256 | 1,000 | 4,096 |
|---|---|---|---|---|
| start-up, with a host list | 61 | 86 | 105 | 130 |
| start-up, with three seeds | 145 | 474 | 1,566 | 6,281 |
| a step of 4 KiB | 36 | 60 | 138 | |
| a view change, after the proposer is killed | 78 | 144 | 318 | 591 |

```sh
HOSTS=64,256,1000,4096 cargo test --release -p driftsum-protocol --test membership scale -- --nocapture
driftsum sim scenarios/small.toml --hosts 1000 --steps 5
```

With a `patience` of 2 s, a paused host is out after 2.12 to 2.15 s at each of these sizes.

All grow with the square root or slower, except what a seed bears: each of three handles about 1.5 messages for every
host of the job at start-up. All control traffic has [a budget](../../crates/protocol/SAFETY.md#what-it-costs).

The few hosts of a short last row would be everyone's contacts, so they join the row before. At 4,097 hosts, the busiest
handles 106 messages in start-up and 677 in a view change.

## An agent's footprint

![Sockets of an agent](pictures/sockets.svg)

Idle after start-up, on real processes. The largest of any agent:

| hosts x ranks | rails | sockets | threads | memory | processor time of a host, ranks included (mean) |
|---|---|---|---|---|---|
| 64 x 1 | 1 | 23 | 1 | 8 MB | 0.02% of a core |
| 256 x 1 | 1 | 39 | 1 | 9 MB | 0.02% |
| 1,000 x 1 | 1 | 78 | 1 | 10 MB | 0.02% |
| 125 x 8 | 4 | 104 | 1 | 10 MB | 0.03% |

```sh
python benchmarks/scale.py --footprint 64x1 256x1 1000x1
```

That is about 2 sqrt(hosts) for each rail, one for each rank, and 8 more.

## Losing many hosts at once

One run of each, on a quiet machine. Every result kept the five promises.

| | `thousand-crash` | `thousand-hosts` |
|---|---|---|
| job | 125 x 8, 32 MiB, moving stragglers | 1,000 x 1, 16 MB |
| killed | 6 hosts, and later 2 ranks | 50 hosts, over 2.6 s |
| view changes for those hosts, in an earlier run | 1 | 1 |
| wait: usual, and the worst | 5.5 s, 6.9 s | 15.6 s, 23.1 s |
| time between steps: usual, and the longest | 12.6 s, 18.7 s | 18.0 s, 25.5 s |
| mean wait over the floor, all steps | 1.15 | 1.74 |
| largest agent: memory, with its ranks' buffers | 514 MB | 57 MB |
| descriptors, threads | 278, 1 | 97, 1 |

```sh
driftsum lab scenarios/thousand-crash.toml --table                          # needs about 100 GB
driftsum lab scenarios/thousand-hosts.toml --table                          # needs about 90 GB
```

A host of `thousand-hosts` takes 82 MiB, measured with 100 of them: 16 for Python and NumPy, 15 for the rank's buffer, 15 for
its copy in shared memory, 31 for two results, 4 for the agent's heap, and under 1 for sockets and page tables.

- In `thousand-crash` the hosts died while late ranks were still to call, so the wait, which counts from the last call,
  hides the cost. The time between steps bounds it.
- **Coming back costs more than dying.** The six hosts and their 48 ranks returned over 8 s, in 13 view changes, and each
  starts the step in flight again. [Fewer changes were no quicker](../checking/rare-seeds.md#batching-admissions-tried-and-dropped).
- At 1,000 hosts the machine's processors are the limit, and not its links: steps without a fault take 1.55 floors.

## Separate machines

Steps of 32 MiB on VMs of 2 cores at 200 Mbit/s, with 16 ranks each. Three short runs each, at fb50016. The VMs share their machines and their network is
tunnelled, so differences of a few hundredths mean little.

| | wait over the floor |
|---|---|
| 8 VMs, healthy | 1.09 to 1.13, on average 2% behind Gloo |
| 16 VMs, healthy | 1.11 to 1.16, on average 3% behind Gloo |
| 64 VMs, healthy | 1.15 to 1.18 |
| 64 VMs, 0.3% of ranks 3 s late | 1.29 to 1.43 |
| 64 VMs, sharded in 8 replicas with 2 MiB a rank, 5% of ranks late | 1.43 to 1.57 |
| the same with 0.3% late, where the floor is as low as 0.11 s | 1.34 to 2.08 |

A later sitting, on VMs that were less disturbed, took 1.07 healthy, 1.27 with late ranks, and 1.13 and 1.31 to 1.36 sharded, in one or two runs each. With up to 8 ms of jitter added on every VM,
the sharded job with 5% late took 1.25. [Those runs](../design/late-ranks.md) had a trial form of today's rule for jitter.

Gloo had one rank a host. At earlier commits it was level with us on 32 VMs and slower on 64 and 128. On 64, one host at a tenth then took 1.08 floors, and 20 ms more round trip with 1% loss took 1.41.

[The journal](separate-machines.md) has the commands, every run, a job under a power loss, a partition and a pause, and what these VMs distort.

## What Larkspur should expect, by simulation

**Nothing in this section ran on a real network.** The job has 512 hosts, each with 8 ranks and 8 NICs, and 280 MB a rank in steps of 6 s. The ranks form
one group, or else 512 groups of 8 that each sum 80 buckets. Each cell has the wait in ms a step.

| shape, on NICs of 25 Gbit/s | ring, healthy | ring, one NIC at a tenth | Driftsum on 32 cores: a job's first step | two steps with stragglers |
|---|---|---|---|---|
| one group | 22 | 224 | 62 | **34, 37** |
| sharded | 157 | 1,568 | 229 | **75, 88** |

```sh
options="--steps 3 --cores 32 --delay-us 5 --jitter-us 5 --burst-us 0"
driftsum sim scenarios/simulated/ranks-4096.toml $options              # 7 minutes on one core
driftsum sim scenarios/simulated/shards-4096.toml $options --apart     # 7 core-minutes, on all cores
```

**At these speeds the agent is limited by its processors,** and those steps take 1.7 to 2.2 floors. This page once had 110 and 123 ms, and 417 and 436. Those came from a cost for contention that [was fitted to a crowded machine](processor-time.md#the-defaults).

- Stragglers are 5% of NICs at a tenth and 5% of ranks late, drawn anew for each step. The wait counts from the last rank's call, so work done before then is not in it, while it is in the ring's. A healthy sharded step can't take less than the ring's 157 ms.
- The ring is arithmetic: 2 S (H - 1) / H for each group over eight NICs, at the pace of the slowest, with no processor time.
- The processor costs were [measured on one VM](processor-time.md#the-defaults), on at most 14 cores, so 32 is an extrapolation.
- Each figure is one run, with [frames that double](../design/frames-in-a-stream.md) but before their bound of 10,000 a second.

Without `--cores`, agents take no time. Those steps with stragglers then take 1.34 and 1.36 floors in one group, and 1.24 and 1.51 sharded (at 9979a53). **These figures measure the scheduler, and describe no real job.**
An agent sizes frames by [what they cost it](../design/frame-size.md#measuring-what-a-frame-costs), so one that takes no time sends 380,000 a second, where a real one manages 72,000.

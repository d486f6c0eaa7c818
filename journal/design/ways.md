# One table of ways to each peer

**A prototype, and not in the product.** [ways.patch](ways.patch) applies to 4f88a595, and changes the real protocol, agent and simulator.

It removes most of the loss from bonds, caps on flows, lossy long paths, slow paths in exchanges and throttled hosts. **It does not win overall yet:**
on real processes `healthy` is 0.02 to 0.07 floors slower and `shards-moving` 0.08 or more, drawn scenarios lose 0.01, and it has 880 lines more code, where less was the aim.

## The problem

22c44a5d takes a NIC for one path, and a round trip on that path for its only signal. But bonds, spines and providers place or limit each *connection*.
A round trip can't say which direction is slow. And a window of 3 ms can't last through a host's pause, or compete with another job's queue.
[Real machines](real-machines.md) has the scenarios.

## The design

A *way* is one direction of one connection. Files are in `crates/protocol/src/transport`. Those in bold have a part with private state, and its own tests.

| part | rule |
|---|---|
| **`widening.rs`** | A busy NIC sends on about 8 connections in all, or 32 on long paths, or one for each 300 MB/s. A host has at most 64, beyond one to each peer on each rail. The sender dials them (`Output::Widen`), and alone uses them, so nothing is agreed. One whose frames keep waiting twice as long as a sister's, or as both of its NICs can attain, is replaced from a new port. Replacements back off, and that wears off. |
| `room.rs` | Each way has its own window and delay, and pulls frames. Ways of one rail with like delays pool their room, so more connections don't lengthen a shared queue. An idle one may take a frame beyond that while waits stay short. |
| `receive.rs` | Messages are numbered for the whole host, so an ack names one by any way. An ack whose rail is slow also goes by the quickest. |
| **`clock.rs`** | Each packet has its sender's clock. The least difference stands for the offset, which leaves the wait in one direction. |
| **`gauge.rs`**, `nic.rs` | One gauge for each direction of each NIC gives a share of the line rate, which wears off in 30 s. Windows scale by it. Shedding reads the inward shares, fan-outs the outward ones, and `health` the same waits. |
| `window.rs` | In place of invitations, a window may be less than one frame: a way through a slow NIC rests after a late frame. |
| `paths.rs`, `relay.rs` | A path gets relays if its backlog would be done long after both of its ends are, and it waits longer than is usual at either. Any host may relay, for any collective. Overdue frames go again by relays. |
| **`pauses.rs`** | A host sees its own pauses as late timers, and reports their time-weighted length. Its ways keep that much more in flight, and repeats wait that long. |
| **`foreign.rs`** | A wait that three peers find while this job sends nothing is another job's queue. It counts as a longer path. |
| **`bundle.rs`** | Up to 8 frames share a decision, a report, a number and an ack. Each keeps its own head, so checks, encryption, landing and any order of arrival are as before. Only a host with workers and a pressed loop bundles. |
| `turns.rs` | A lone call of up to 1 MiB beside far larger ones goes first, and has a window of its own. The others' windows are halved meanwhile. |
| the agent | `one_way.rs` replaces `stripes.rs`, and decides nothing. Every connection has a keepalive of 60 s. |

The number of connections is a rule, and not a search. A probe that adds them while the rate grows would need several noisy samples, and a probe for each way would only take bandwidth from its neighbours. Neither was built.
For the same reason, windows grow by two measured waits (pauses and foreign queues), and not by trial.

## Real processes

Mean waits in floors. Old and new took turns, and every run is shown. Every sum was right.

**Cases that links bound,** against 22c44a5d, on a shared machine at a load of 20 to 60. The first five are PyTorch jobs in network namespaces, and the rest ran in the lab.

| case | old | new | goal |
|---|---|---|---|
| 6 hosts with bonds, one cable at a tenth | 5.01, 8.64, 10.77 | **1.18, 1.19, 1.22** | 1.3 |
| flows capped at a fifth of the NIC | 5.43, 5.12, 5.24 | **1.03, 1.04, 1.03** | 1.3 |
| 2 hosts, 40 ms, 0.1% loss (Gloo with BBR: 1.71, once) | 2.71, 3.24, 3.09 | **1.15, 1.08, 1.23** | ahead of Gloo |
| a round of small calls beside gradients, in ms (18 alone) | 81, 69, 85 | 63, 43, 63 | 44: missed |
| a container whose loaders use up its quota | 2.60, 1.90, 2.14 | 1.49, 1.42, 1.45 | 1.3: missed |
| a host that runs 25 ms in 100 | 2.49, 2.27, 2.46 | 1.41, 1.34, 1.41 | 1.4: about met |
| one connection in 8 at a tenth | 2.99, 1.15, 1.20 | **1.12, 1.16, 1.19** | 1.2 |
| two sites, 80 ms, 0.1% loss | 4.36, 3.28, 3.32 | **1.62, 1.87, 1.71** | 2 |
| another job's flow, queues of 100 ms | 4.33, 4.30, 4.20 | 2.44, 2.35, 2.52 | 1.6: missed |
| `all_to_all`, one path at a thirtieth (a) | 4.45, 4.37, 4.68 | 1.31, 1.24, 1.27 | 1.3: about met |
| a pipeline's `send` over that path (a) | 4.73, 5.29, 6.93 | 1.49, 1.43, 1.41 | 1.3: missed |

(a) Only these have the last change, to `WAIT_MARGINS`, and they ran a few minutes after the old ones. Before that change they took 3.2 to 4.2.
The other job's first step is unaided, and the window then takes about three to grow. In an earlier run of ten steps, the last six took 1.3 to 1.7.

**Controls,** against b2afac08, in 4 to 10 steps on a machine of 32 cores that ran nothing else. Its hypervisor held it up for 7 to 224 processor-seconds in a run, most of all in the first new one.
This build lacked the last two changes (`APART_BUDGETS` was 1, and the first of `WAIT_MARGINS` 1.5), so **the final patch's controls have not been measured on a quiet machine.**

| scenario | old | new | |
|---|---|---|---|
| `shards-moving` | 1.43, 1.25, 1.21 | 2.74, 1.50, 1.29 | **worse**, with 4 to 9% more processor time |
| `healthy` | 1.057, 1.055, 1.054 | 1.111, 1.122, 1.073 | **worse** |
| `moving` | 1.084, 1.083, 1.073 | 1.119, 1.115, 1.086 | **worse** |
| `fast-moving` | 1.29, 1.24, 1.15 | 1.31, 1.30, 1.27 | **worse** |
| `open-4`, ms | 164, 162, 114 | 146, 163, 140; without bundles 151, 130, 135 | within the scatter |
| `throttled` | 2.53, 2.19, 2.53 | 1.45, 1.33, 1.47 | |
| `slow-flows` | 1.16, 1.32, 3.39 | 1.11, 1.12, 1.12 | |
| `bond` | not run | 1.20, 1.24, 1.23 | |

A still earlier build ran there against 22c44a5d: `one-way-nics` went from 1.37-1.39 to 1.18-1.21, `thin-paths` from 1.16-1.31 to 1.15-1.17, and `half-slow` from 1.17-1.18 to 1.18-1.20. None meets the goal of 1.10.
`one-way-hosts` and `crowded-out` ran only at a load of 65 or more, which shows nothing.

## Simulated

The final rules against 22c44a5d, at most 12 steps, one seed.

| better | old | new | worse | old | new |
|---|---|---|---|---|---|
| `one-way-nics` | 1.426 | 1.081 | `sites-narrow` | 1.311 | 1.461 |
| `other-job` | 1.541 | 1.231 | `racks-slow-uplink` | 1.102 | 1.197 |
| `crowded-out` | 1.233 | 1.084 | `rtt-20` | 1.198 | 1.290 |
| `lossy` | 1.159 | 1.072 | `rail-slow` | 1.051 | 1.089 |
| `half-slow` | 1.152 | 1.109 | `slow-path` | 1.093 | 1.111 |
| `one-way-hosts` | 1.112 | 1.078 | drawn seeds 9000 to 9019 | 1.148 | 1.160 |
| `thin-paths` | 1.102 | 1.086 | `stolen`, with `--tcp-windows` (b) | 1.54 | 1.72 |

`healthy`, `moving`, `fast-moving` and `pairs-paths` are within 0.005. So the simulator does not show what the controls lose. (b) An earlier build, against the main branch of that hour.
Without `--tcp-windows`, `throttled` goes from 2.2 to 3.3: that TCP has no window, so a deep one of ours overflows every queue. With the option it takes 1.39, as in the lab.

## Each mechanism by itself

With it, and then without. One run each, on the last builds. The patch keeps these switches as environment variables.

| mechanism | off with | real | simulated |
|---|---|---|---|
| several connections | `T_WAYS=1` | caps 1.03, 5.34; bond 1.2, 1.65 | `capped-flows` 1.01, 5.06; `bond-fast` 1.23, 11.1 |
| 32 on long paths, against 8 | `T_FAR_WAYS=8` | lossy path 1.15, 1.71 | against one: `sites-lossy` 1.30, 3.22 |
| replacing | `T_REPLACE=0` | bond 1.2, 7.46 | `bond-fast` 1.23, 1.55; `slow-flows-pairs` 1.02, 1.16 |
| acks by any way | `T_ANY_ACK=0` | too noisy | `one-way-nics` 1.08, 1.31 |
| pauses | `T_PAUSE=0` | throttled 1.4, 2.0 | `throttled` 1.39, 2.72; `stolen-all` 2.17, 2.40; `stolen` 1.72, 1.78 |
| foreign queues | `T_FOREIGN=0` | 2.4, 3.89 | `other-job-deep` 2.73, 4.42 |
| small calls first | `T_SMALL=0` | 56 ms, 72 | |
| halving the others' windows | `T_HURRY=1` | 56 ms, 54: **no gain shown** | |
| bundles | `T_BUNDLE=0` | **no gain shown** on `open-4` | |
| resting | `T_REST=0` | | **none** in four scenarios; it costs `rail-slow` 0.02 |
| repeats by relay | `T_RECALL=999` | | **none** on `thin-paths`; an early build had 1.09, 1.11 |
| keeping the last frames off a slow path | `T_BYPASS=0` | | `thin-paths` 1.09, 1.06; an early build had 1.09, 1.18 |

## What failed

- **One frame on every connection** lengthened shared queues: simulated `fast-moving` took 1.095 and `crowded-out` 1.21, against 1.04 and 1.09 with one connection. Pooling mended that.
- **Pooling too strictly** let a cap confirm itself, in the lab only: 2.1 floors, where the simulator said 1.01. With 2 budgets it took 1.6, and with 4, 1.04.
- **Comparing a connection with its NIC's median** left 7 of 24 seeds of `bond` at 1.4 to 7.6 floors. If most connections draw the slow cable, the median is slow too. Against the quicker ones, all 24 take 1.13 to 1.19.
- **Asking a slow path to wait twice as long as others** hid it again in exchanges, since a single frame queues too little.
- **Bundles for every pressed loop.** A loop that only lacks a processor looks pressed too. The first build took 1.32 to 1.45 on real `shards-moving`, against 1.15 to 1.17, and this may have been one cause.
- An ablation of the controls on the quiet machine showed nothing, since its hypervisor was busy. **What the controls lose is not traced.** `healthy` sends about 0.4% more bytes, so false verdicts of slow paths are the first suspect. The second is the cost of `room()` and `estimate_nics()`.

## What it deletes

Stripes' turns and their constants, the class of slow NICs, invitations, `Recovery`, the two-way `Capacity`, `is_lagging` and its pings, the rests of minor rails, the second bar for paths, and two exceptions for relays.
But without tests the transport goes from 4,683 lines to 5,629, and `agent/net` from 6,394 to 6,326. `tuning.rs` goes from 64 constants to 60, and more than that difference moved into the parts.

Still there: the labels `Path::Slow` and silent NICs, `spare_for_commit`, `back_off.rs`, the outlet's stretch, the second judge in `health/`, and the public fields of `Peer` and `Lane`.
Not built: a relay as a way with its own window and an ack from end to end, and dialling only the peers that a job needs.

## What was checked

On the patch, but for the last constant: 300 seeds each of four families, and the unit tests of `transport`, `health`, `net` and the wire. On the builds just before it: 300 seeds each of ten families, all unit tests of the protocol and the agent,
and the 47 tests of `test_dead_paths.py`, `test_sites.py`, `test_stalls.py`, `test_firewalls.py` and `test_scenarios.py` in `tests/faults`. An early build passed 300 seeds of all 18 families.
Not run: the gate, mutations, the simulator's own tests, `tests/operator`, RDMA, the fuzzers, or more than 16 real hosts. The keepalive has no test. `transport/tests.rs` was adapted to the new packets and numbers, and the tests of the deleted parts went with them: both need a second reader.

## To finish it: three engineers, two hours

In the first ten minutes, apply the patch, raise `WIRE_VERSION`, and box `LinkReport`, whose size now draws two warnings from Clippy. Land only once the controls are level.

**1. The controls, and less code.** Owns `room.rs`, `turns.rs`, `estimates.rs`, `paths.rs`, `relay.rs`, `hedge.rs`, `outlet.rs` and `tuning.rs`.

1. Count verdicts, replacements, rests and repeats in real `healthy` and `shards-moving`. Bisect with the switches and `T_SLOW_PATH=99`, with the old build in every run.
2. `room()` runs twice for each frame, and walks all ways for each way. Keep each rail's leading way, bytes in flight and budget from the last estimate. Then profile.
3. Delete what shows no gain: halved windows, `spare_for_commit`, `back_off.rs`, and probably resting, the bypass and the stretch. Judge resting on `ranks-256` and `thousand-fast` first, since it is meant for many peers.
4. `racks-slow-uplink` loses to needless relays: 1.11 with none. Compare a path that crosses racks only with others that do, at both ends.

**2. Connections and the agent.** Owns `widening.rs`, `bundle.rs`, `window.rs`, `long_path.rs`, `foreign.rs`, `pauses.rs` and `crates/agent/src/net`.

1. Pool the windows of a long path. Each now doubles by itself, which costs `rtt-20` (1.20 with one connection). Trace `sites-narrow` and `stolen` too.
2. `one_way.rs`: without workers, let the loop's own poller read added connections. They now pay for a second epoll and a low-water mark. Close those that have long been idle.
3. RDMA: a lane whose NIC has a device is never widened, even if its peer has none, so such a pair loses its stripes. Tell the two apart in `rdma/pairs.rs`, and run `./x rdma`.
4. Encryption needs no change, since each connection has its own keys. Test an encrypted job that replaces a connection and bundles, and damage on an added connection (`tests/on_path.rs`).
5. A broken added connection takes its lane along, since it may have carried acks. Repeat those acks instead. Test the keepalive behind a firewall that forgets.
6. Make a bundle one task in `lane.rs`, and measure it where the loop is full (`open-shards-2`, `simulated/shards-128`). If it gains nothing there, delete it.
7. Start a foreign queue's window at the fair share, and not at one frame. Dial an idle neighbour on two rails only (`Peer::undialled`).

**3. The operator, checks and documents.** Owns `readings.rs`, `health/`, `peer.rs`, `lane.rs`, `testing/` and `docs/`.

1. Run `tests/operator` and the simulator's tests of naming. Let `health/nics.rs` and `witnesses.rs` read the gauges, which already name the direction, and delete their own judge and `busy_time.rs`. Most of the lines that can go are there.
2. Report a lane's connections and replacements in `status`, or a slow cable in a bond goes unseen. Merge a rail's kernel figures properly: `readings.rs` takes the longest busy time.
3. Split `Lane` into a rail's state and a way's, with private fields, and move `Peer`'s reports into a part of their own. Rename `agent/net/ways.rs`, which is about dialling.
4. Simulator: make TCP's windows the default, call `set_threaded` so that seeds reach bundles, and add a family with bonds and broken added connections. Assert that a replacement, an ack by another way and a refused bundle are reached.
5. Mutations: acknowledge a bundle at its first frame; don't repeat an ack on its own rail; keep a lane whose added connection broke; take back only one frame of a refused bundle. Run the fuzzers on the new report, and record the gate anew.
6. Delete `trial.rs`. Rewrite `CONGESTION.md`, `WIRE.md`, `docs/internals/agent.md`, the glossary, `testing/sim/README.md`, the known issues and the changelog, and keep the old transport here as a patch.

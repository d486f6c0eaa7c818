# How can NCCL's own traffic go round a slow NIC?

On a host with eight fast NICs, nearly all bytes are NCCL's, inside a replica. One NIC at a tenth slows those rings tenfold, and no agent on CPUs could carry them instead
([the native path](the-native-path.md)). So we wrap the cluster's network plugin, and move whole messages between NICs. [The manual](../../docs/operate/nccl.md) has the result. Nothing here ran on a GPU.

A transport of our own would have meant rewriting the vendors' plugins. Our schedule over NCCL's send and receive, or RDMA from the GPU in the agent, would rescue only the sum across replicas.

All ratios are to a healthy call without the wrapper, on 4 hosts x 8 ranks x 8 NICs of 500 Mbit/s (`python -m testing.nccl`). The best possible with a dead NIC is 1.14.

| | a NIC at a tenth, queues of 4 MB | of 400 KB | the call in which it slows | 4 KB, healthy |
|---|---|---|---|---|
| a prototype in C: three notes over TCP for each message, and the lane of the least measured cost | 1.24 | 1.63 | 1.75 | 2.4 |
| notes as state, home promised ahead, copies, verdicts on NICs' meters, detours in strict rotation | 1.17 | 1.65 | 1.54 to 1.65 | 1.1 to 1.4 |
| and two messages at a time on a NIC with detours | 1.15 | 1.34 | 1.31 to 1.38 | |
| and the second starts only when half of the first is left | 1.16 | 1.20 | 1.24 to 1.36 | |
| and the longest waiter goes next; beats of 30 ms for small messages | **1.14** | **1.14 to 1.18** | **1.21 to 1.36** | **1.07 to 1.09** |

The last row is three runs on a quiet machine. The others are single runs on a busy one, and the middle three refer to their own healthy calls.

## Notes are state, over UDP

The prototype had one TCP connection on a NIC that the user named. But any NIC may be the dead one, and a stream over several needs reconnection and replay. Now each note holds its writer's whole state.
Loss, doubling and reordering then need no handling, and a repeat simply goes to every address of the peer. Each address has its own socket, since packets that wait for a dead neighbour fill a socket's buffer.

We first listed "ignore stale notes" among the rules that keep bytes right. Its mutation was not caught, and rightly: a grant changes only when its lane closes, so an old plan can only close lanes.

Notes don't go through the wrapped plugin, as first planned. There they would queue behind the ring's data, which is up to 64 ms in the lab, and need a lane in each direction on two NICs.
That was not built, so it is not measured. Polling makes no system call of ours, but each acknowledgement is one, and wakes a thread at the sender. Real NICs may well decide otherwise.

## The healthy path

A send can end only when it could be sent again. Small messages are copied, so they end as early as without the wrapper. Large ones wait for an acknowledgement.
On shaped links that is free. **Where the processor is the limit it is not:** 280 MB on unshaped links, with one thread for 16 connections, takes 1.08 to 1.13 times as long.
We guess that is because a send used to end once the kernel had buffered it. It was not profiled.

With 4 KB, beats every 5 ms took about 9% of all processor time. A connection whose small messages keep up now beats every 30 ms. The machine was too noisy to show that gain by itself.
Not polling a lane's next request after an arrival gained nothing.

## Verdicts

The prototype judged each arrival against the nominal rate, and allowed 300 µs for each. It raised alarms on busy processors. By arithmetic it would also miss a NIC of 400 Gbit/s at a tenth,
whose messages take 210 µs. Now each beat is one sample, worth at most the time in which both ends were polled. So a pause of any length is worth 6 ms. What went wrong on the way:

- Condemning a path erased its NIC's rate from the yardstick. With three of four erased, the yardstick became a nominal rate that the links could not reach, and the fourth was condemned too. A stale rate now gives way to the NIC's best.
- On Soft-RoCE, a probe of 1 MiB queued for 0.8 s ahead of the other direction's grants, which was then condemned, and probed in turn, for ever. Probes now use short messages.
- Small messages earn almost no bytes, so every brief wait added to a sum that never fell. They are now judged only by unbroken silence.

With 32 ranks on 2 cores, one in 16 of them up to 100 ms late, 1,071 healthy calls raised no alarm. Two faults remain. With queues of 400 KB, a NIC that carries detours is still condemned wrongly
one to four times in 8 s, probably when TCP stalls on it, and is taken back 0.3 s later. An early version also did that five times in the first second of a healthy run, on a busy machine.
And caution has its price: on emulated hosts that were starved of processors, a NIC at a tenth once went unnoticed for ten calls.

## Taking turns

With short queues, the sender's own queue dropped packets, and hardly any was retransmitted. Our reading: a flow whose first packet is dropped there has nothing in flight, and Linux retries after 200 ms.
Limiting the detour alone can't help, since the NIC's own two flows fill the queue. So all of a host's ranks take turns at such a NIC. Strict priority for detours starved the NIC's own rank in simulation, so they have
a bounded head start. Messages shorter than 1 ms take no turns, so none of this applies to fast NICs.

## What was left out

- **Grouped receives.** A group's sends match by tag. One plugin refuses a send that is out of turn, and another may queue it, so a wrapper can't number them. NCCL is told that groups have one receive.
- **Skipping the flush on home.** NCCL says that it wants one only after the message is acknowledged, when its lane may be gone.
- **Detours that cross rails.** A slow NIC then costs its peer's NIC too. Only a fabric that joins rails would gain, and the lab has none.

## How it was checked

| | calls | wrong or hung |
|---|---|---|
| a plugin that refuses, breaks and plays GPU memory, under random NIC faults; 3 hosts x 4 NICs | 99,755 | 0 |
| the same, on 4 hosts x 8 ranks x 8 NICs | 1,938 | 0 |
| copied messages, under random NIC faults | 24,886 | 0 |
| NCCL 2.32.3's verbs transport on Soft-RoCE, 2 hosts x 2 NICs, through 40 faults | 1,937 | 0 |

The simulation passed 15,400 seeds. On Soft-RoCE a call took 165 ms, and 325 ms with one of the two NICs slow or dead.

## Verdicts, notes and their cost, as shipped

NCCL's connections go one way. Each gets a *lane*, a connection of the wrapped plugin, on the pair of NICs that NCCL chose: its *home*. The receiver decides which lane each
message takes, and tells the sender in small UDP *notes*. While home is well, one note covers all future messages. A send of up to 32 KiB from host memory is copied, and waits for no note.
Any other ends when the receiver has acknowledged it.

While it has messages under way, a sender reports every 5 ms. A path is slow once it is 60 ms behind a third of the rate of the host's other NICs. Only time counts in which both ends
had posted a message and were polling it, and whatever either NIC moves for anybody counts in its favour. So late ranks, busy processors and shared NICs raise no alarm.
The receiver then closes the lane, and the other NICs take its messages in turn. A host's ranks share their verdicts, and probe with scratch bytes until the path is well.
On a NIC so slow that a message lasts a millisecond, they also take turns to send while it carries detours, so that its queue doesn't overflow.

`python -m testing.nccl`, with `--queue 400k` or `--bytes 4096`: a ring over TCP on 4 hosts x 8 ranks x 8 NICs of 500 Mbit/s, in network namespaces on one AMD EPYC of 32 cores.
Each figure is a call's mean time over that of a healthy call without the plugin, in three runs. Without the plugin a NIC at a tenth costs about 10, and a dead one stops the ring.

| 16.8 MB a rank | queues of 4 MB | queues of 400 KB |
|---|---|---|
| healthy | 0.998 to 1.002 | 1.001 to 1.004 |
| a NIC at a tenth | 1.14 | 1.14 to 1.18 |
| a dead NIC, where the best possible is 1.14 | 1.14 | 1.17 to 1.20 |
| the call in which it slows or dies | 1.19 to 1.36 | 1.20 to 1.35 |

A healthy call of 4 KB costs 1.07 to 1.09, and 1.14 between two ranks that never sleep. Where the processor is the limit, as with one rank a host on unshaped links, 280 MB costs 1.08 to 1.13.

| | |
|---|---|
| `cargo test -p driftsum-detour` | the rules, from seeds, against a simulated plugin that refuses, breaks, buffers and closes late, with notes that are lost and reordered |
| `testing/mutations/run testing/mutations/detour/*` | breaks each rule, and sees that simulation fail |
| `pytest tests/operator/test_nccl_plugin.py` | the shipped library in network namespaces. [`ring.c`](../../testing/nccl/ring.c) plays NCCL's part and checks every element, also through NCCL's own loader for each version |
| `./x verbs` | that ring over NCCL's own verbs transport, on Soft-RoCE in emulated hosts |
| `python -m testing.nccl` | times that ring while NICs change |

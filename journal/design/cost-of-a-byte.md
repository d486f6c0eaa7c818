# What does a byte still cost in the agent, and what would make it cheaper?

## The problem

On fast, healthy hosts Driftsum moved half of what bare TCP does. [One pass](one-pass.md) dealt with sums and CRCs. This page is about the rest: copies into sockets, cold caches,
and idle cores.

Unless a section says otherwise, all hosts share 18 cores of a quiet virtual EPYC without AVX-512, and results are borrowed. A figure is the median of six steps in ms, with the agent's
processor-seconds a GB in brackets. **Two runs of one build differ by up to 10%**, so only the first two rows below are clear by themselves.

## Where it ends

**With one rank of a group on each host, the agent's byte is a fifth to a third cheaper than at 2e0c33d, which had no check for corruption. But steps are hardly faster, and one large call is 8 to 17% slower.**
Three runs in turn, of 8 to 15 steps with shortened compute times, as in `taskset -c 14-31 driftsum lab scenarios/open-2.toml --steps 10 --set compute_ms=120`. Times are medians after the third step.
Other tenants disturbed the first run of each build.

| | 2e0c33d | now | bare TCP |
|---|---|---|---|
| `open-2`, in place | 74, 69, 72 (1.51) | 70, 78, 78 (1.02) | 38, 38, 37 |
| in an iteration | 71, 66, 67 (1.40) | 70, 75, 78 (0.97) | |
| borrowed | 58, 57, 54 (1.47) | 66, 66, 71 (0.92) | |
| in place, with 2 ranks a host | 93, 90, 92 (1.72) | 110, 103, 107 (1.70) | |
| `open-shards-2` with 30 buckets, in place | 209, 215, 190 (1.59) | 207, 183, 222 (1.25) | 114, 105, 126 |
| in an iteration | 232, 248, 209 (1.73) | 186, 193, 180 (1.25) | |
| borrowed | | 218, 161, 157 (1.11) | |
| `unshaped` with 100 MB | 161, 138, 144 (2.54) | 158, 167, 143 (2.71) | |
| `fast`, in floors | 2.51, 1.49, 1.34 | 1.38, 1.43, 1.37 | |
| `fast-moving` | 2.40, 1.41, 1.40 | 1.61, 1.36, 1.34 | |
| the shards on 8 NICs of 5 Gbit/s, with one at a tenth and a late rank | 2.48, 1.64, 1.65 | 1.69, 1.92, 1.54 | |

Open MPI took 239, 165 and 185 ms for the shards. Gloo was not run. Every result was right, and both builds gave the same bits.

In `open-2` an agent now keeps 4 cores busy, where it kept 6 or 7. So something other than its work limits that call, and I have not found what. The first suspect is the rank, which
reads its whole input and its whole result for their CRCs. At 2e0c33d it read neither.

## What is in

Each row turns one change off. `open-2` ran twice. The shards are `open-shards-2` with 30 buckets, and ran once, but twice with everything on.

| | `open-2` | shards |
|---|---|---|
| bare TCP | 37, 39 (1.02) | 114 (0.96) |
| **everything on** | 61, 63 (0.87) | 166, 152 (1.05) |
| inputs are copied into sockets, and not lent | 70, 67 (1.10) | 175 (1.24) |
| any worker takes any task, and not first those whose bytes it has read | 69, 70 (0.99) | 180 (1.22) |
| a worker takes the block that anybody has freed last, and not its own | 66, 67 (0.93) | 159 (1.10) |
| shared arrays have small pages | 65, 65 (0.95) | 150 (1.05) |
| a payload is read as it comes, and not whole by one thread | 58, 59 (0.93) | 163 (1.14) |

- **Lending** [once gained nothing](worker-threads.md#what-gained-nothing), but the agent then still read each leaf for its CRC. Now that CRC follows from the rank's prefixes, and the sender
  reads at most two blocks of 4 KiB. The receiver's check covers the rest.
- **A lent page can change under a late repeat.** Hanging up, as for any other bad CRC, would lose a healthy lane and its stripes. Dropping the frame if its result is held would be wrong
  for a frame that also carries a duty. So the receiver *refuses* it, and needs to know nothing about it. The sender then stops lending the inputs that it has, and checks them. A second refusal
  of one frame hangs up, so this always ends. With one NIC at 0.4% of its rate, 12 steps of 100 MB had 18 garbled repeats, all of steps that were over.
- **Huge pages** also make a shared array of 280 MB quicker to allocate and fill: 90 to 150 ms in place of 310. But 80 arrays of 3.5 MB take 600 to 760 ms in place of 460, once (a busy machine).
  For the copy of an ordinary array they took `unshaped` from 461 ms to 448, and with 100 MB from 175 to 154.
- **Stripes are limited over all of a host's lanes**, to two a worker. On 8 NICs that made no difference here (68 ms both ways), since no lane wanted more. A prototype on a faster machine gained 11%.

## What gained nothing

[The patch](cost-of-a-byte-threads.patch) has the switches for threads and pages. The two halves are two sittings, and the second had 20 buckets.

| | `open-2` | shards |
|---|---|---|
| **as above** | 61, 63 | 166, 152 |
| idle workers poll for 100 µs | 62, 62 | 165 |
| a worker wakes for every task | 61, 72 | 162 |
| twice the window | 60, 62 | 174 |
| frames of 256 KiB, with the same window | 64, 64 | 173 |
| arrays are rounded up to whole huge pages | | 176 |
| **as above** | 57, 60 | 108, 104 |
| workers don't preempt the loop (`SCHED_BATCH`, and a longer slice) | 60, 57 | 116, 122 |
| a worker yields after waking the loop | 61, 58 | 122, 117 |
| each worker keeps to two cores | 60, 57 | 113, 121 |
| each has a core to itself | 58, 56 | 116, 127 |
| two cores, and polling for 200 µs | 56, 57 | 118, 122 |
| real-time priority, with the loop's highest | 55, 53 (1.00) | 122, 115 (1.44) |

**The wrong guess behind the second half.** In `open-2` a host used under 5 of its 9 cores, and yet its threads waited for a core 60% as long as they ran. This virtual machine's kernel is set
to pack waking threads onto few cores. I expected a third from spreading them. Real-time priority cut that wait to 10%, but each byte then cost 15 to 30% more, and the step stayed about as long.
So that wait is not the limit.

`fast` keeps only a fifth of its bytes in flight in the network, so `MOST_WINDOW_GROWTH` binds. Raising it from 2 to 4 and 8 gave 207, 210 and 211 ms (three runs each, a busy machine).
On the quiet one its four agents alone fill 13 of the 18 cores.

## Why a shaper costs so much

With a `tbf` of 399 Gbit/s on each link, `open-2` takes 73 ms in place of 62, and bare TCP 44 in place of 38. So here both lose about a sixth.

A queue is emptied by whichever core gets to it, and veth delivers each packet on that core. So one connection's packets overtake each other. In six steps on a busy machine, a host got 4,765 segments out of order where it had 9,
and began 282 loss recoveries where it had 2, though the shaper dropped nothing. Each such recovery shrinks a congestion window for a while. A real NIC keeps a connection on one receive queue, so this part should belong to the lab.
I didn't part its cost from that of the queue's lock. Three times the window (70 ms), four stripes (78) and no lending (76) didn't help. Polling workers gave 67 in one run.

## Where the time goes now

Shares of the workers' time in the shards, by `perf` on a busy Zen 5:

| the copy out of sockets | the rest of receiving | sending, with the far end's stack | sums | CRCs on arrival, and stores | wake-ups, the queue and the rest |
|---|---|---|---|---|---|
| 18% | 14% | 34% | 10% | 9% | 15% |

And of an agent's one thread in `shards` on 8 hosts, whose frames have 25 kB:

| sending | receiving | sums, CRCs and stores | `memmove` | `malloc` | the rest of the protocol and the agent | other kernel work |
|---|---|---|---|---|---|---|
| 25% | 17% | 7% | 5% | 4% | 32% | 10% |

No function in that 32% has over 1.3%, so **a small frame's fixed cost was not cut**. Fewer frames would do more than any local change.

## Not tried

- Receiving a result straight into its place, which would save most of the 9% for stores. The protocol would have to grant the place before the bytes are checked.
- Sharing a CRC between the carry-less multiplier and the `crc32` instruction. On AMD's processors that could double its speed. It has [since been done](results-in-place.md#each-change-by-itself).
- Smaller `Packet`, `Event` and `Output`, another allocator, and link-time optimisation: together perhaps a tenth of a small frame.

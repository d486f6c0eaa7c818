# Giving the lab and the simulator real machines and networks

**The problem.** The lab and the simulator said 1.05 to 1.16 floors for the main job. On 496 virtual machines it took 1.8 to 3.1 when sharded, and as one
group it collapsed. Separately, one slow cable cost 6 floors inside a bond, and 1.13 as a NIC of its own. Neither tool could show any of that: both
took a machine to be steady, and a NIC to be one path. So every rule of the scheduler had been tuned without them.

**What we built.** Starved hosts, storms at the start, round trips that differ by pair, bonds, slow spines and caps on flows, with
[one set of keys](../../scenarios/README.md#starved-hosts) for both tools. One state machine (`scenario/starvation.rs`) draws the pauses for both, so
the two can be compared step by step.

All figures are for the protocol of 22c44a5d, in floors, from one run each unless a range is given. **The lab's runs shared a machine of 32 cores at a load of
20 to 100.** A healthy control took 1.06 at a load of 20, and 1.33 to 1.41 at 70. So they show each fault, but most can't settle a difference of 0.05.

## Do the faults of the real machines appear?

| on real machines | scenario | simulated | lab | what shows |
|---|---|---|---|---|
| false borders between sites | `storm` | 1.99 | 2.32 | Hosts in the storm and their neighbours ask for borders, and take five of eight back seconds later. Steps after the storm still take 1.6 to 1.9 |
| a row of one host | `one-far-host` | 1.63 | not run | `storm` has such rows too: hosts 21 and 26 get a border on each side |
| three healthy NICs are shunned for a whole run | `lagging-nics` | 1.68 | 1.37 to 1.77, three runs | "NIC rail0 is slow: 14 of 123 Mbit/s", for all three, and no recovery. **The cause is our guess**: see below |
| a starved host sets the pace | `stolen` | 1.54 | 1.57 | Step by step: 1.43, 1.32, 1.22, 1.66, 2.06 simulated, and 1.46, 1.34, 1.25, 1.71, 2.10 real |
| it keeps its duties | `stolen-all` | 2.25 | not run | The most starved host sends 1.23 times its least. **Real ones sent 1.25 to 2.3 times, so only the mild end appears** |
| a container's quota | `throttled` | 2.23 | 2.41 | An earlier script with signals gave 2.2 to 2.5 |

Nothing here shows the agents that were pinned for minutes, or the refusals for lack of memory. The simulator charges no time for deciding, and these clusters are too small.

These six are rows of the gate, and add about two minutes of one core to it. As means over its seeds, with free processors, that protocol takes 1.60 (`one-far-host`), 2.13 (`storm`),
1.72 (`lagging-nics`), 1.55 (`stolen`), 2.30 (`stolen-all`) and 2.24 (`throttled`). [The table](../../scenarios/gate.txt) has today's figures.

### A storm needs lag, and not only pauses

We first expected pauses to make false borders. They don't: with a third of the hosts stopped for 90% of the time, kernel and all, none of 14 runs
changed its view. A border needs *every* round trip of several looks to be long, and one packet that arrives between two pauses disproves it.
So `page_faults` also delays every packet, by 10 ms, and the simulated kernel's least round trip includes such waits. That figure was chosen to
exceed the survey's bar, and not measured on a real machine. A lag of 2 ms makes no border, and neither does a storm that begins after the first round trips.

### The verdict that sticks

We looked for it by the longest time for which any host called a NIC slow, on 16 to 64 hosts.

| fault | longest verdict |
|---|---|
| storms, and stolen time in pauses of up to 400 ms, on whole hosts (24 runs) | 2.1 s, on up to three NICs at once |
| three NICs really at a five-hundredth, down, or losing 30%, for 2 s (10 runs) | 2.5 s |
| only three NICs are stopped, for 30% of the time, or for 90% during 2 s | 1.9 s |
| those three always answer 10 ms late | 1.4 s |
| **they always answer 30 ms late, at their full rate** | **the whole run** |

So we found no verdict that outlives its cause. We found one that mistakes delay for rate, and is renewed for as long as the delay lasts. The real machines carried each rail in a
tunnel on one of their cores, so a stolen core could do that. But the real host logged a rate of 0, and ours log 14 to 27 of 123. The real case may be another.

### A starved host mostly does shed its work

In a set of 8, the least that a host can send is 0.57 of the mean. With one host stolen for 60% of the time it sent 0.57 to 0.69, whatever the pauses' lengths, the lag or the lateness
of ranks. It sent 0.70 with every host starved, and 0.74 with each of its NICs stopped by itself. So most of its loss is idle NICs, and not duties.

## Links that hash

| scenario | simulated | lab | earlier scripts |
|---|---|---|---|
| `bond` | 1.5 to 9.7, eight seeds | 4.4 to 11.1, four runs | 5.5 to 8.6 |
| `bond-fast` | 11.1 | 7.6 | 8.4 |
| `capped-flows` | 5.07 | 5.45 | 5.3 |
| `slow-flows` | 1.08 | 2.60 | 1.2 to 3.8 |
| `slow-flows-pairs` | 1.77 | 2.50 | 1.9 to 3.8 |
| `slow-connection` | 1.60 | 1.60 | |
| `other-job-deep` | 4.32 | 4.32 | 3.9 |
| `sites-lossy` | 4.79 | 3.87 | 3.7 to 4.9 |

Ports decide much, so single runs of the first five say little. That build's stripes lie in the agent, where the simulator doesn't reach. So it gave a fast or distant lane one
connection, where the lab had several.

| choice | taken | not taken, and why |
|---|---|---|
| where the lab hashes | nftables sets a class of an `htb` under the NIC's shaper | In the delay line, which copies every packet. `u32` can't mix two ports |
| several kinds at one NIC | refused: `cables` and `flow_mbit` exclude slow pairs and spines | Nested classes. With flat ones, a slow pair would pass a cap, and so be faster than a healthy one |
| classes for caps | 256 | 1,024 took 17 s to build for 32 NICs |
| stopping a kernel in the lab | the delay line holds packets, and then lets them leave at the NIC's rate | Changing the shaper refills its bucket. Releasing them at once would give back the stolen time |
| the floor | a bond is the sum of its cables; caps, spines and pauses don't count | A floor that counts one connection a lane would excuse the design that we want to judge |

## Where the simulator and the lab differed

| scenario | lab | simulated: before, after | cause |
|---|---|---|---|
| `sites-lossy` | 3.87 | 1.22, 4.79 | Simulated connections had no congestion window. They now follow CUBIC, with slow start after a pause, on paths between sites that lose packets |
| one other flow behind a queue of 100 ms at 1 Gbit/s | 24.3 | 96.6, 36.7 | A real flow has at most its send buffer in flight, 4 MiB, and so fills a third of that queue |
| `throttled` | 2.41 | 2.23 | Probably the time that a continued process waits for a core: `--jitter-us 3000` gives 2.41. Windows change nothing. Not made a default |
| `thin-paths` | 1.23, measured earlier on a quiet machine | 1.10 to 1.13 | **Not found.** Windows change nothing. `--jitter-us 3000` gives 1.23, but a quiet machine has no such jitter |
| `lagging-nics` | 1.37 to 1.77 | 1.68 | Within the scatter of the lab's runs |

Congestion windows are off elsewhere, so that no recorded figure moved. `--tcp-windows` turns them on.

We also ran 26 scenarios of `--rough` in both, before its clusters were made lighter. The lab was slower in 23, by a median of 0.17 floors, and 4 differed by under 0.05.
The largest gap, 21.5 against 1.2 on a bond, was the ports': six other seeds of the simulator gave 2.2 to 21.2. Another, 4.5 against 2.0, was the machine's: its healthy first step took 4.1 floors too.
We did not trace the rest. **This comparison needs repeating on a quiet machine:**

```
python benchmarks/unseen.py 100 140 --rough --lab --sim -n 3
```

The drawn scenarios found one cliff that no written one had. Another job's single flow behind a queue of 100 ms costs 4.3 floors at 100 Mbit/s, and 24 at 1 Gbit/s.

## The floor for late hosts

The floor counts a late host's idle NICs as capacity. The tight floor now has [a bound](../../testing/lab/README.md#two-further-floors) that doesn't. `many-late` takes 1.211 floors, and
1.037 tight ones, so five sixths of its excess can't be had. The floor itself is unchanged, and both are reported.

# The bottlenecks at 1,000 hosts, in the order in which they were hit

The figures that came out are in [docs/scale.md](figures-at-scale.md). Other work shared the machine during all of these runs.

## 1. A short last row

Found by counting messages: the 8 hosts of the last row were the contacts of all 32 columns. A last row of at most a
quarter of the width now joins the row before it, as extra columns. That row's owners send two sums, one for each aligned
block, so the bits are the same. The busiest host's messages in a view change fell from 702 to 318 at 1,000 hosts, and
are 337 at 1,025. Simulated `moving` on 33, 35 and 66 hosts was 1.11, 1.09 and 1.10, and is 1.09, 1.09 and 1.10.
Rows of 128 filled their sets already, so at first nothing was folded above 4,096 hosts. Sets now have 192 bits, and a view
change costs the busiest of 4,097 hosts 677 messages, against 591 at 4,096.

## 2. A storm of re-sends

Start-up took 2.1 s at the first try. But the first run of `thousand-hosts` lost no host and got nowhere, and
made the machine useless for twelve minutes. Its logs had 2.7 million verdicts that a path was dead.

With 30 agents to a core, answers took longer than the 400 ms after which a path is dead. Its letters were then sent
again, over two hops, which made every answer later still. TCP's timeouts came only seven seconds after the first false
verdicts, so they were left alone.

A host now learns from its false alarms (`links/caution.rs`). Each path that answers after it was called dead doubles an
extra wait for all paths, up to 4 s, and every 10 s without one halves it. The first is let off, since it may be a host
that was paused. On 256 hosts squeezed onto 4 cores, dead verdicts fell from 31,817 in 45 s to 3,178 in 70 s.

## 3. Detours that dialled everybody

That run still closed 20,000 lanes, many of them long after start-up, and called 23,000 paths slow. Any good peer could
be a relay, and about half of them have no lane to the destination. A relay must now share a row or a column with it,
until a path has been dead for a second, and the extra wait counts for slow paths too. These two were not measured apart.
At 1,000 hosts, hardly a lane closes now once start-up's have gone. Paths are still called slow, wrongly, some 40 times a
host in a run.

## 4. The lab starved its own ranks

Next, three of 1,000 ranks were dropped for not calling within `patience`, and indeed they hadn't. Linux shared the
processors out by session. Each agent has its own, and all the ranks had one between them. The lab now gives each rank a
session. No live rank was dropped in the runs since. A rank that gets no processor for all of `patience` still is.

The lab also searched `/proc` anew for each host that it killed. In one run only the first of 13 was out by the next
view, which I first took for an eviction. It now searches once, though on a full machine 50 kills still take a second.

## 5. What is left

- **Processor time.** 1,000 hosts at 25 Mbit/s use frames of 8 KiB, and the agents spend 16 s on a GB. A profile at 256
  hosts is flat: half is the kernel's, and no function has 5%.
- **Floods in a view change.** One takes 100 ms in the simulator, and about 3 s on 1,000 real hosts that are short of
  processors. Proposers are passed over, and dead verdicts rise meanwhile. The likely cause is floods on fixed timers.
- **Hosts come back one view at a time.** Six took 13 view changes, because agents and ranks are admitted as they turn up.

## 6. Memory

Two runs were stopped for lack of it, and I blamed the copy of each rank's buffer. A run of `thousand-hosts` with 100 hosts
showed otherwise. A host needs 82 MiB until ranks go missing, and then 15 MiB more with every step: any result might be
wanted by a missing rank, so all are kept, up to `history`. Its default of 2 GiB is meant for a host that has a machine to
itself. With `history` at one result, the same run stayed at 82 MiB.

Dropping the history when memory is short was considered and not built: whether a paused rank can catch up would then depend
on what else runs on its machine.

## 7. Very fast networks

[That has a page of its own](../design/very-fast-networks.md).

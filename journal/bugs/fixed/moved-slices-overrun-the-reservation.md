# Slices that moved to a host took more memory than it had reserved

Status: fixed

[A budget with back-pressure](../../design/memory-is-a-budget.md) has since replaced this fix and its tests.

**How it showed.** In one run of CI, the agent died under its limit on addresses in `test_a_call_of_another_kind_leaves_the_room_of_waiting_frames_alone`
(`tests/api/test_shared_memory.py`). Its rank got `AgentLost`. That breaks P72, so the test is right, and is unchanged. It then passed 75 of 75 runs, three at once on four cores.
In 54 more, three at once on two cores, the agent's `VmData` reached 116 to 659 MiB, and none died. The same on a busy machine killed 9 agents of 63.

The test's job has four hosts, of which one calls first, two later and one last. The first host's equal share of the waiting sums
is 256 MiB. It [reserves twice that](late-rank-overruns-memory.md), and results leave a margin of 128 MiB.

**Causes.** Reading the code had found only the first. A build that counted the pool's blocks by use, and kept every moved slice, showed two more in 15 runs.

1. *Slices moved to the host without bound.* A host that is behind gives slices to the peers that have least left to receive. Leaves that wait for the last host are in no backlog,
   so a host that holds many looks idle. Three quarters of the leaves that it held were of other hosts' slices: it had been given nearly all.
2. *Idle blocks of another size counted as room.* One pool had 503 MiB, of which 97 were in use, and was still growing. Hosts that call later may choose smaller slices, and the step then starts again.
3. *Rounding can use up the factor of two by itself.* Leaves of 307 MiB lay in blocks of 581.
4. *Frames that waited for the host's own ranks counted as room for other steps.* This test has none. With a second group's early frames added, 126 to 199 MiB were left where 512 were reserved. Now 639 to 646 are.

Heaps and stacks were not to blame: `VmSize` grew by no more than `VmData`, and that was within 20 MiB of the pool. Coded forms took at most 25 MiB.

**Fix.** A host gathers only slices for which it has reserved memory (`collective/transfer/reservations.rs`). It reserves for each slice as that moves to it. If it can't, it sheds the slice
at once to its first owner, which keeps its reservation until the step ends. That move has the highest version, so it is the slice's last. Moved slices get at most a quarter of the free memory.
Early frames are counted one by one, and the pool frees its idle blocks before it grows into the margin.

| the test, three at once on two cores of a busy machine | runs | agents died | peak `VmData` of the others, MiB: least, median, 90%, most |
|---|---|---|---|
| ad576f47 | 63 | 9 | 13, 246, 461, 663 |
| with causes 1 to 3 fixed | 63 | 0 | 13, 118, 238, 375 |

| option | verdict |
|---|---|
| hand the slice back | Chosen. It needs no new message, and with ample memory every message is as before. |
| the same, with moved slices free to take all memory, and blocks counted at their exact size | Built first. No agent died, but 23 of 30 runs got `OutOfMemory`. A step that starts again must reserve again, and could then need more, or find less. |
| each giver may move a fixed quota to each taker | Not built. With many buckets a host has one slice of a step, so a quota of one is no bound, and less leaves a slow host no choice of taker. It would cost time where memory is ample. |
| each host reports its room beside its backlog | Not built. Reports are a round trip old, and many givers would spend the same room. |
| reserve for all of the row's slices | It takes up to 32 times as much. Jobs that fit would be refused. |
| add the waiting leaves up early | It gains nothing here: the sum tree leaves two values a slice either way. |
| stop reading from peers when memory is short | The last host's leaves, which free the memory, would wait too. |

**Tests.** `a_full_host_hands_a_slice_back_to_its_first_owner` explores every interleaving, and a mutation shows that it notices a slice that is kept.
`memory/waiting.rs` tests the amounts, and `crates/agent/tests/idle_blocks.rs` the pool, under a limit on addresses.

**Cost.** A slow host keeps the slices that a full peer hands back, so near a memory limit it holds the job up more. A job with several rows reserves more than before,
since any slice's top row may move: with 8 rows of 16 hosts, 21 frames a slice where it was 15, and with 16 rows of 4, 17 where it was 3.

**Not counted.** Only the margin covers frames in flight, sums that wait for a worker, frames that a host passes on for others, and frames that come before their view or group is known.
None of these has been seen to overrun it.

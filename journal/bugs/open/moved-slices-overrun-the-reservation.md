# Slices that move to a host can take more memory than it has reserved

Status: open

**How it showed.** In one run of CI, the agent died under its limit on addresses in `test_a_call_of_another_kind_leaves_the_room_of_waiting_frames_alone`
(`tests/api/test_shared_memory.py`). Its rank got `AgentLost`. That breaks P72, so the test is right, and is unchanged. It then passed 75 of 75 runs, three at once on four cores.

**Measured**, on a release build of 9b73449c. The test's job has four hosts, of which one calls first, two later and one last. The first host's equal share of the waiting sums
is 256 MiB. It [reserves twice that](../fixed/late-rank-overruns-memory.md), and results leave a margin of 128 MiB. With three such jobs at once on two cores, its agent's `VmData` was about 10 MiB
before the other hosts called. At the end of 54 runs it was 116 to 659 MiB, with a median of 297.
Three runs exceeded the reservation. One exceeded the margin too, and had 21 MiB of addresses left. No agent died in them, so this is the likely cause, and not a proven one. A frame's allocation that fails ends the agent.

**Cause**, from reading the code; the moves were not traced. A host that is behind on the way in gives slices to the peers that have least left to receive (`Relief` in `collective/transfer/rule.rs`).
Leaves that have arrived, and wait for the last host, are no longer in that backlog. So a host that holds many looks idle, and is given more. The taker is not asked, and can't fail a step once it has sent its part.
The only bound is all of the row's slices: 1,024 MiB here.

| option, none of them built | verdict |
|---|---|
| raise `ALLOWANCE` again | It is a bound only once it equals the hosts in a row, up to 32. Jobs that fit would be refused. |
| add the waiting leaves up early | It gains nothing here: the sum tree leaves two values a slice either way. |
| stop reading from peers when memory is short | The last host's leaves, which free the memory, would wait too. |
| each host reports its room beside its backlog, and is given no more slices than fit | This looks right. It changes the wire and the scheduler, and the simulator needs a limit on memory to test it. |

# A host that once left was believed dead for ever

Found by an independent check of the launcher.

**How it showed.** One host of each rack rebooted in good order, and came back during a cut. Both racks committed about 150 iterations. In another job a stale host took it from 251 commits back to 28.

**Cause.** A formation did not count the seats that gossip called dead. But a seat can be launched again where the others don't hear of it.

**Fix.** A seat is excused only by the electors of the newest term, or by an eviction since which the job has not gone on. See [electors-and-lineages](../../design/electors-and-lineages.md).

**Test.** In the simulator's `regressions/lineages.rs`, `hosts_that_left_and_boot_on_both_sides_of_a_split_make_no_second_run`, with the mutation `dead-for-ever`. Both reproducers.

**Cost.** A job that has shrunk, and then boots several hosts, needs `driftsum evict` for those that left.

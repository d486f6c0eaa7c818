# A host that is very short of processors may not name a slow path

Status: open, but [much narrower](../../design/naming-a-slow-path.md)

**How it showed.** `test_it_names_a_slow_path` failed in 10 of 10 runs at a low priority on a busy machine, and in 8 of 14 on one core: see [the failed runs](../../checking/failed-runs.md). A path at a tenth of its speed went unnamed, or was said to have recovered. No sum was wrong.

**Cause.** A path is slow only beside the host's others, and waits for a processor add to the round trips of all.

**Fix.** The verdict now also uses TCP's busy time, which leaves out most of those waits. The path is named with the whole lab on one core. Two cases remain:

- Under RDMA the kernel has no such figure.
- A job may be so starved that the slow path carries nearly as much as the others. At `nice 19` and a load of 90 it carried four fifths, and none of the kernel's figures told it apart. A path at a tenth of 10 Gbit/s was missed on the same machine.

**Test.** `without_the_kernel_a_slow_path_is_named_only_if_those_waits_are_short` in `crates/protocol/src/health/paths.rs` shows the first case.

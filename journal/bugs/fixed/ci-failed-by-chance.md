# CI failed on commits that had passed in their own checkout

Status: fixed

**How it showed.** Once a fuzzer found a panic only in CI. Once the wheel did not build, with pages of errors from the linker. And some tests failed on a busy machine.

**Cause.** There were several.

- The disk was full: the log says "No space left on device", far above its end.
- A fuzzer tries other inputs in another folder. Its panic, a step that a lying peer kept open with another size, was real: see [the failed runs](../../checking/failed-runs.md).
- Two status tests wanted an empty log, but agents rightly report a start that takes over 5 s.
- The independent check started a rank, and killed its host before the rank was in that host's namespace.
- PyTorch's own suite left `MASTER_ADDR` set for whichever tests its worker ran next.
- The independent check could take a dead agent's last results for a recovery, or record a crash as its namespace ended.
- Tests made one attempt at an iteration just after a kill, which a view change could still abort.
- QEMU spoilt an emulated host's flags, which crashed its kernel.
- The simulator's sweeps each took every core, all at once, for a load of 150.

**Fix.** `.ci/run` checks for room first, runs every task, and ends with a line that names what failed and the free space. The status tests leave that one notice out,
the check waits for the namespace, each file of tests restores the environment, and the sweeps take turns. [The failed runs](../../checking/failed-runs.md) have the rest. The fuzzers have [run for longer](../../checking/tests-and-chance.md#fuzzing), in two builds, with no further finding.

**Test.** `.ci/run` on a fresh clone.

**Cost.** A run that fails early no longer ends early.

**Attempts to break it.** Read only: an independent check read this page, and not the scripts. Other tests have failed by chance since, as [the failed runs](../../checking/failed-runs.md) record, so this fix covers only the causes above.

# One host's hung mount ends all periodic checkpoints

**Found by** an independent check of the operator's tools.

**How it showed.** 120 intervals after the fault, the newest checkpoint is still that from before it.

**Cause.** A host whose rank writes puts the next save off, and did so without a limit.

**Fix.** A rank tells its agent once the disk has been silent for `checkpoint_every`, and at least 10 s. Its host then puts no save off, and it takes no further copy. A save that falls to it is made again, as in OP10. A limit on the whole write was simpler, but would pile saves up on a disk that is only slow.

**Test.** `tests/reproducers/checkpoints/one_hung_mount_ends_all_checkpoints.py`.

**Cost.** The first checkpoint after the fault is one interval late.

## The test failed once after the fix

Its newest checkpoint had 883 iterations when the job was at 1,209, while compilers were writing 20 GB to the same disk. That gap is about 8 s. The product did as designed: any host's write puts all saves off until it has stood still for 10 s. The test allowed for one such pause, near its start, and there were two ways to get one near its end.

| cause | experiment | result |
|---|---|---|
| A healthy host's `fsync` stalls | A preloaded `fsync` blocks from iteration 875 on, except on tmpfs | The same failure: 876 of 1,208 on 22c44a5d, and 879 of 1,208 on main |
| The hung host's turn comes late. The writer is the count modulo the replicas, so a save every 9 iterations always falls to the same one of three | Iterations of 80 ms, and so a save every 3 | One host wrote all 100 saves, and the test would pass without meeting the mount. But under load, and at the test's own pace, the turn came within 6 saves in 24 of 24 runs |

So the disk is the likely cause, though the failed run left no trace that proves it. The test now keeps its files in memory, varies the length of its iterations, and refuses to pass unless a write has met the mount. Its limits are unchanged. It passes with the blocked `fsync`, and fails with the fix taken out (25 of 1,209).

`strace --inject=fsync:delay_enter` gave up with "has delayed wait data set already", hence the preloaded library.

**Found on the way.** With only the folder in memory, the blocked `fsync` still stopped the saves. Each save also syncs a note in the home, and a copy in `TMPDIR`, on the writer's thread. So by the code, a home that hangs on every host ends the job's checkpoints, with the usual warning of a write that stands still, though the folder is healthy.

# Where ranks are restarted, only an exit code says that one has finished

**The problem.** `close()` told the peers that a rank had left for good, within a second. But cleanup code also closes on the way out of an error, and then the
peers should wait for the replacement. Two programs can be the same until long after the close, when one exits with 0 and the other with 3. At 2e0c33d the
library waited half a second, and read the bytecode of the handlers to foresee the exit. It was wrong [both](../bugs/fixed/failing-long-after-a-close-ends-the-job.md)
[ways](../bugs/fixed/close-that-seems-to-fail-is-heard-late.md), and its tests needed a setting of their own to pass on a busy machine.

| option | close, 2 s, exit 3 | the same outside a handler, or in C | close, then wait for the peers |
|---|---|---|---|
| half a second, and bytecode (2e0c33d) | job lost | job lost | mostly works |
| in a handler the exit decides (a prototype) | right | job lost | stalls in a handler, under any launcher |
| **where ranks are restarted, the exit decides** | right | right | stalls only there |

A late word costs time, and a wrong one the state. Where nothing restarts ranks no word can be wrong, so there a close counts at once.

**What counts as "restarted".** `replacements` is on by default, so the default can't say it: every program under `mpirun` would then hold its peers until its exit. It takes
`driftsum run --restart`, or the setting given by hand. The launcher doesn't set that variable itself, since PyTorch's backend would then wait for replacements that can't join.

**What went wrong on the way.**

- `close()` on a communicator that was waiting for the exit code said goodbye at once. A finalizer that closes, during `sys.exit(1)`, so turned a crash into a finish. Now the first way of leaving stands.
- The first version told the launcher nothing either, and `--restart-job` trained a finished job again if all ranks failed in their last save. Five tests showed it. A close now still tells the *launcher* that the
  work is done, unless Python is handling an exception, or it is only a drop or the interpreter's end. Those say nothing, so a job that fails midway is started again.
- A program that runs jobs in turn on one port failed with "port in use": the first job's agent now lives until its slowest rank's next `init()`, and an agent waits only 5 s for a port. `init()` waits for that agent.

**An exit that shows no code.** `exec`, and the `_exit` of a forked `multiprocessing` worker, run no exit handler. Python announces both, so the rank tells its agent to take silence for a finish. Any
other silence after a close is a crash, unless `driftsum run` has seen an exit with 0.

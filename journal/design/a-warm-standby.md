# Can a killed rank's replacement have its imports done already?

**This is a trial, and is not in the product.** [The patch](a-warm-standby.patch) works, and has no tests.

**The problem.** With `max_missing` at 0, all wait for a killed rank's replacement. One second of that is the launcher's pause, and most of the rest is Python's imports.

**The trial.** Once a rank of a transactional job has run for 10 s, its launcher starts its next process, with the command and environment that a restart would give it. A `sitecustomize` on `PYTHONPATH` runs the script's leading imports, and
waits for a byte on standard input. After a failure the launcher sends that byte with no pause, and Python runs the script as usual.

Two ranks train a tiny model under `Replica` with AdamW, in iterations of 0.2 s, and one kills itself in iteration 100. Old and new ran side by side, on 32 cores at a load of 59 to 69. All six runs ended with the same weights.

| | the survivor's longest time between two bodies, in s |
|---|---|
| no standby | 6.27, 7.06, 7.12 |
| standby | 2.08, 3.13, 3.53 |

I did not trace what is left. By my reading it is mostly imports that PyTorch makes only as the script runs, such as `torch._dynamo` for the optimizer.

## Choices

None of the losing options was built.

| option | why it lost |
|---|---|
| Import all that the last process had imported | It would gain more. But scripts set variables such as `OMP_NUM_THREADS` or `HF_HOME` before an import, and a replacement would then differ from its peers in silence. So the standby stops at the first statement that is no import. |
| Import any package | Some take a GPU as they are imported, which the live rank needs. So the standby stops at any but the standard library and six packages. Those six have not been checked on a GPU. |
| Run the script up to `init` | Its first lines may truncate a log, or load a checkpoint that is stale by the time that it is needed. |
| Start it by `python -c` | The command line is part of what names a job's checkpoints, and `__main__` would differ. |
| One standby for each host | Imports may read the rank from the environment, and a host's ranks often die together. |

## What is left

- **About 25 test harnesses find ranks by searching `/proc`,** for `DRIFTSUM_RANK` or the command line. In any job that lasts over 10 s they would kill or pause a standby in place of its rank. They must learn to tell the two apart first, and that is why this has not landed.
- If a wrapper named `python` drops `PYTHONPATH`, the standby runs the script beside its rank. The launcher should first prove that its hook is imported.
- Each standby holds its imports' memory, which the launcher doesn't check against what is free. A killed launcher leaves the hook's folder behind.
- It serves only `python SCRIPT.py`, and not a shell script, `-m`, a spare host, a restart of the whole job, or a replica with another library inside.
- The manual says that a rank is restarted after a second.

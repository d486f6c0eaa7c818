# Six mistakes in a `Replica` script ended with wrong weights and exit code 0

Status: fixed

**How it showed.** They were a step in the body, pipeline stages as the outermost dimension, another learning rate in one replica, a parameter that was unfrozen
later or lay outside the model, and DDP with `replica_size=2`.

**Cause.** Nothing checked the script, or compared the replicas.

**Fix.** In 7aff0b9: an unfrozen parameter is averaged like any other. Another rate raises `Diverged`, and the rest `ConfigError`, before the first update.

**Test.** `tests/test_replica_refusals.py`, and the case *thawed* of `tests/test_one_process.py`.

**Cost.** The comparisons: see [that page](../../design/replica-is-never-silently-wrong.md).

**Attempts to break it.** An independent check changed one replica's rate for one iteration, and its gradients after the average: both raised `Diverged`. Replacing a layer
between loops gave a bare `KeyError`, which [is fixed](a-replaced-layer-gives-a-key-error.md). [A change in a later body](abort-leaves-a-rare-change.md) was wrong after an abort, which is fixed. [A second optimizer outside `state`](two-mistakes-go-unseen.md) still passes.

# Six mistakes in a `Replica` script ended with wrong weights and exit code 0

Status: fixed

**How it showed.** They were a step in the body, pipeline stages as the outermost dimension, another learning rate in one replica, a parameter that was unfrozen
later or lay outside the model, and DDP with `replica_size=2`.

**Cause.** Nothing checked the script, or compared the replicas.

**Fix.** In 7aff0b9: an unfrozen parameter is averaged like any other. Another rate raises `Diverged`, and the rest `ConfigError`, before the first update.

**Test.** `tests/test_replica_refusals.py`, and the case *thawed* of `tests/test_one_process.py`.

**Cost.** The comparisons: see [that page](replica-is-never-silently-wrong.md).

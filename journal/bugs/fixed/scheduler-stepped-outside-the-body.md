# A `scheduler.step()` that was left between loops or in `on_commit` spoilt the schedule in silence

Status: fixed

**How it showed.** An independent check ported a script with one loop for each epoch, and kept the `scheduler.step()` after it. `Replica` stepped that scheduler
in every iteration as well, and nothing said so.

**Cause.** [The check](lines-left-in-the-body.md) looked only at bodies.

**Fix.** One step in `on_commit`, or between two loops, raises `ConfigError`. A script may still load or restart a schedule there.

**Test.** `test_a_scheduler_that_the_script_steps_too_is_refused` in `tests/test_replica_rare_lines.py`.

**Cost.** None known.

**Attempts to break it.** Read only. An independent check looked for a right script that is now refused: with `ReduceLROnPlateau`, an `update` of its own, a checkpoint that is loaded between loops, or a loop that a replacement skips. It found none.
A later check ran such scripts. With `ReduceLROnPlateau`, or an `update` of its own, a step between loops and a replacement gave an undisturbed run's weights. `SequentialLR`, `CyclicLR` and `CosineAnnealingWarmRestarts` ran, and were refused when stepped twice.
`ChainedScheduler` crashed, which [is fixed](a-chained-scheduler-crashes-the-loop.md).

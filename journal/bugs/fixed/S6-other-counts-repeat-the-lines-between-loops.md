# A resume on more replicas ran the lines between loops again

**Found by** an independent check of the checkpoints.

**How it showed.** With `run(epoch * len(loader))`, the learning rate went from 0.04 to 0.0025 in silence.

**Cause.** The first unknown loop was taken for the open one.

**Fix.** That now needs the script to have passed every loop that had ended. Otherwise it gets `ConfigError` with the remedy, and the checkpoint stays. To match loops by their order was rejected: the second of the shorter epochs is not where the job was.

**Test.** `test_a_loop_that_had_ended_may_not_get_another_count` in `tests/checkpoint/test_resumed_places.py`, and the reproducer.

**Cost.** Such a script must keep its old counts to resume on another number of replicas.

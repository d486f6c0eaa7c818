# Under an adapter, after a `break` or `stop()`, or beside an earlier `Replica`'s model, a fault that fails a call between loops loses the state

Partly fixed. At first: so it was for every `Replica`.

**Found by** an independent check of the operator's tools. 0.1.0 has it too.

**How it showed.** One kill before a gather or a broadcast. Every survivor raised `Incomplete` and exited, and none saved. P8, P60.

**Cause.** Only code inside a loop could hand the state on.

**Fix.** If a fault's error ends the script in every replica that is whole, its ranks are [spent](../../design/tied-replicas.md). They give the state in which the last loop ended, with that loop open, so nothing that the script has done since is in it ([Z3](../fixed/Z3-an-export-becomes-the-checkpoint.md)). With no heir, as under `--restart-job`, they save it.

**What failed.** At first each such rank waited for an heir. After a broadcast among some ranks, the others waited for it in a barrier, for ever. A rank whose mate had died could also have saved its shard from before those lines, beside others' from after them. So a rank stays only if all that are left meet it in a barrier. The last holder always does.

**Cost.** A rank that fails so while others go on exits 10 s later. If all fail, the lines after the loop run again.

**Test.** In `tests/reproducers/known/`: `kill_before_a_gather_between_loops_loses_the_state.py` and `fault_between_loops_repeats_a_change_of_the_weights.py`.

**What is left.**

- An adapter's place and the models of earlier `Replica`s are not kept at a loop's end, as for [PL3](PL3-a-schedulers-signal-in-the-final-save.md). To give their live state could give what the script has changed. So a later `Replica` has the fix only if no earlier one has tensors of its own left. `fault_after_a_second_replicas_loop_loses_the_state.py` is expected to fail.
- By reading, a sharded job still loses its state if its last replica's ranks fail over 10 s apart, if only some of them fail, or if the agents of all its hosts die.
- By reading, if every replica of a sharded job has had a fault, and only some ranks have reached the next loop, their files may not fit the others'. A resume from that checkpoint is refused, since its ranks are in different loops.
- With Gloo inside, the state outlasts a reboot only in a folder. So it does if the call lacks only replicas that were out already, since an heir would fail in it too.
- If a `break` ended the last training loop, nothing is handed on or saved, since an heir would [lack the flags that it set](../fixed/RL1-a-breaks-flag-is-forgotten.md). The job goes back to its last checkpoint, and loses its state if it has none.
- The fix costs [RL2](RL2-a-checkpoint-of-a-loops-end-may-not-resume.md).

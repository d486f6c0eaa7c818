# An abort doesn't undo a change to `optimizer.state`

Status: open

**Found by** an independent check of generated scripts.

**How it shows.** A body damps the optimizer's momentum. That is neither refused nor undone by an abort.

**Cause,** from reading: `_state/undo.py:28`. A refusal passes the reproducer too.

**Test.** `tests/reproducers/scripts/abort_keeps_a_change_to_the_optimizers_state.py`, expected to fail.

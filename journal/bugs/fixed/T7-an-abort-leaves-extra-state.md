# An abort did not undo a module's extra state

**Found by** an independent check of `Replica`.

**How it showed.** A temperature that forward anneals, saved by `get_extra_state`, was annealed twice for an aborted body.

**Cause.** `Undo` kept the model's buffers, though a heal carries its whole `state_dict`.

**Fix.** It also keeps each module's extra state.

**Test.** `test_an_abort_undoes_a_modules_extra_state` in `tests/checkpoint/test_whole_states.py`, and the reproducer.

**Cost.** One `get_extra_state` and a copy in each attempt, for modules that have it.

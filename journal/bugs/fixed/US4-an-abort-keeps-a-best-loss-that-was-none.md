# An abort kept a best loss that had been None

**Found by** an independent check of ordinary scripts. d2df974d has it too.

**How it showed.** `best` and `best_name` were both set at the first validation's end. After a kill there, the repeated validation was compared with its own first try, and the weights changed.

**Cause.** [AG1](AG1-an-undo-unsets-half-of-a-lazy-state.md)'s fix left all attributes that had been None as they were, if any had become something other than a number or a list.

**Fix.** If one has become a number or a list, its public neighbours go back with it: strings, flags, tensors, arrays, modules, paths and containers of those.
If a neighbour is any other object, such as an open file or a hook's handle, none goes back, since the script would open or add that twice. That counts with [K9](../open/K9-a-callbacks-plain-state-starts-again-in.md).

**Cost.** None.

**Test.** `tests/reproducers/scripts/lightning_undo_keeps_a_best_loss_that_was_none.py`.

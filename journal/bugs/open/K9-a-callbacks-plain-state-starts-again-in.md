# A callback's flags, dictionaries and objects start again in a replacement

Status: open. Numbers and lists are fixed.

**Found by** an independent check of what the project admitted.

**How it shows.** A callback counts batches in a dictionary, to warm a loss's weight up. In a replacement it counts from 0, and the weights change in silence. P200.

**Cause.** No checkpoint holds that state, and the framework's own resume loses it too.

**What is fixed.** A replacement gets the single numbers and the lists of data in the attributes of the script's callbacks and Lightning modules: see `numbers.py`. An automatic checkpoint has those on which all ranks agree.

**What is left.**

- Flags, strings, dictionaries, other objects and globals, a list over 16 MiB on all ranks together, one that gets several tensors or containers at once, a sliding window of over 1,024 items, and all attributes of a class that derives from a framework's own callback.
- A setting outside the state that a hook makes once ([AD1](AD1-replacement-gets-a-callbacks-stage-without-its-effect.md)). A replacement gets the number which says that this is done, but not the setting.

**Why.** Nothing shows whether a variable steers training, or only belongs to the process. To refuse all would break programs that follow the guide. [The design](../../design/a-callbacks-plain-state.md) lists what was tried.
To carry flags or dictionaries too would break the scripts that mark in those what their process has done, which are right today. AD1's page shows that no rule on the values suits both.

**Test.** `tests/reproducers/known/callbacks_dictionary_starts_again.py`, expected to fail. `callbacks_state_starts_again.py` and `callbacks_list_starts_again.py` pass.

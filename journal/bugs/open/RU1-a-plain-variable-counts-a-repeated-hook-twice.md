# A plain variable counts a repeated hook twice

Status: open

**Found by** the author of [repeated steps](../../design/replays-and-hooks.md), which cause it.

**How it shows.** A fault cuts `on_commit` or a line of Accelerate's loop short, and all ranks make that step again. A variable outside `state` that a survivor changes there is changed twice.

**Cause.** Going back restores only what is on the list of state.

**Why the repeat stays.** Without it, one kill loses a file or the whole job (T22, K5), whatever the script does. A counter in `state` is right.

**Test.** `test_a_plain_variable_counts_a_repeated_hook_once` in `tests/replica/test_going_back.py`, expected to fail.

# A plain variable counts twice in a hook that a fault has cut short

Status: open

**Found by** the author of [repeated steps](../../design/replays-and-hooks.md), which cause it.

**How it shows.** A fault meets `on_commit` or a line of Accelerate's loop, and all ranks make that step again. A variable outside `state` that a survivor changes there is changed twice.

**Cause.** Going back restores only what is on the list of state.

**Fix so far.** A survivor that has ended its `on_commit` doesn't run it again. The replacement runs it alone, with the recorded results of its calls, and all then take the state that it had left. Its replica's other ranks join it only if the hook makes calls within the replica.

**What is left.** Without shards: a hook whose call the loss has met, a hook with calls that aren't recorded if rank 0 is lost, and the frameworks' hooks. With shards: the other ranks of the replica that has lost one, and all ranks if a reduction has lacked it.

**Why the repeat stays there.** The lines after the call need a result that only a new process can help to compute, and Python can't enter a function in its middle. To restart the survivor would set the variable to 0.
To wait inside the call, the survivor would have to run the body again from there, which a `for` loop rules out. Without the repeat, one kill loses a file or the whole job (T22, K5), whatever the script does. A counter in `state` is right.

**Tests.** In `tests/replica/test_going_back.py`: `test_a_plain_variable_counts_a_repeated_hook_once` and `test_only_a_rank_that_has_missed_a_hook_runs_it_again`. `test_a_plain_variable_counts_a_hook_once_that_was_cut_short` is expected to fail.

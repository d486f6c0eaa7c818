# A replacement may write another state to a file that the script opens itself, or that is missing

Status: open

**Found by** an independent check of `Replica`.

**How it showed.** Rank 0 saves after each loop. Its replacement wrote the job's present weights into all those files. So did a script that had called `load_checkpoint`.

**Cause.** A replayed loop returned with whatever state the heal had brought.

**Fix so far.** It returns with its final state (`_replica/finals.py`). And a replayed `torch.save` or safetensors replaces a file only if a fault may have cut that save short, and the state is that of the time (`_replica/old_files.py`).
A shard has that state until it has left out a call. If such a save is the last before `wait_for_all`, and can't be made, the rank fails at its end with the remedy, and the job keeps its state. See [the design](../../design/replays-and-hooks.md).

**Cost.** A copy of the state at each loop's end, where ranks may be replaced.

**What is left.** Another state may still reach a file that doesn't exist, that the script opens itself, that another library writes, or that is saved before the first `Replica` is made. A replayed removal is held back only as GS10 says.

**Why no refusal ends it.** A replacement that refuses can never join, and a resumed job can never start, so that trades a file for the job's state. A healthy run can't know which lines write the state, and would have to refuse every `state_dict()` between loops, mid-run once the bound is reached.
`open` can't be held back, since it empties the file before anything shows what is to be written, and data takes that way too (GS1). Saves in `on_commit`, in `record` or by `save_checkpoint` are never replayed with another state.

**Test.** `tests/replica/test_replays.py`, where the remainder is expected to fail.

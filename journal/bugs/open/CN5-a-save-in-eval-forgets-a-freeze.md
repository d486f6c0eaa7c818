# A checkpoint may misjudge a freeze if the job ends before it trains again

Status: open

**Found by** a review of the fix to [CN5](../fixed/CN5-a-save-forgets-a-lasting-freeze.md).

**How it shows.** A script freezes or thaws a layer and saves. Before it goes back to training, it is killed or ends, or it copies the folder. That checkpoint takes a freeze beside `eval()` for a passing one, and any other change for a lasting one. To be safe, save before a passing freeze, and make a lasting one while the model is in `train()`.

**Why no fix is possible.** Take two scripts whose `on_commit` calls `eval()`, freezes a layer and saves. In the next line one thaws the layer, and the other doesn't. Kill both before that line. They have made the same calls and written the same bytes, and their resumed runs make the same calls too, but need different flags.

**What we weighed.** The flags as they are at the save would bring [Y2](../fixed/Y2-a-save-in-an-evaluation-freezes-the-model.md) back for every such kill, and those of the last update would lose every lasting change. To refuse the save or its load, or to fall back on the checkpoint before, loses saved work. To run `on_commit` again after the load fails wherever that reads a variable of the body's.

**Test.** `tests/reproducers/replicas/kill_after_a_save_forgets_a_freeze.py`, expected to fail.

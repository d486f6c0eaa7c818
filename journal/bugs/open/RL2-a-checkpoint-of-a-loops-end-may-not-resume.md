# After a fault that follows a loop, a script that reads that loop's variables fails at each restart

Status: open. It is a cost of [OT6](OT6-a-fault-between-loops-may-lose-the-state.md)'s fix. No release had it.

**Found by** an independent check of the fixes to `Replica`.

**How it shows.** A script prints its last loss after its `for` loop. One kill then fails a gather, under `--restart-job` with a folder. Each restart raises `NameError`. P8.

**Cause.** The survivor saves the state in which the loop ended, so the resumed script runs no body. Before that fix the job went back to a checkpoint of the loop's middle, or lost its state if it had none.

**Why it is open.** No fix has been tried. One needs the state from before the last iteration, which no rank keeps. To undo OT6's fix would lose state, which is worse than this error.

**What to do.** Give such variables a value before the loop, or keep them in `state`. The checkpoint is sound.

**Test.** `tests/reproducers/known/fault_after_the_loop_saves_a_checkpoint_that_cannot_resume.py`, expected to fail.

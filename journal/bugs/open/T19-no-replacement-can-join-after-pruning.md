# No replacement can join after pruning

Status: open

**Found by** an independent check of `Replica`.

**How it shows.** The script prunes a layer between two loops, which adds a buffer. A rank is killed in the second. Its replacement replays the script, and so prunes too. The job must end with an undisturbed run's weights. In the control the kill comes in the first loop.

**Cause,** from reading: `healing.py:59-62` loads the job's state strictly while the process is still in an earlier loop. Also any new buffer or module there. Fix: a process that is behind loads only what fits.

**Test.** `tests/reproducers/pytorch/pruned_model_takes_no_replacement.py`, expected to fail.

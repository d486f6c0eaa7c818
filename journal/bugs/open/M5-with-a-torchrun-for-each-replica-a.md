# With a torchrun for each replica, a replacement may lack state

Status: open

**Found by** an independent check of the launchers.

**How it shows.** With one torchrun for each replica, `Replica` makes none of its checks for replacements. The script copies its model as a loop ends, as a reference, and a replacement can't. That must be refused, or a kill must leave an undisturbed run's weights. With --control, DRIFTSUM_REPLACEMENTS is set to `on`, which is its default.

**Cause,** from reading: `driftsum/src/options.rs:420-421`: `replacements` defaults to on, but `is_restarted` only under `driftsum run`. See `_replica/layout.py:87` and `_job.py:145`. Setting `DRIFTSUM_REPLACEMENTS=on` brings the refusal back, but the recipe doesn't ask for it.

**Test.** `tests/reproducers/launchers/torchrun_replacement_lacks_the_models_copy.py`, expected to fail.

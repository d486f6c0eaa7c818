# With TorchTitan, an earlier run's last checkpoint was taken for this run's

Status: fixed

**How it showed.** An independent check resumed a finished job from an earlier step, and killed the first replica as it began the last save. The second said "Training completed", and the last step's folder still held the earlier run's weights.

**Cause.** The replicas that wait for the last checkpoint looked only for a `.metadata` in its folder.

**Fix.** They note which one is there before any can write, and wait for another.

**Test.** `test_an_earlier_runs_last_checkpoint_is_not_taken_for_this_ones` in `tests/frameworks/titan_replicas.py`, which `./x frameworks` runs.

**Cost.** None known.

**Attempts to break it.** Read only, by an independent check, which found nothing.

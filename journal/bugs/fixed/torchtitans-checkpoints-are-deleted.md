# TorchTitan with replicas deleted each checkpoint that it had written, and reported success

Status: fixed

**How it showed.** In the first run of [the fix for torn checkpoints](a-save-spoils-the-last-checkpoint.md) with TorchTitan itself, every save that wasn't asynchronous left an empty folder.
That fix brought the bug, so no earlier version has it.

**Cause.** TorchTitan's `dcp_save` says that it returns `None` then, but returns PyTorch's metadata. We took that for a future, and the error went to a future that nobody reads.

**Fix.** Only a `Future` is taken for one.

**Test.** `test_a_frameworks_save_may_return_whatever_pytorchs_does` in `tests/checkpoint/test_checkpoints.py`, and `test_another_replica_writes_the_last_checkpoint_if_the_first_dies` in `./x frameworks`.

**Cost.** None known.

**Attempts to break it.** An independent check read each way in which TorchTitan 0.4 saves, and ran the tests with TorchTitan, whose last save is not asynchronous. No folder was empty. It found that [an earlier run's last checkpoint passed for this run's](torchtitan-trusts-an-earlier-runs-last-checkpoint.md).

# A save by all didn't wait for a very late first replica, so a load after it gave the old checkpoint

Status: fixed

**How it showed.** An independent check had all of three replicas save, with the first 14 s late and a `timeout` of 20 s, as after an evaluation. The third returned with a warning before anything was written.
Its `load_checkpoint` then gave it iteration 1, while the others got iteration 2. And both of those got true from the save, so a script that renames the folder where it got true failed with `OSError`. Both scripts work on 64d2354.

**Cause.** The attempt to fix [a partial save beside an unseen wait](../fixed/a-partial-save-beside-an-unseen-wait.md) took a rank that was absent for half of `timeout` for one that would never call.

**Fix.** That attempt was undone. The old bug is a clear error in a script that leaves the call out on some ranks, and this one was a wrong state in a right script.

**Test.** `test_a_save_by_all_waits_for_a_first_replica_that_is_very_late` in `tests/checkpoint/test_partial_saves.py`.

**Cost.** The old bug is open again.

**Attempts to break it.** None. The fix only puts the earlier code back.

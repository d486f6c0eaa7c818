# With TorchTitan, a replica that woke after a later checkpoint was whole failed in its own save

Status: fixed

**How it showed.** An independent check paused the first replica in its save of step 1. Once the second had saved steps 2 and 3, the folder of step 1 was gone. On waking, the first failed with `CheckpointException`.

**Cause.** It was left of [the bug with two writers](torchtitan-deletes-another-replicas-checkpoint.md). An unfinished checkpoint that is older than a whole one looks abandoned, and is deleted. The later one is not harmed.

**Fix.** The folder is still deleted, since a killed writer leaves the same traces and `keep_latest_k` must hold. But the saves in it are cancelled first, by taking their tickets, so none can publish what is left of it.
A writer whose save fails warns and goes on, if its ticket is gone and a later checkpoint is whole. Each of its ranks reads that from the disk, so they need no call. Any other failure is raised as before.

**Test.** `test_a_frameworks_save_fails_unless_a_later_one_has_deleted_its_folder` in `tests/checkpoint/test_checkpoints.py`, and `test_a_writer_that_wakes_after_its_folder_was_purged_goes_on` in `tests/frameworks/titan_replicas.py`, which `./x frameworks` runs.
That has replaced a test which asked for the folder to be kept.

**Cost.** Each folder is listed once more before it is deleted. If an outdated save fails for another reason, only the replica's first rank is sure to raise.

**Attempts to break it.** An independent check read the fix beside TorchTitan's purge, and found no way to lose the newest checkpoint. The test in `tests/checkpoint/test_checkpoints.py` fails if the writer's error is always raised.
It added `test_a_frameworks_save_begins_again_if_its_new_folder_is_deleted`, which fails without the second try at making the ticket.

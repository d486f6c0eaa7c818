# With TorchTitan, a replica that woke from a pause deleted the checkpoint that another was writing

Status: fixed

**How it showed.** An independent check paused the first replica as it began to save step 1. It woke while the second was writing step 2, and deleted that folder. The second replica then failed with `CheckpointException`.

**Cause.** Under `keep_latest_k`, which is on by default, TorchTitan deletes every unfinished checkpoint before it saves. It knows of only one writer.

**Fix.** It is shown no unfinished checkpoint that is later than the newest whole one up to its own step.

**Test.** `test_a_writer_that_wakes_late_does_not_delete_the_checkpoint_that_is_being_written` in `tests/frameworks/titan_replicas.py`, which `./x frameworks` runs.

**Cost.** What a killed writer has left stays on the disk for one save longer. A writer that is so late that a later checkpoint is whole may [still have its folder deleted](torchtitan-purges-a-very-late-writers-folder.md), and fail.

**Attempts to break it.** Read only. An independent check saw that a first form counted an earlier run's later checkpoints as the newest. Hence "up to its own step", which has no test of its own.

# After a writer's disk error, nobody wrote TorchTitan's checkpoint

- **Found by** an independent check of the connectors.
- **Seen.** With EIO on the first replica, none of three checkpoints existed.
- **Cause.** `Turns.take` went on only from a lost writer, and a failed one was still a member.
- **Fix.** The turn passes on after a failure too. The error is logged and ends no process, since a full disk would then end one replica after the other.
- **Test.** Its reproducer and `test_lone_saves.py`.
- **Cost, and what is left.** If no replica can write, the job trains on with errors in its log. The last checkpoint still waits `last_save_seconds` for a failed writer.

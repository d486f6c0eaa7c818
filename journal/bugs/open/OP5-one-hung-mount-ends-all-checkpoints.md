# One host's hung mount ends all periodic checkpoints

Status: open

**Found by** an independent check of the operator's tools.

**How it shows.** 120 intervals after the fault, the newest checkpoint is still that from before it.

**Cause.** A host whose rank writes puts the next save off, and did so without a limit.

**Test.** `tests/reproducers/checkpoints/one_hung_mount_ends_all_checkpoints.py`, expected to fail.

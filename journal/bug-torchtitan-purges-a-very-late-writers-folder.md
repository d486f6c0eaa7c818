# With TorchTitan, a replica that wakes after a later checkpoint is whole may fail in its own save

Status: open

**How it showed.** An independent check paused the first replica in its save of step 1. Once the second had saved steps 2 and 3, the folder of step 1 was gone. That the first fails on waking is known only from reading.

**Cause.** It is what is left of [the bug with two writers](bug-torchtitan-deletes-another-replicas-checkpoint.md). An unfinished checkpoint that is older than a whole one looks abandoned, and is deleted. The later one is not harmed.

**Fix.** None was built. The writer could ignore its failure if a later checkpoint is whole, but all ranks of its replica would have to agree on that. Use `--restart`, or set `keep_latest_k` to 0.

**Test.** `test_the_purge_spares_a_paused_writers_folder_though_a_later_one_is_whole` in `tests/frameworks/titan_replicas.py`, which `./x frameworks` runs, is expected to fail. It calls the purge directly, and so shows the deletion, but not the writer's failure.

**Cost.** None known.

# Going back to a checkpoint kept a buffer's later value

Status: fixed

**How it showed.** A buffer with `persistent=False` was still as it had been built when a checkpoint was saved, and training changed it afterwards. `load_checkpoint` between two loops then left the later value, with no error.
A new job that resumes was right, since it builds the buffer again.

**Cause.** A checkpoint holds only those of such buffers that have changed. To save them all would tie it to its `replica_size` whenever they differ between shards.

**Fix.** Each rank copies those buffers when training begins: once it has the first replica's, or else before its first load. A load puts back those that the checkpoint lacks, with their modules' plain attributes, and removes those that
were registered later. The copies are part of the state that a heal carries, so a replacement has the job's, and not what it has built itself.

**Test.** `test_going_back_restores_an_unsaved_buffer_that_first_changed_later` and `test_going_back_gives_every_rank_the_unsaved_buffers_that_the_job_began_with` in `tests/checkpoint/test_checkpoints.py`.

**Cost.** A copy of the unsaved buffers in each rank's host memory, and in each heal. Checkpoints are as they were.

**Attempts to break it.** Read only, by an independent check. It has two doubts, and ran neither. The copies are taken when training begins, but a save compares with the values from when the `Replica` was made. So a buffer that the script changes between those two, and that has its
first value again at a save, would go back to the changed one. And what a script does to an unsaved buffer between a loop and a load is undone too, so it must do that after loading.
Both were run later. The first was real, and [is fixed](a-save-leaves-out-a-reset-buffer.md), as is [a save before the first loop](a-rollback-to-the-start-keeps-a-buffer.md). The second is no bug: a load gives the checkpoint's state, as it does
for a persistent buffer (`test_a_load_undoes_the_scripts_own_change_to_an_unsaved_buffer`).
A later check went back, with two replicas, after bodies that changed the buffer in place, replaced it or lengthened it. Those were right. A load under a second `Replica` [is not](a-later-replica-goes-back-without-a-buffer.md).

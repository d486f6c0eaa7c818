# A pre-empted host counted on one that could not save

**Found by** an independent check of whole jobs.

**How it showed.** The folder is read-only on one of two hosts. The healthy one gets SIGTERM first, and leaves without saving. The folder then has 176 of 196 commits. P190.

**Cause.** An heir was asked only whether it waits and has the state.

**Fix.** A rank whose last write has failed, or hangs, says so with its answer. The leaver then saves, unless another heir says yes within 2 s. If its own save fails too, it counts on that rank after all. No answer at all would have made a full disk refuse every drain, and pause the job until the scheduler kills.

**Cost.** A new word in the message `Heir`, and 2 s and a save in such a pause. A host that has yet to try a write can't know that it would fail.

**Test.** `tests/reproducers/checkpoints/pre_emption_counts_on_a_host_that_cannot_save.py`.

**Second fix.** That reproducer failed once on a busy machine, with 480 of 500 commits saved. After a failed save, both hosts try again. If the healthy one was first, the other found that the file existed, reported success, and so passed for able to write.
Its agent now doubts it until it has succeeded as a shard's only writer. Until then a leaver that has no other heir saves.

**Test.** `checkpoints/pre_emption_counts_on_a_host_that_found_a_file.py` makes that host the slower one, and showed the loss at its first run.

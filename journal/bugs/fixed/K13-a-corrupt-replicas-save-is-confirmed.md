# `save_checkpoint` confirmed the state of a replica that was later outvoted

**Found by** the project's own review, and shown by an independent check of the known issues.

**How it showed.** A bit flipped in the first of three replicas, which then saved. A resume gave all replicas its weights.

**Cause.** The first replica wrote, and nothing compared it with the others.

**Fix.** A save makes no collective, so the replicas that wait leave their digests in the writer's subfolder. The writer publishes once one agrees on each shard, and withdraws if a majority doesn't. The next replica then writes.

**Test.** The reproducer, and tests/checkpoint/test_outvoted_saves.py.

**Cost.** With three or more replicas, up to five each take one digest for each save. A quick save waits up to 2 s for them, unless the last one got none. A save that fewer than three replicas call in time, or that is made in a body, is still not compared.

**Second fix.** Two replicas are now compared after each automatic save too, at the cost of one digest each. If they differ, the file is set aside, and the job resumes from the one before (`tests/launcher/test_notice_saves.py`).

**Third fix.** Two replicas that call `save_checkpoint` vote too. If they differ, nothing says which is sound, and to refuse both would lose the last copy. So the folder keeps its checkpoint, each writes its state to a subfolder, and both raise `Diverged`. To return false would let a script delete its older checkpoints. A script that loads the best weights on one replica for a last save still works: a vote says whether the parameters' versions have changed since the update, and only like votes dispute. It costs two replicas a digest each, and the wait for it. The tests are `copies/corrupt_one_of_two_replicas_saves.py` and `test_two_replicas_that_differ_keep_both_states_and_the_checkpoint`.

**Fourth fix.** At a pre-emption both replicas leave their digests beside the file, but only a majority counted. A resume now sets a file aside if another holder disputes it and there is no majority, and goes on from the checkpoint before. That costs the work since then. If there is none before, the job fails, and says how to use the file even so. The test is `copies/corrupt_one_of_two_replicas_is_pre_empted.py`.

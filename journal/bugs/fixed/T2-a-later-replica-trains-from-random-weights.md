# The job trained from random weights, and not the pretrained ones

**Found by** an independent check of `Replica`.

**How it showed.** Rank 0 was killed or slow as it read them, for a second `Replica` or after wrapping in DDP.

**Cause.** Both counted as having spread the weights already.

**Fix.** Only tensors of an earlier `Replica` count so. For all others the job waits for the first replica, whose heal leaves them alone. That alone would lose a trained model: a replacement's `deepcopy` of an earlier model that no heal has filled is untrained, and would be spread. So while the job waits for it, such a model's parameters are set to NaN, and a new model with a NaN takes the donor's weights.

Three cases remain, which need a replayed line to see what it first saw. The first replica alone may load weights into an earlier `Replica`'s own tensors. The script may read `joined_late`, in which case the job warns and takes the donor's, since to fail would lose the earlier training. Or it may change an earlier model in place and then copy it, which that replacement does twice. [A later fix](Y11-a-replacement-computes-with-nan.md) ends that for exact copies.

**Test.** `test_the_first_replica_may_be_killed_before_a_later_replicas_start` in `tests/replica/test_initial_weights.py`, and the reproducer.

**Cost.** A later `Replica` with new parameters can't start while the first replica is out. If that is gone for good, the job ends with `Timeout` (Y10). If it is killed after DDP's broadcast, in a script that reads `joined_late`, the job ends with `StateLost` before any training (Y6). Both stay open. The survivors see just what they see in this bug, where the first replica has read weights that they lack, so to go on would bring its silent wrong answer back.

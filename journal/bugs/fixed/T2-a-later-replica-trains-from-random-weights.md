# The job trained from random weights, and not the pretrained ones

**Found by** an independent check of `Replica`.

**How it showed.** Rank 0 was killed or slow as it read them, for a second `Replica` or after wrapping in DDP.

**Cause.** Both counted as having spread the weights already.

**Fix.** Only tensors of an earlier `Replica` count so. For all others the job waits for the first replica, whose heal leaves them alone. That alone would lose a trained model: a replacement's `deepcopy` of an earlier model that no heal has filled is untrained, and would be spread. So while the job waits for it, such a model's parameters are set to NaN, and a new model with a NaN takes the donor's weights.

**Second fix.** Three cases remained.

- The script changed an earlier model in place and then copied it, which the replacement did twice. [Y11](Y11-a-replacement-computes-with-nan.md) and the loops' final states have ended that.
- The first replica alone loaded weights into an earlier `Replica`'s tensors. A donor now says which of those its script has not written to since their last loop, by PyTorch's version counters. The replacement keeps its own of these, if its script has written to them. To trust its replay for all tensors would lose a training whose best weights were in a variable or a checkpoint, since a replacement has neither.
- The script read `joined_late`, and so skipped the read. With equal seeds the replacement then had the others' weights, which passed for proof that all was well, even in a job's first `Replica`. There all ranks now raise `StateLost` whatever it has built. That also ends a job that reads `joined_late` for another reason, but before any training.

[What is left](../open/T2-a-kill-between-two-replicas.md) concerns later `Replica`s.

**Test.** `test_the_first_replica_may_be_killed_before_a_later_replicas_start` and its neighbours in `tests/replica/test_initial_weights.py`, `test_a_seeded_replacement_that_skips_the_read_never_passes_for_the_first_replica`, and the reproducer.

**Cost.** A later `Replica` with new parameters can't start while the first replica is out. If that is gone for good, the job ends with `Timeout` (Y10). If it is killed after DDP's broadcast, in a script that reads `joined_late`, the job ends with `StateLost` before any training (Y6). Both stay open. The survivors see just what they see in this bug, where the first replica has read weights that they lack, so to go on would bring its silent wrong answer back.

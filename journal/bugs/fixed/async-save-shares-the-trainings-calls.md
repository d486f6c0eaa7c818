# The calls of `async_save` met those of the training

Status: fixed

**How it showed.** Found by reading, and then by a test: `torch.distributed.checkpoint.async_save` on the default group, beside an `all_reduce`, hung the job.

**Cause.** It makes its calls on a thread, and counts on Gloo carrying those while NCCL carries the training's. A group of Driftsum's had one order for both, and each rank interleaved them differently.

**Fix.** That thread's calls have an order of their own. While a `Replica`'s loop runs they are refused, in groups of several ranks, since each would fall into whichever attempt is open on its rank.

**Test.** `test_async_save_does_not_share_the_order_of_the_trainings_calls` and `test_async_save_is_refused_while_a_replica_trains_and_works_after_that` in `tests/checkpoint/test_checkpoints.py`, on the CPU.

**Cost.** The thread is known by the name that PyTorch gives it. The refusal also meets a script that waits for the save at once, which can call `save` instead. It comes from the save's future, and as a warning.
A save that begins between two loops must end before the second.

**Attempts to break it.** Read only, by an independent check, which found nothing.
A later check made ten saves beside FSDP2's training on three ranks, and each held its own step's weights. Saves that overlap each other share one order, and raised `Mismatch`. So wait for one before starting the next.

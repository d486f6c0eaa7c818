# No rank could come back if the script drew a random DTensor on a GPU

Status: open

**How it showed.** With `reset_parameters()` after `fully_shard`, each replacement died of `Incomplete`. With dropout under `SequenceParallel`, the survivors
timed out, and the job ended in `StateLost`.

**Cause.** A process's first random operation on a DTensor on a GPU broadcasts a seed to the whole world, so a replacement made that call alone. 7aff0b9 left it
out before the first iteration, but not in a body.

**Fix.** Whether the job has made that call is part of its state. A replacement leaves it out if so, and gets its generator [from the ranks that it draws alike
with](../fixed/restart-splits-generators.md). An abort undoes the call, so that all ranks make it again. If a replica is out at the time, all leave it out, and then
ranks must have been seeded alike, as PyTorch asks.

**Test.** `test_a_rank_comes_back_though_dtensor_broadcasts_its_seed_in_a_body` in `tests/replica/test_unsaved_state.py`. **The fix is written, but not yet run on a GPU.**
`test_the_calls_that_pytorch_makes_only_with_a_gpu_survive_a_fault` in `tests/replica/test_unsaved_state.py` imitates the calls on the CPU.

**Cost.** It uses a private name of PyTorch's.

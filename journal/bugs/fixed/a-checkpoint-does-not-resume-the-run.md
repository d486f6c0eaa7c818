# A checkpoint was reported as written, and did not resume the run

Status: fixed

**How it showed.** With no fault, a resumed job silently had other weights: with sharded tensors in `state=`, with stages that hold different tensors under one name,
after a layer was unfrozen, or with a buffer that isn't persistent and changes. And a save while Adam had no state stepped the optimizer, on the writer alone.

**Cause.** `state=` was one blob, and PyTorch keeps one rank's copy of each name. Loading read only what a fresh optimizer has. PyTorch's `get_state_dict` steps an empty optimizer.

**Fix.** A checkpoint holds the tree of the whole state, and loading follows that. The ranks compare their entries, and any that differs is stored by shard.
It also holds the modes of the last update, and the buffers that have changed.

**Test.** `test_every_case_resumes_from_a_checkpoint_as_if_it_had_trained_on` in `tests/test_one_process.py`, for every optimizer and type; and
`test_each_rank_resumes_its_own_state_whatever_that_holds` in `tests/checkpoint/test_checkpoints.py`.

**Cost.** The format has changed. Older checkpoints still load, with whatever they had lost, but older code can't load the new. One with state by shard needs the same `replica_size`.
In a replica of several ranks, a save hashes every tensor that isn't sharded. Each update notes every module's mode. Loading sets which parameters are frozen.

**Attempts to break it.** An independent check resumed two pipeline stages with the same names, each under FSDP2, bit for bit, also from a save after `break`. It found that [going back keeps a buffer's later value](a-rollback-keeps-a-later-buffer.md), which is open.

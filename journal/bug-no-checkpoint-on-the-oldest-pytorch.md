# With PyTorch 2.11, every `save_checkpoint` raised `AttributeError`

Status: fixed

**How it showed.** An independent check ran the tests on 2.11, the oldest version that Driftsum supports. No checkpoint could be written. The bug came with
[the fix that keeps a checkpoint whole](bug-a-save-spoils-the-last-checkpoint.md), so f7d8a68 doesn't have it.

**Cause.** That fix publishes the metadata that PyTorch's `save` returns. In 2.11 the writer completes a copy, so what is returned doesn't say where the tensors lie.

**Fix.** In that case the metadata is read from the file that the writer has left.

**Test.** `test_a_checkpoint_is_saved_though_pytorch_returns_only_part_of_its_metadata` in `tests/test_checkpoints.py`, which imitates 2.11.

**Cost.** None known.

# A damaged `save_checkpoint` loaded in silence

**Found by** an independent check of the checkpoints.

**How it showed.** 4 KiB of zeros gave other weights.

**Cause.** No checksum was checked.

**Fix.** We meant to add a CRC for each item, and found that PyTorch writes one already: each item is a zip archive. A load now checks every item that it needs before it writes to any tensor. So saves cost no more, and earlier versions' checkpoints are checked too. `.metadata` has no checksum of its own, and TorchTitan's loads don't pass here.

**Test.** `test_a_damaged_checkpoint_is_refused_before_anything_is_loaded` in `tests/checkpoint/test_whole_states.py`, and the reproducer.

**Cost.** A load reads each item twice.

# With PyTorch 2.11, every `save_checkpoint` raised `AttributeError`

Status: fixed

**How it showed.** An independent check ran the tests on 2.11, the oldest version that Driftsum supports. No checkpoint could be written. The bug came with
[the fix that keeps a checkpoint whole](a-save-spoils-the-last-checkpoint.md), so f7d8a68 doesn't have it.

**Cause.** That fix publishes the metadata that PyTorch's `save` returns. In 2.11 the writer completes a copy, so what is returned doesn't say where the tensors lie.

**Fix.** In that case the metadata is read from the file that the writer has left.

**Test.** `test_a_checkpoint_is_saved_though_pytorch_returns_only_part_of_its_metadata` in `tests/checkpoint/test_checkpoints.py`, which imitates 2.11.

**Cost.** None known.

**Attempts to break it.** A second check read the fix, and found nothing. On 2.11 itself, nine tests of `tests/checkpoint/test_checkpoints.py` were run, and passed.
Of `tests/backend/test_torch_order.py`, 24 passed there before a time limit ended the run in `test_a_rank_that_starts_over_in_its_process_must_rejoin_first`. In a second run, also
cut short, `test_a_timeout_does_not_wait_for_the_flight_recorders_stacks` failed. Neither was looked into.

# An expanded buffer that differed between replicas ended the run with an error from PyTorch

Status: fixed

**How it showed.** A buffer such as `torch.rand(4).expand(3, -1)` gave a bare `RuntimeError` in the first iteration. So did an abort, if the body had changed the tensor behind such a buffer.

**Cause.** PyTorch can't write to an expanded tensor, and [the earlier fix](expanded-buffer-ends-the-run.md) only left alone one that had the right value.

**Fix.** Its distinct elements are written. If the new value doesn't repeat in the same way, the buffer gets memory of its own.

**Test.** `test_expanded_buffers_get_the_first_replica_s_values` and `test_an_abort_undoes_a_change_to_an_expanded_buffer` in `tests/test_replica_rare_lines.py`.

**Cost.** None known.

**Attempts to break it.** An independent check read the fix and ran its tests, and found nothing. It wrote no script against it.
A later check healed such a buffer that differed between replicas, and wrote directly to ones that were transposed, empty, boolean or expanded from a scalar, and wrote NaNs. All were right.

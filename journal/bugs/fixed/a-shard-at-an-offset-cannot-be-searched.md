# An `update` that could reach FSDP2's gradients raised "invalid python storage"

Status: fixed

**How it showed.** On PyTorch 2.11, `test_a_parameter_that_trains_in_one_iteration_is_refused` got a `RuntimeError` in place of its refusal. The snapshot for a late `update` raised the same error on 2.16,
if the function could reach a `DTensor` on the CPU that is a view into a larger buffer.

**Cause.** The search for an `update`'s inputs reads a tensor's memory if it has any, and took a `data_ptr()` other than 0 to mean so. A `DTensor` has no memory of its own, and gives its offset there.

**Fix.** The storage is asked for its address too. Such a tensor is then watched by its version counter, as other `DTensor`s are.

**Test.** `test_a_shard_of_a_larger_buffer_does_not_stop_a_late_update` in `tests/test_late_update_inputs.py`.

**Cost.** None.

**Attempts to break it.** An independent check put 17 kinds of tensor within reach of a late `update`, most at an offset: other wrappers, meta, fake, nested, quantized and MKL-DNN ones, and one whose storage was freed.
None gave an error or a false alarm. Thirteen were then written to, and each write was noticed.

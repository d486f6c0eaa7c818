# A coalesced operation wrote to its tensors after it had raised

Status: fixed

**How it showed.** Outputs that were set to -1 after a `Timeout` later held [-1, 7, 7].

**Cause.** The library leaves a call's arrays alone once a wait for it has failed, and only the first of the calls had had one.

**Fix.** Before an operation reports any error, it makes a wait of no length for each of its other calls. And its results go to temporaries,
which are copied to the outputs once all calls have completed.

**Test.** In `tests/backend/test_torch_order.py`: `test_a_coalesced_operation_writes_nothing_between_its_timeout_and_the_next_wait`.

**Cost.** A coalesced `all_gather` or `reduce_scatter` of several tensors takes a temporary for each, on their device, and one more copy.

**Attempts to break it.** The first fix left the outputs of completed calls written when a later call failed. An independent check showed that with a `Mismatch`, and added the
temporaries (`test_a_coalesced_operation_that_fails_half_done_leaves_its_outputs_as_they_were`). They have not run on a GPU.

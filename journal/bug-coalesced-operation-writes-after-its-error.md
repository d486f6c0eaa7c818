# A coalesced operation wrote to its tensors after it had raised

Status: fixed

**How it showed.** Outputs that were set to -1 after a `Timeout` later held [-1, 7, 7].

**Cause.** The library leaves a call's arrays alone once a wait for it has failed, and only the first of the calls had had one.

**Fix.** Before an operation reports any error, it makes a wait of no length for each of its other calls. Results that were delivered before
a timeout are kept, and written again at the next wait.

**Test.** In `tests/test_torch_order.py`: `test_a_coalesced_operation_writes_nothing_between_its_timeout_and_the_next_wait`.

**Cost.** An operation that times out half done copies its outputs. The calls that did complete have written theirs by then.

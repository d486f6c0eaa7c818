# A CPU tensor could not be resized after a collective

Status: fixed

**How it showed.** `resize_`, or freeing the storage as sharding code does, raised.

**Cause.** The backend called `numpy()` on the tensor, which marks its storage as fixed for good.

**Fix.** It shows NumPy the tensor's address instead (`as_bytes` in `_channel.py`).

**Test.** `test_a_tensor_can_be_resized_after_a_collective` in `tests/test_replica_habits.py`.

**Cost.** None known.

**Attempts to break it.** Read only, by an independent check, which found nothing.

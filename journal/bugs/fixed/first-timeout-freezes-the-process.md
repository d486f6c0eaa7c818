# A process's first `Timeout` under PyTorch stopped all its Python threads for 15 s

Status: fixed

**How it showed.** A timeout of 2 s took 17 s, and another thread stood still for 15 s, which is longer than `patience`.

**Cause.** The flight recorder's hook runs with the GIL held, and waits for a thread that needs the GIL to name stack frames.

**Fix.** The hook writes its file without stacks, and the backend then writes it again with them, on its own thread.

**Test.** In `tests/backend/test_torch_order.py`: `test_a_timeout_does_not_wait_for_the_flight_recorders_stacks`.

**Cost.** The file is written twice.

**Attempts to break it.** An independent check read the fix and ran its test again, and found nothing. It tried no attack of its own.

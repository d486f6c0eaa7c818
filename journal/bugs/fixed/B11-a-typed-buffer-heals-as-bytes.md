# A typed buffer in the state healed as raw bytes

Status: fixed. Found by an independent check of the core's record.

**How it showed.** With an `array.array("i")` in the state, one kill gave a weight of 7262 where 10045 was due.

**Cause.** Any buffer was accepted, and arrived as `bytes`, without its format and shape.

**Fix.** An `array.array` keeps its type. Any other buffer is accepted only if its items are single unsigned bytes in one dimension.

**Test.** `tests/api/test_what_the_state_may_hold.py`.

**Cost.** A ctypes array or typed `memoryview` is refused. Old checkpoints load as they did, with `bytes` for such a buffer.

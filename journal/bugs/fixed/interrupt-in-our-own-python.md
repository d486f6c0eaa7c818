# Ctrl-C in Driftsum's own Python code lost a borrowed result, or left a block open

Status: fixed

**How it showed.** An interrupted call that borrowed had neither a `handle` nor a `report`. And after a signal in a body's last statement,
the next block raised "can't be nested".

**Cause.** Python ran the handler in the function that wraps the result, or before the first line of `__exit__`.

**Fix.** A result whose wrapping is interrupted is wrapped again, and attached to the exception. `__exit__` is native, and aborts the
attempt if its Python part raises without a vote.

**Test.** `tests/test_interrupted_code.py`.

**Cost.** None known.

**Attempts to break it.** An independent check ran the original case again, which is now right. It tried nothing new.

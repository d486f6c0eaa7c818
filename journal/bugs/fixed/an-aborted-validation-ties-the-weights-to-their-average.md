# An aborted validation tied the weights to their average

**Found by** reading Lightning's undo, after an independent check had found the same in `on_commit`.

**How it showed.** A hook sets `parameter.data` to an average for each validation, and a rank is killed in that. The weights differed from an undisturbed run's.

**Cause.** The undo wrote the values back into the old memory, which the parameters no longer had.

**Fix.** It gives each parameter its memory back too.

**Test.** `tests/frameworks/test_attributes.py`.

# A newcomer kept a plain array where the others had a subclass that computes otherwise

Status: fixed

**How it showed.** The state had an array whose `+=` saturates, and `load` kept what it got. The heal succeeded, and left the newcomer with
other arithmetic than its peers.

**Cause.** [Most subclasses arrive as their base class](healed-state-behaves-otherwise.md), and nothing saw whether `load` made them again.

**Fix.** The donor names its subclasses of arrays, dicts, lists and tuples that override a method. If there are any, the newcomer calls
`save` after `load`, and raises `InvalidArgument` if it has fewer. Subclasses of numbers and strings are not checked.

**Test.** `test_a_subclass_that_computes_otherwise_is_never_lost_in_silence` in `tests/test_carried_state.py`.

**Cost.** The state's description has one more field. A newcomer that keeps the base class is refused even if `update` never uses the override.

**Attempts to break it.** An independent check described 18 subclasses. [Several kinds got past](subclass-gets-past-the-check.md), which is fixed.
So did [subclasses of numbers and strings](enum-arrives-as-a-number.md). So did [NumPy's `chararray`](chararray-arrives-as-a-plain-array.md).

# A state that `load` kept behaved otherwise than the donor's, so replicas differed after a heal

Status: fixed

**How it showed.** One array under two names became two. A Fortran-ordered array became C-ordered, so its reductions gave other bits. A
masked array lost its mask, and a `Counter` became a `dict`. All these jobs ran to their end.

**Cause.** Each leaf of the state was sent by itself, as a contiguous array or a base class.

**Fix.** Arrays whose memory overlaps travel as one block, with their offsets and strides, and others keep the order of their axes. An
object that occurs twice is sent once. The usual subclasses keep their types. Any other arrives as its base class, as [the
API](../../../docs/reference/api.md#the-state) now says: to make it would run code that a peer chose, and to refuse it would end right programs at their
first fault.

**Test.** `test_a_state_that_load_keeps_behaves_as_the_donors` in `tests/test_carried_state.py`.

**Cost.** The state's description has a new format, and so the wire a new version. Views that interleave send the bytes between them too. A
`bytearray` is held twice for a moment.

**Attempts to break it.** An independent check healed a subclass with arithmetic of its own, which [was lost in
silence](load-keeps-a-base-class.md). That is fixed.

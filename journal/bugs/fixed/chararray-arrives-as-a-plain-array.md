# A newcomer got a plain array where the others had NumPy's `chararray`

Status: fixed

**How it showed.** A `chararray` ignores trailing spaces when it compares. After a heal, the newcomer's copy did not, and there was no error.

**Cause.** It arrived as its base class, and [the check of subclasses](load-keeps-a-base-class.md) trusts NumPy's own.

**Fix.** It keeps its type, as `matrix` and record arrays do.

**Test.** `test_a_newcomer_s_chararray_still_ignores_trailing_spaces` in `tests/test_subclasses_in_the_state.py`.

**Cost.** A state's description has one more kind. A newcomer of an earlier release raises `Mismatch` on it.

**Attempts to break it.** An independent check read the fix, and found nothing. It wrote no script against it.
A later check healed ones that were transposed, a view of another, empty, of bytes, and without dimensions. Types, shapes and values all arrived.

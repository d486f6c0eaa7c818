# Ranks whose arrays had different types got no `Mismatch`, if those types can't be summed

Status: fixed

**How it showed.** Two complex64 arrived as one complex128, and a date in seconds as one in milliseconds. An `all_to_all` of three complex64
between two ranks cut one in half.

**Cause.** All such types travelled as `uint8`.

**Fix.** A call's signature can name an opaque type, by its item size and a hash of its description. It is compared like any other, and no
split may cut an item. PyTorch's backend has [a fix of its own](backend-copies-one-type-into-another.md).

**Test.** `test_types_that_cannot_be_summed_are_compared_too` in `tests/test_exchanges.py`.

**Cost.** The wire has a new version. A program that sent one type and received another on purpose must now pass views of one type.

**Attempts to break it.** An independent check found the same fault under PyTorch, where it is now fixed too.
Another compared the descriptions of 53 types in pairs. No equal types were refused. Two kinds of record passed for others: one with an array of padded
records in it, and an integer that also has fields. Both are now told apart (`test_records_whose_fields_lie_otherwise_are_told_apart`).

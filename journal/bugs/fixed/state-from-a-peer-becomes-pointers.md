# A peer could make a newcomer take its bytes for pointers

Status: fixed

**How it showed.** A donor described an array as holding Python objects, and the newcomer died of SIGSEGV. Without encryption, somebody on
the path could do the same.

**Cause.** Only the sender checked the type.

**Fix.** The receiver refuses any type that holds objects, with `Mismatch`. It checks each array's extent in Python's integers, which can't
overflow, and never frees a part that an array uses.

**Test.** The two tests named `test_a_peer_cannot_...` in `tests/test_carried_state.py`.

**Cost.** None known.

**Attempts to break it.** An independent check fed the receiver 84,000 mutated descriptions. None crashed it. Some raised another error than
`Mismatch`, and now only `MemoryError` can: `test_any_malformed_description_is_a_mismatch`.

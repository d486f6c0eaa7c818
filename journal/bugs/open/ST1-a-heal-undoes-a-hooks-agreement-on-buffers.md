# A heal or a resume can undo a hook's reset of buffers through `.data`

Status: open

**Found by** an independent check of the fixes to `Replica`.

**How it showed.** Bodies raised a buffer in each replica, and `on_commit` took the maximum. A resume gave a replica its value from before the hook, and the weights ended 0.032 off.

**Cause.** [K19](../fixed/K19-a-replicas-own-buffers-become-anothers-in.md)'s fix asked only whether the donor's value had changed since the body. It has not if the donor had the maximum.

**Fix so far.** Outside an attempt, any write to such a buffer outdates its rows, even a write of the same value (`_state/own.py`). A write is a new version of the tensor, another tensor in its place, or a call across replicas whose output is in its memory.

To ask each replica would be exact. But a save makes no call, and a donor gives its state before the attempt's first one.

**Cost.** A hook that swaps such a buffer out and back in place, as by `load_state_dict`, counts as having written it. A heal or a save before the next commit then gives all the donor's, as it did before K19's fix.

**What is left.** A change that leaves the donor's value as it was, and that is no such write there: one through `.data` or NumPy, one of a plain attribute beside the buffer, or one that only other replicas make. Until the next commit, a heal or a save gives those their values from before it. Use `buffer.zero_()` or `buffer.copy_()` in every replica.

To undo K19's fix would end this, but would give the donor's buffers to every script that has any of its own.

**Test.** Its reproducers, and `tests/replica/test_own_buffers.py`, where the remainder is expected to fail.

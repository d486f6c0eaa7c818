# A heal or a resume undid a hook's agreement on buffers

**Found by** an independent check of the fixes to `Replica`.

**How it showed.** Bodies raised a buffer in each replica, and `on_commit` took the maximum. A resume gave a replica its value from before the hook, and the weights ended 0.032 off.

**Cause.** [K19](K19-a-replicas-own-buffers-become-anothers-in.md)'s fix asked only whether the donor's value had changed since the body. It has not if the donor had the maximum.

**Fix.** Outside an attempt, any write to such a buffer outdates its rows, even a write of the same value (`_state/own.py`). A write is a new version of the tensor, another tensor in its place, or a call across replicas whose output is in its memory.

To ask each replica would be exact. But a save makes no call, and a donor gives its state before the attempt's first one.

**Cost.** A hook that swaps such a buffer out and back in place, as by `load_state_dict`, counts as having written it. A heal or a save before the next commit then gives all the donor's, as it did before K19's fix.

**Test.** Its reproducers, and `tests/replica/test_own_buffers.py`.

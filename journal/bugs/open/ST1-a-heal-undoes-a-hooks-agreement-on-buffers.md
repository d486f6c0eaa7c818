# A save or a heal before the next body can undo a hook's reset of buffers through `.data`

Status: open

**Found by** an independent check of the fixes to `Replica`.

**How it showed.** Bodies raised a buffer in each replica, and `on_commit` took the maximum. A resume gave a replica its value from before the hook, and the weights ended 0.032 off.

**Cause.** [K19](../fixed/K19-a-replicas-own-buffers-become-anothers-in.md)'s fix asked only whether the donor's value had changed since the body. It has not if the donor had the maximum.

**Fix so far.** Outside an attempt, any write to such a buffer outdates its rows, even a write of the same value (`_state/own.py`). A write is a new version of the tensor, another tensor in its place, or a call across replicas whose output is in its memory.

And each rank says in an attempt's first call whether its own have changed since. If any have, all exchange them again before the body. Once all are in that body, a heal is exact, however the hook has changed them.

**Cost.** A hook that swaps such a buffer out and back in place, as by `load_state_dict`, counts as having written it. A heal or a save before the next body then gives all the donor's, as it did before K19's fix. A job with such buffers digests them once more in each iteration, and exchanges them twice in one whose hook has changed them.

**What is left.** A change that leaves the donor's value as it was, and that is no such write there: one through `.data` or NumPy, one of a plain attribute beside the buffer, or one that only other replicas make. A save between that change and the next body, or a heal after a kill there, gives those their values from before it. Use `buffer.zero_()` or `buffer.copy_()` in every replica.

To ask each replica there would be exact. But a save makes no call, since any one replica may make it, and a rank that is dead can't be asked. A call right after the hook would keep ranks from the entry, where they save for a pre-emption.
To undo K19's fix would end this, but would give the donor's buffers to every script that has any of its own.

**Test.** Its reproducers, and `tests/replica/test_own_buffers.py`. `save_undoes_a_reset_through_data.py` is expected to fail, and so is `test_a_reset_through_data_counts_if_a_kill_comes_before_the_next_exchange`.

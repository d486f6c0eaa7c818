# A kill of rank 0 changed a buffer

**Found by** an independent check of the frameworks' adapters.

**How it showed.** A model kept a running mean in a buffer that DDP broadcasts. After a kill of rank 0 the weights differed from an undisturbed run's.

**Cause.** The replacement took a donor's buffer, and then broadcast that.

**Fix.** That of [K19](K19-a-replicas-own-buffers-become-anothers-in.md), which under DDP keeps the first replica's at any size. To broadcast before the commit would be simpler, but a hook that averages the ranks' buffers would then get another result than on Gloo.

**Test.** The reproducer, and `tests/replica/test_own_buffers.py`.

**Cost.** K19's.

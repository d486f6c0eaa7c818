# A forked child's write to a shared array changed its parent's sum

Status: fixed

**How it showed.** The ranks got 101 where the sum was 2.

**Cause.** The child inherited the mapping that the agent reads.

**Fix.** A fork handler maps each shared array privately in the child (`crates/driftsum/src/fork.rs`).

**Test.** `test_a_forked_childs_writes_to_a_shared_array_stay_its_own` in `tests/test_shared_memory.py`.

**Cost.** A fork remaps each shared array. The child gets no snapshot: it may see the parent's later writes.

**Attempts to break it.** An independent check ran the original case again, which is now right. It tried nothing new.
A later check had `multiprocessing`, a loader's workers and a fork from another thread overwrite a shared array during its sum, and DDP's bucket views. The parent's sums and gradients were right in all 15 rounds.

# With NCCL inside each replica, a rank could hang for 30 minutes at the start

Status: fixed

**How it showed.** On Python 3.12, in 2 of about 40 starts on a GPU, with no fault.

**Cause.** Since 3.12 `cached_property` has no lock. The main thread and one of NCCL's both connected to the replica's store. The second found its shard there already, and waited for a new store.

**Fix.** A lock.

**Test.** `test_two_threads_may_be_the_first_to_use_a_replicas_store` in `tests/test_replica_places.py`. A thread stands in for NCCL's: the fix has not run with NCCL.

**Cost.** None known.

**Attempts to break it.** An independent check only ran its test again, and had no NCCL.

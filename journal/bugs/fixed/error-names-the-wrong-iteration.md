# `Incomplete` said step 0 in iteration 5

Status: fixed

**How it showed.** A `SUM` through `torch.distributed` lacked a replica, and the error's text and `step` were not the iteration, as the documents promise.

**Cause.** The backend gave the call's number within the attempt. Since 7aff0b9 that call doesn't fail under `Replica`, but it still did inside
`comm.iteration`.

**Fix.** In a transactional job the error names the iteration.

**Test.** `test_a_sum_that_lacks_a_rank_names_its_iteration` in `tests/test_replica_habits.py`.

**Cost.** None known.

**Attempts to break it.** Read only, by an independent check. The error's text and its `step` both come from the job's count of commits.

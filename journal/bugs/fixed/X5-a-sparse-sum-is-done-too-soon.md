# A sparse sum was `done()` without its result

Status: fixed

**Found by** an independent check of the fixes to the clients.

**How it showed.** The tensor held 1, and a wait then gave 6.

**Cause.** `done()` let the operation go on, and said yes though it had more calls to make.

**Fix.** It says whether the operation has ended.

**Test.** `tests/reproducers/edges/sparse_sum_is_done_without_its_result.py`.

**Cost.** None on a healthy call.

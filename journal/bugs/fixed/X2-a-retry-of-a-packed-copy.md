# An asynchronous retry of a strided tensor gave the peer a wrong sum

Status: fixed

**Found by** an independent check of the fixes to the clients.

**How it showed.** The peer got 110 for 200.

**Cause.** [A repeat](D4-calling-again-sums-twice.md) is known by its address, and the backend packs or stages a new copy each time.

**Fix.** The backend compares the script's own tensors, once a group has had a timeout.

**Test.** `tests/reproducers/edges/retry_of_a_copy_gives_the_peer_a_wrong_sum.py`.

**Cost.** None on a healthy call.

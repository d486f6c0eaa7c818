# The communicator's own calls overtook those of the default process group

Status: fixed

**How it showed.** Both ranks ran `dist.all_reduce(loss, async_op=True)` and then `comm.all_reduce(tokens)`. With no fault, 174 of 1,000
rounds gave [101, 101] for [2, 200].

**Cause.** Both use the world's steps, and the backend makes its calls later, on another thread.

**Fix.** The communicator's calls and messages first wait until the default group's operations so far have made theirs.

**Test.** In `tests/backend/test_torch_order.py`: `test_the_communicators_own_calls_keep_their_place`.

**Cost.** Such a call, even an asynchronous one, waits until the GPU has computed the inputs of the default group's earlier operations.

**Attempts to break it.** An independent check read the fix and ran its test again, and found nothing. It tried no attack of its own.
A later check had three ranks make 1,500 random calls of both kinds, with random delays: sums, sparse sums, broadcasts and barriers, most of them asynchronous. It waited for them in another order on each rank, and every result that it checked was right.

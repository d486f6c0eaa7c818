# After a `Timeout`, a retry with a copy that is waited for only later is summed again

**Found by** [the fix of a retry that is waited for at once](D4-calling-again-sums-twice.md).

**How it shows.** A wait times out. The program starts the sum again with a copy of the array while it has that handle, and does other work for over an eighth of `patience`. The peers' next sum has that input. The rank's own wait for it raises `ConfigError`.

**Cause.** The manual says to wait on the first handle, since a new call makes the next step. The library withholds such a call's input, but only for a while.

**Why no rule serves both programs.** A right program gives one bucket a short wait, starts the next with equal bytes, and then waits for a word that its peer sends once it has both sums. That word may go by a file or by another library. Until the peer has its second sum, this program and the wrong one have made the same calls with the same bytes. If the input never goes out, the right one hangs. If it ever does, the wrong one can be summed again. A longer delay only moves the line, and at `patience` it gets the right program's rank dropped.

**Fix.** The right program is no longer served. While a call is unclaimed, its group refuses every new call with `ConfigError`, and that uses no step. The code that withheld inputs is gone, with its three timers.
Inside an iteration nothing changes: an attempt can't commit without its unclaimed calls, so a retry does no harm there.

PyTorch's `Work.wait(timeout)` had the same hole, since the library never hears of that limit. The backend refused only an operation with the same tensor. We then refused every operation from the thread that got the error, which broke scripts that are right on Gloo: one gives a bucket a short wait, and sums its loss meanwhile.
Now the backend refuses an operation of the same size as *any* whose result the program has yet to ask for, until the thread waits again. That covers the retry of all buckets below (`test_only_what_may_be_a_retry_is_refused_after_a_short_wait`).
A script that repeats an operation which it has *seen succeed* is not refused, as on Gloo and NCCL. No rule could: "bucket 2 times out, so repeat bucket 1" makes the same calls as "the bucket times out, so sum the loss".

**What lost.** Refusing only a call of the unclaimed one's size breaks fewer programs, but is not sound. A program that waits only for its last bucket, and then retries all of them, begins with a call of another size. The old rule missed that too.

**Cost.** A program that polls with a short `wait` and posts more calls meanwhile gets an error whenever a peer is late. It must poll with `done()`. The refusal comes after 2 s, in which another thread may wait again.

**Test.** `tests/reproducers/datapath/retry_that_is_waited_for_late_is_summed_again.py`, and `test_a_retry_with_a_copy_is_refused_and_uses_no_step`.

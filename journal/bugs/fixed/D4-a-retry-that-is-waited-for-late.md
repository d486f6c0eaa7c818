# After a `Timeout`, a retry with a copy that is waited for only later is summed again

**Found by** [the fix of a retry that is waited for at once](D4-calling-again-sums-twice.md).

**How it shows.** A wait times out. The program starts the sum again with a copy of the array while it has that handle, and does other work for over an eighth of `patience`. The peers' next sum has that input. The rank's own wait for it raises `ConfigError`.

**Cause.** The manual says to wait on the first handle, since a new call makes the next step. The library withholds such a call's input, but only for a while.

**Why no rule serves both programs.** A right program gives one bucket a short wait, starts the next with equal bytes, and then waits for a word that its peer sends once it has both sums. That word may go by a file or by another library. Until the peer has its second sum, this program and the wrong one have made the same calls with the same bytes. If the input never goes out, the right one hangs. If it ever does, the wrong one can be summed again. A longer delay only moves the line, and at `patience` it gets the right program's rank dropped.

**Fix.** The right program is no longer served. While a call is unclaimed, its group refuses every new call with `ConfigError`, and that uses no step. The code that withheld inputs is gone, with its three timers.
Inside an iteration nothing changes: an attempt can't commit without its unclaimed calls, so a retry does no harm there.

PyTorch's `Work.wait(timeout)` had the same hole, since the library never hears of that limit. The backend refused only an operation with the same tensor. It now refuses any from the thread that got the error, until that waits again (`test_a_retry_with_a_copy_is_refused_after_a_short_wait`).

**What lost.** Refusing only a call of the unclaimed one's size breaks fewer programs, but is not sound. A program that waits only for its last bucket, and then retries all of them, begins with a call of another size. The old rule missed that too.

**Cost.** A program that polls with a short `wait` and posts more calls meanwhile gets an error whenever a peer is late. It must poll with `done()`. The refusal comes after 2 s, in which another thread may wait again.

**Test.** `tests/reproducers/datapath/retry_that_is_waited_for_late_is_summed_again.py`, and `test_a_retry_with_a_copy_is_refused_and_uses_no_step`.

# After a `Timeout`, a retry with a copy that is waited for only later is summed again

Status: open

**Found by** [the fix of a retry that is waited for at once](../fixed/D4-calling-again-sums-twice.md).

**How it shows.** A wait times out. The program starts the sum again with a copy of the array while it has that handle, and does other work for over an eighth of `patience`. The peers' next sum has that input. The rank's own wait for it raises `ConfigError`.

**Cause.** The manual says to wait on the first handle, since a new call makes the next step. The library withholds such a call's input, but only for a while.

**Why no fix is possible.** A right program gives one bucket a short wait, starts the next with equal bytes, and then waits for a word that its peer sends once it has both sums. That word may go by a file or by another library. Until the peer has its second sum, this program and the wrong one have made the same calls with the same bytes. If the input never goes out, the right one hangs. If it ever does, the wrong one can be summed again. A longer delay only moves the line, and at `patience` it gets the right program's rank dropped.

**Test.** `tests/reproducers/datapath/retry_that_is_waited_for_late_is_summed_again.py`, expected to fail. The right program is the case "needs its peer" of `test_a_call_like_an_unclaimed_one_is_held_up_but_never_stalls`.

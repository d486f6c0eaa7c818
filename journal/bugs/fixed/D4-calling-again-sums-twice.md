# Calling again after a `Timeout` summed a gradient twice

Status: fixed

**Found by** an independent check of the data path.

**How it showed.** `except Timeout: comm.all_reduce(gradient)` gave sums of 110 and 1100 on all ranks, for 20 and 200.

**Cause.** The first call stayed in its step, its answer was dropped with its handle, and the second call took the next step.

**Fix.** [The rule for unclaimed calls](D1-a-done-call-lacks-its-sum.md). Holding the second result back is not enough, since the peers would still get the wrong sum. So a call behind an unclaimed one is refused before it takes a step if it blocks, if it has the same array, or if that handle is gone.

**Test.** `tests/reproducers/datapath/retry_after_a_timeout_sums_a_gradient_twice.py`, and `test_a_call_that_timed_out_keeps_its_step_and_its_bytes`.

**Cost.** As there.

**A retry with a copy (superseded: every new call is now refused).** An asynchronous call with a *copy* of the array, made while the first handle lives, looks like the next bucket, and so can't be refused. It was summed again, and only its own rank got an error.
Now a call of an unclaimed one's size takes its step, but the agent may read none of its input (`Withheld`, in `client/unclaimed.rs`). The input goes out once the program waits for the first call again, or after an eighth of `patience`, at most 2 s.
A wait for the new call stops that clock, and raises `ConfigError` as before. The peers then get no sum with that input.
Sizes are compared and not bytes, since a retry may have computed its gradient anew. Attempts need none of this: they can't commit without their unclaimed calls.

That costs a right program a delay of at most that eighth, and only if it posts a bucket after a failed wait and then turns to other work. The tests are `tests/reproducers/datapath/asynchronous_retry_with_a_copy_is_summed_again.py`, `test_a_call_like_an_unclaimed_one_is_held_up_but_never_stalls`, and two in `client/tests/unclaimed.rs`.

**What was left.** [A retry that is waited for only later](D4-a-retry-that-is-waited-for-late.md).

# Calling again after a `Timeout` summed a gradient twice

Status: fixed

**Found by** an independent check of the data path.

**How it showed.** `except Timeout: comm.all_reduce(gradient)` gave sums of 110 and 1100 on all ranks, for 20 and 200.

**Cause.** The first call stayed in its step, its answer was dropped with its handle, and the second call took the next step.

**Fix.** [The rule for unclaimed calls](D1-a-done-call-lacks-its-sum.md). Holding the second result back is not enough, since the peers would still get the wrong sum. So a call behind an unclaimed one is refused before it takes a step if it blocks, if it has the same array, or if that handle is gone.

**Test.** `tests/reproducers/datapath/retry_after_a_timeout_sums_a_gradient_twice.py`, and `test_a_call_that_timed_out_keeps_its_step_and_its_bytes`.

**Cost.** As there.

**What is left.** An asynchronous call with a *copy* of the array, made while the first handle lives, looks like the next bucket. It takes its step. Its wait raises on that rank.
A right program, which gives one bucket a short wait and then starts the next with equal bytes, makes exactly the same calls. So no refusal can tell the two apart as the call is made.
Still to try: keep such a call from the agent until the earlier one is claimed. `tests/reproducers/datapath/asynchronous_retry_with_a_copy_is_summed_again.py` is expected to fail.

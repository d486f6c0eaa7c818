# A replacement joins the wrong sum after a `break`

Status: fixed

**How it showed.** In an independent check, all ranks set a flag and left a loop by `break`. The flag chose which tensor they summed next. A replacement arrived just then, and brought another tensor of the same shape. Its sum was 101 where 2 was right, with no error.

**Cause.** It came with [the fix that let such a replacement take part](a-rank-that-returns-after-a-break-stalls-the-job.md). The replacement passes the loop, so it has neither the flag nor anything else that the last body computed.

**Fix.** That fix is undone. The replacement leaves those collectives out, and the job gets `Timeout` again. Comparing the lines of the calls would not do: the flag may choose only an argument, and right scripts make one collective from different lines.

**Test.** `test_a_replacement_that_has_missed_a_break_adds_to_no_sum_that_its_flag_has_chosen` in `tests/test_replica_calls_after_a_break.py`, which failed before the undoing.

**Cost.** A job ends if a replacement arrives between a `break` and the first collective, unless the script calls `replica.wait_for_all` there. And a rank that was replaced in the loop still lacks a flag that an earlier body has set, so that belongs in `state`.

**Attempts to break it.** An independent check set a plain variable in iteration 1, replaced a rank in iteration 3, and let the variable choose the tensor of an `all_reduce` after the loop. The sum was 101 where 200 was right, with no error.
That needs no `break`: it is the same after a loop that runs to its end, or after `break` and `wait_for_all`, and both were so at 64d2354. Straight after a `break`, 64d2354 raised `Aborted`, as it did for any collective.
The documents rule that script out. The table under [Porting a loop](../../../docs/guide/replica.md#porting-a-loop) sends "whatever else all replicas share" to `state=`, and with the flag there the sum was 200. Nothing detects the mistake.

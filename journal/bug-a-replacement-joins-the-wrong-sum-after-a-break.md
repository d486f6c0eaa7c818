# A replacement joins the wrong sum after a `break`

Status: fixed

**How it showed.** In an independent check, all ranks set a flag and left a loop by `break`. The flag chose which tensor they summed next. A replacement arrived just then, and brought another tensor of the same shape. Its sum was 101 where 2 was right, with no error.

**Cause.** It came with [the fix that let such a replacement take part](bug-a-rank-that-returns-after-a-break-stalls-the-job.md). The replacement passes the loop, so it has neither the flag nor anything else that the last body computed.

**Fix.** That fix is undone. The replacement leaves those collectives out, and the job gets `Timeout` again. Comparing the lines of the calls would not do: the flag may choose only an argument, and right scripts make one collective from different lines.

**Test.** `test_a_replacement_that_has_missed_a_break_adds_to_no_sum_that_its_flag_has_chosen` in `tests/test_replica_calls_after_a_break.py`, which failed before the undoing.

**Cost.** A job ends if a replacement arrives between a `break` and the first collective, unless the script calls `replica.wait_for_all` there. And a rank that was replaced in the loop still lacks a flag that an earlier body has set, so that belongs in `state`.

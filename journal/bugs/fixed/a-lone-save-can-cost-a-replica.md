# After a lone save, the second of two replicas was dropped if it computed for `patience`

Status: fixed

**How it showed.** In a job of two replicas, the first saved alone. In the next body both computed for longer than `patience` without a call, and the second was dropped, though nobody was waiting for it. No sum was wrong: the attempt aborted.
This came with the fix for lone saves, and was in no release.

**Cause.** [A lone save](a-save-on-one-rank-stops-the-job.md) leaves calls behind for ranks that may only be late. Half of their ranks had made them, so the rest counted as holding them up.

**Fix.** The agents know a roll call by its group's name. A rank that stops waiting for one makes the group's next call too, and the hosts pass that on as they do any arrival. Nobody is late for a step from which all callers have withdrawn in this way
(`stragglers/roll_calls.rs`). The calls stay bound, so a late rank still reads the outcome from them. While any caller still waits, an absent rank is dropped as before.

**Test.** In `tests/checkpoint/test_lone_saves.py`: `test_a_long_body_after_a_lone_save_costs_no_replica`, and for the drop that must remain, `test_a_rank_that_holds_up_a_save_is_dropped_though_the_writer_has_gone_on`. The simulator makes no roll calls.

**Cost.** The wire's version rises. A roll call has six small calls and not three, and waits for two of them in turn. Calls that are left behind still stay until one of their ranks leaves, so `close` may wait `patience` for them.

**Attempts to break it.** An independent check tested the agent's rule by itself: a rank is kept only if the group is a roll call and all callers have withdrawn. In 600 lone saves the job went on, but [it slowed down more and more](lone-saves-pile-up.md), which is open.

# Two lone saves in one body timed out, instead of being refused

Status: fixed

**How it showed.** An independent check had one of two replicas call `save_checkpoint` twice in a body, which is a mistake. On 64d2354 it gets `ConfigError`, and the job can go on.
After [the fix for a very late rank](../fixed/a-very-late-rank-is-taken-for-a-deserter.md), the other replica's call timed out first.

**Cause.** The first save now goes on after half of `timeout`, and the second waited for the other half.

**Fix.** A save in a body first waits for the calls that earlier ones have left. If they stay deserted for 2 s, it goes on as those did, and the end of the body refuses them all.

**Test.** `test_two_lone_saves_in_a_body_are_refused_and_the_state_stays` in `tests/checkpoint/test_partial_saves.py`.

**Cost.** Each further lone save in that body still takes some 2 s of the other half.

**Attempts to break it.** An independent check made three lone saves in a body on the first or last of three replicas. Each case was refused, and the job went on to make all three together.
It also made each rank in turn very late for one save, and 4 s late for the next of three. All three checkpoints were right. It killed no rank.

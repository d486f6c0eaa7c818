# A save by all was refused if a rank came 2 s late, with an asynchronous collective under way

Status: fixed

**How it showed.** An independent check had one rank start an asynchronous all-reduce before `save_checkpoint`, and the other after it. The first then came late. In a body, or if both were of one replica, the other raised `ConfigError`, though the script was right.
This came with [the fix for partial saves](some-partial-saves-stop-the-job.md), and was in no release.

**Cause.** The agents know who has made a call, but not who waits for it.

**Fix.** A rank refuses only once it has waited for half of `timeout`. The other half is left so that the ranks that do wait elsewhere don't time out.

**Test.** `test_a_late_rank_with_an_asynchronous_call_is_not_refused` in `tests/checkpoint/test_partial_saves.py`.

**Cost.** A script that does make the mistake stands for half of `timeout`, by default 5 minutes, before it is told. Such a late rank [now has half of `timeout`](../fixed/a-very-late-rank-is-taken-for-a-deserter.md), where it once had all of it.
By reading, outside a body it can still make another replica write the checkpoint too, or warn.

**Attempts to break it.** A second independent check read the fix, and ran its test twice with ranks that were late at random. Nothing broke.

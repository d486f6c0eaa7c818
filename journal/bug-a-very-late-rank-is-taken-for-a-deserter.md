# A save by all is refused if a rank with an asynchronous collective under way is later than half of `timeout`

Status: open

**How it showed.** This is what is left of [the refusal of a late rank](bug-a-late-rank-is-taken-for-a-deserter.md). One rank starts an asynchronous collective before `save_checkpoint`, and another after it, in a body or within one replica. If the first comes to the save over half of `timeout` late, the other raises `ConfigError`. It keeps its state, and nothing is written.

**Cause.** The agents know who has made a call, but not who waits for it. So this looks like [a save by only some ranks](bug-some-partial-saves-stop-the-job.md). Before that was refused, the late rank had all of `timeout`.

**Fix.** None was built. To wait longer would let the other ranks of a mistaken script time out. Ranks would have to tell their agents which call they are blocked in. Start the collective on the same side of the save on all ranks, or raise `timeout`.

**Test.** `test_a_very_late_rank_with_an_asynchronous_call_is_not_refused` in `tests/test_partial_saves.py`, which is expected to fail. It cuts the half of `timeout` to nothing, so that it need not wait.

**Cost.** None known.

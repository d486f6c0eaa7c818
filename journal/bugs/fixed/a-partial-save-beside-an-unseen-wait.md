# A partial save times out if the other ranks wait in another library or a `recv`

**Fixed** by [saves that make no collective](../../design/saves-without-a-meeting.md). The tests are now in `tests/checkpoint/test_lone_saves.py`.

**How it showed.** This is what is left of [partial saves](some-partial-saves-stop-the-job.md). The second replica calls `save_checkpoint`, and the first waits for it where no agent can see that. The save raises `Timeout`, and nothing is written.

**Cause.** The caller can't tell such a rank from one that is late, which it must wait for. A `recv` says nothing either, since pipelines post theirs ahead of time.

**Fix.** One was built, and undone. After half of `timeout` the caller wrote by itself if no earlier replica had come, and otherwise warned and returned.
That [broke saves by all](a-save-by-all-did-not-wait-for-a-very-late-replica.md) to which the first replica came late. Any limit below `timeout` does so, and at `timeout` the others' `recv` has failed too.

**Test.** `test_a_replica_may_save_while_the_first_waits_where_no_agent_sees_it` in `tests/checkpoint/test_partial_saves.py`, which is expected to fail.

**Cost.** None known.

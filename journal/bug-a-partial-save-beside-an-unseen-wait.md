# A partial save timed out if the other ranks waited in another library or a `recv`

Status: fixed

**How it showed.** This was left of [partial saves](bug-some-partial-saves-stop-the-job.md). The second replica called `save_checkpoint`, and the first waited for it where no agent can see that. The save raised `Timeout`, and nothing was written.

**Cause.** The caller can't tell such a rank from one that is late, which it must wait for. A `recv` says nothing either, since pipelines post theirs ahead of time.

**Fix.** After half of `timeout`, the caller acts as if the agent had seen that wait: it writes by itself if no earlier replica has come, and otherwise warns. That leaves the other half to a `recv`.
It is safe for a rank that was only late, which then finds that the others have left, and writes too if it is the first replica. The folder allows two writers.
Only a save by all can replace a later iteration's checkpoint, so in such a folder a late rank still has all of `timeout`.

**Test.** In `tests/test_partial_saves.py`: `test_a_replica_may_save_while_the_first_waits_where_no_agent_sees_it`, `test_replicas_may_save_while_the_first_waits_for_their_messages`,
and for right scripts `test_a_save_by_all_is_written_though_the_first_replica_is_very_late`.

**Cost.** Such a save stands for half of `timeout`, by default 5 minutes. If a rank comes later than that to a save by all, and can't be dropped, the checkpoint may be written twice. Replicas that don't write then warn, and may return before it is whole.
Where nothing may be written (a lone save in a body, by part of a replica, or to a folder with a later iteration), an unseen wait still ends in `Timeout`, whose text says that every rank must call.

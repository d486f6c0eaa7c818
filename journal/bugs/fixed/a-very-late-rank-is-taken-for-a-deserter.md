# A save by all is refused if a rank with an asynchronous collective under way is later than half of `timeout`

**Fixed** by [saves that make no collective](../../design/saves-without-a-meeting.md). The tests are now in `tests/checkpoint/test_lone_saves.py`.

**How it showed.** This is what is left of [the refusal of a late rank](a-late-rank-is-taken-for-a-deserter.md). One rank starts an asynchronous collective before `save_checkpoint`, and another after it, in a body or within one replica. If the first comes to the save over half of `timeout` late, the other raises `ConfigError`. It keeps its state, and nothing is written.

**Cause.** The agents know who has made a call, but not who waits for it. So this looks like [a save by only some ranks](some-partial-saves-stop-the-job.md). Before that was refused, the late rank had all of `timeout`.

**Fix.** It is fixed for replicas of one rank. After half of `timeout` a rank now goes on with its body, and says so in a second call. The first replica then writes by itself, whenever it comes.
The refusal moves to the end of the body. By then the rank has made all its calls, so one that still waits for it is in the vote, and has certainly left the save out.

It stays open for replicas of several ranks. The late rank may then hold a shard, so a rank that went on would lose the checkpoint. And to wait longer would let the other ranks of a mistaken script time out.
The agents would have to tell each other which ranks are blocked, which changes the protocol and was not built. Start the collective on the same side of the save on all ranks, or raise `timeout`.

**Test.** In `tests/checkpoint/test_partial_saves.py`: `test_a_very_late_rank_with_an_asynchronous_call_is_not_refused` and `test_a_very_late_rank_costs_a_body_no_checkpoint`.
`test_a_very_late_rank_of_a_sharded_replica_is_not_refused` is expected to fail. They cut the half of `timeout` to nothing, so that they need not wait.

**Cost.** One more small call for a save in a body. With so late a rank, the other replicas warn that they can't confirm the save, and it can't replace a later iteration's checkpoint.
A first replica that saves alone in a body now writes its checkpoint before it is refused.

**Attempts to break it.** An independent check killed the late rank, the first replica or a third one after a rank had gone on, and started the collective across two saves. Each checkpoint was written, and the weights were right.
But [two lone saves in one body timed out](two-lone-saves-in-a-body-time-out.md), which is fixed.

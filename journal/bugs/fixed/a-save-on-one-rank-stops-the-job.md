# A `save_checkpoint` that only the first replica called stopped the job

Status: fixed

**How it showed.** With `if rank == 0: replica.save_checkpoint(...)` in `on_commit`, all ranks stood for `timeout` and failed, and nothing was written. The documents have always asked for the call on every rank,
but such a script used to work while no rank failed.

**Cause.** Since [the fix for missing checkpoints](checkpoints-are-silently-missing.md) the writer waited for the others in the save, while they waited for it in the next iteration.

**Fix.** A save begins with a roll call. A writer that gets no answer in 3 s writes alone, puts the outcome into a call that it doesn't wait for, and goes on. A rank that was only late reads the outcome from that call, and
takes over if the writer was lost. So the 3 s decide only when the writing begins. If a third replica is lost, those calls fail, and nobody knows whether the writer has gone on. Then the roll call is repeated, and nobody waits in it for over 3 s.

[Other partial saves](some-partial-saves-stop-the-job.md) were fixed later.

**Test.** `test_the_first_replica_alone_may_save` in `tests/checkpoint/test_checkpoints.py`, and `tests/checkpoint/test_lone_saves.py`. All tests of checkpoints also passed once with a writer that never waits.

**Cost.** Three more small calls in each save, and a fourth in a sharded writer. After a loss, a replica that is over 3 s early for the save warns that it can't confirm it, and doesn't take over.

A lone save takes 3 s longer, and its calls stay unanswered until a rank of theirs leaves. So `close` may wait `patience` for them. At first, in a job of two replicas, [the second could be dropped](a-lone-save-can-cost-a-replica.md).

**Attempts to break it.** An independent check found that [a lone save was taken for the next one](a-lone-save-is-taken-for-the-next.md), which is fixed, and confirmed the needless drop, which is fixed too.
It then ran three replicas with a wait of 0.1 s, ranks that came up to 0.3 s apart, a `state` of each shard's own, and a few kills and pauses at random times in the save: plain, with Gloo inside, and under FSDP2.
Whenever a rank had written a save or raised no doubt about it, the folder held that iteration's weights. Pipelines and the delay of `close` were not tried.

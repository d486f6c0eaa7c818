# With Gloo inside, one kill can restart every replica

**Found by** an independent check of what the project admitted.

**How it showed.** With Gloo inside each replica, a kill makes a survivor's check fail on a stand-in. Its replica, the last, is restarted too. P8, P60.

**When.** Gloo inside, two replicas, one kill. A survivor's `assert` fails on a stand-in, so its replica is restarted too: `StateLost`. By the manual, any Gloo pipeline of over two stages too.

**Cause.** A replica whose library was out of step raised at once, though it had the only state.

**Fix.** Its ranks close their Gloo connections, which frees the others, and make empty attempts without that library until a sound replica has the state. See [the design](../../design/tied-replicas.md).

**Cost.** Two empty iterations. A rank whose mate has died exits a second later. A rank that waits in NCCL is not freed, so its replica still ends at NCCL's timeout.

**Test.** `tests/reproducers/known/one_kill_restarts_every_replica_with_gloo_inside.py`.

# With Gloo inside, one kill can restart every replica

Status: open

**Found by** an independent check of what the project admitted.

**How it shows.** With Gloo inside each replica, a kill makes a survivor's check fail on a stand-in. Its replica, the last, is restarted too. P8, P60.

**When.** Gloo inside, two replicas, one kill. A survivor's `assert` fails on a stand-in, so its replica is restarted too: `StateLost`. By the manual, any Gloo pipeline of over two stages too.

**Fix to try.** As K5. A heal needs no Gloo.

**Test.** `tests/reproducers/known/one_kill_restarts_every_replica_with_gloo_inside.py`, expected to fail.

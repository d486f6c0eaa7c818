# A repeated step updates an earlier `Replica`'s model twice

**Found by** an independent check of ordinary scripts.

**How it showed.** A second stage's `update` moves the first stage's model, as a mean teacher's. After one kill in `on_commit` the job ended with 0, and with other weights.

**Cause.** [Going back](../../design/replays-and-hooks.md) copied only the newest `Replica`'s state, though a heal carries the earlier models too.

**Fix.** It copies and restores those as well (`_replica/going_back.py`).

**Cost.** Earlier models that the script still holds are copied in each step too.

**Test.** Its reproducer.

# After a relaunch under torchrun, a new worker was summed with an orphan of the old launch

Status: fixed

**How it showed.** One node's torchrun was killed, and its worker lived on. A new worker's call 0 was summed with the orphan's call 115.

**Cause.** Both launches had one name, so the new worker was taken for a replacement.

**Fix.** Under torchrun a worker never joins late: it waits for the old run to end. [The options that we
weighed](../../design/which-job-a-rank-joins.md#after-torchrun-is-launched-again).

**Test.** `tests/test_identity.py`: `test_a_relaunched_worker_waits_for_the_orphans_of_an_earlier_torchrun`.

**Cost.** An orphan that makes no call holds the new launch up until `timeout`.

**Attempts to break it.** Read only, by an independent check, which found nothing.
A later check left one orphan of three ranks, idle or paused during the relaunch, on a host of its own or a shared one. It imitated torchrun as the test does. The orphan's call failed, and the new workers began at step 0.

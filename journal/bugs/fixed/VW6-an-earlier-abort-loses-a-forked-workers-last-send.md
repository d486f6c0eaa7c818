# Under NCCL's interface 10, an earlier abort loses a forked worker's last send

Status: fixed

**Found by** an independent check of the promises.

**How it showed.** As X9, under interface 10, if the worker had aborted another communicator at any earlier time. Its last send was reported as done, it exited with 0, and its peer hung.

**Cause.** The mark of an abort was cleared only as a communicator ended. Interface 10 shows that only when *all* connections are closed, so the mark lasted until the orderly end.

**Fix.** Any later send or receive clears the mark. That adds one load of a flag to each.

**What interface 10 can't show.** If nothing is posted between the abort and the end of the last communicator, the plugin sees the same calls as in the abort of a single one. It must not wait in that, since the peer may be dead. So a send from *before* such an abort is not waited for.

**Test.** `tests/reproducers/edges/plugin_v10_loses_a_last_send_after_an_abort.py`.

# Under NCCL's interface 10, an earlier abort loses a forked worker's last send

Status: open

**Found by** an independent check of the promises.

**How it showed.** As X9, under interface 10, if the worker had aborted another communicator at any earlier time. Its last send was reported as done, it exited with 0, and its peer hung.

**Cause.** The mark of an abort was cleared only as a communicator ended. Interface 10 shows that only when *all* connections are closed, so the mark lasted until the orderly end.

**Test.** `tests/reproducers/edges/plugin_v10_loses_a_last_send_after_an_abort.py`.

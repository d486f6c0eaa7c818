# `stop()` on SIGTERM ended the training for good

**Found by** an independent check of the checkpoints.

**How it showed.** Pre-empted at 22 of 100, the requeued job finished at 22 with exit code 0. K6 is the same bug.

**Cause.** A leaving host saves at each entry, and those files held the stop.

**Fix.** Each attempt's first call says whether some rank's host has a notice while its script handles a signal. If a loop then ends early, by `stop()` or `break`, each rank first copies its state, with the loop open. The job's files hold that copy until the next update, and heals pass it on. To reopen the loop as the file is read was simpler but wrong: the file would hold what the lines after the loop had done, and they would run again. To write no file would leave the host waiting for one.

**Test.** `test_only_a_stop_that_may_answer_a_pre_emption_is_undone` in `tests/checkpoint/test_resumed_places.py`, and the reproducer.

**Cost.** One copy of the state in host memory after such a stop. If a script with a handler stops for a reason of its own during a pre-emption, that stop is undone too. A stop at a time limit, with no notice, is still final.

# A SIGTERM between two epochs ended an unfinished job with 0

Status: fixed

**Found by** an independent check of the fixes to pre-emption.

**How it showed.** The signal ended a child that fed the loop over epochs. The job exited with 0 after 5 of 15 iterations, and with no checkpoint.

**Cause.** [PL3](../open/PL3-a-schedulers-signal-in-the-final-save.md)'s fix took the end of any loop for the end of training. We had seen that a child may feed the iterations, and missed that it may feed the epochs.

**Fix.** That is undone. To train some minutes again is better than to stop early with 0.

**Test.** `tests/reproducers/core/notice_between_epochs_exits_0_unfinished.py`.

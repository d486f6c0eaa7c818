# A scheduler's SIGTERM in `Replica`'s final save has the last commits made again

Status: open

**Found by** an independent check of the promises.

**How it shows.** All processes get the signal after the last commit. The ranks write their model, the launchers exit with 143, and the next launch goes on from the last periodic checkpoint.

**Cause.** A rank that has put the signal off counts as signalled, and `Replica` saves only as it enters an iteration.

**Tried, and undone.** A rank counted as finished if its loop had ended before the signal. But that loop need not be the last, so [an unfinished job exited with 0](../fixed/SG1-an-unfinished-job-exits-with-0.md).

**Left to try.** Keep the 143, and save the state in which the last loop ended, as N4's fix does.

**Test.** `tests/reproducers/core/schedulers_notice_in_the_final_save_trains_again.py`, expected to fail.

# A scheduler's SIGTERM in `Replica`'s final save had the job trained again

Status: fixed

**Found by** an independent check of the promises.

**How it showed.** All processes got the signal after the last commit. The ranks wrote their model, the launchers exited with 143, and the next launch made all iterations again.

**Cause.** A rank that had put the signal off counted as signalled, though its program never had it.

**Fix.** A rank ends by itself if `Replica`'s loop had ended before the signal, and that is still held. A held signal alone is not enough: it may have ended a child that feeds the loop.

**Test.** `core/schedulers_notice_in_the_final_save_trains_again.py` in `tests/reproducers`.

# A host that slept through a pre-emption is told that the job has finished

**Found by** an independent check of the fixes to pre-emption. It came with the fix of K23.

**How it showed.** The other hosts' programs leave their loops on SIGTERM, and close. The paused host wakes, its rank gets `Closed` after 10 of 1,000,000 iterations, and its launcher exits with 0.

**Cause.** Every `close()` left the note of a finished job in the folder, unless `Replica` had said otherwise.

**Fix.** A rank leaves that note only if it also tells its launcher that it ends by itself. One function decides both.

**Cost.** If every rank may have ended on a signal, a paused host waits for their next launch, as in d2df974d.

**Test.** `tests/reproducers/core/sleeper_takes_a_pre_emption_for_the_end.py`.

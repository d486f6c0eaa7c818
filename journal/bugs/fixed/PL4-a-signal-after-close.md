# A SIGTERM after `close()` had the job trained again

Status: fixed

**Found by** an independent check of the promises.

**How it showed.** The ranks had closed, and were writing their model. They finished, but the launchers exited with 143, and nothing had been saved.

**Cause.** The launcher let ranks finish only if none had been signalled, and only within 10 s.

**Fix.** Ranks that closed before the signal have finished if they exit with 0 while it is still kept from them.

**Test.** `core/notice_after_close_loses_the_last_commits.py` in `tests/reproducers`.

# `close()` waited for a held call's timeout

**Found by** an independent check of the promises (PA8).

**How it showed.** It hung while such a call had a callback.

**Cause.** Closing ended only unanswered calls.

**Fix.** That of PA1.

**Test.** The reproducers of PA8 in `tests/reproducers/bugs.txt`.

**Cost.** None of its own.

# A rank that waited for its SIGTERM handler never got it

**Found by** an independent check of the fixes that keep the last copy. It was a regression.

**How it showed.** The program polled its handler's flag between iterations. The scheduler killed it, and 0 of 20 commits were kept.

**Cause.** The launcher waited for the busy rank, and the handler for the launcher.

**Fix.** A handler is put off for at most `patience` between iterations (`reprieve.rs`). If only launchers get the signal they still hold it, since they can't tell this wait from an evaluation.

**Test.** Its reproducer.

**Cost.** A handler that exits loses the state if the signal comes in longer work between iterations, as in the last release.

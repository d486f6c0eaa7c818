# A rank that waits for its own SIGTERM handler may never get the signal

Partly fixed. At first: a rank that waited for its SIGTERM handler never got it.

**Found by** an independent check of the fixes that keep the last copy. It was a regression.

**How it showed.** The program polled its handler's flag between iterations. The scheduler killed it, and 0 of 20 commits were kept.

**Cause.** The launcher waited for the busy rank, and the handler for the launcher.

**Fix.** A handler is put off for at most `patience` between iterations (`reprieve.rs`). If only launchers get the signal they still hold it, since they can't tell this wait from an evaluation.

**Test.** Its reproducer.

**Cost.** A handler that exits loses the state if the signal comes in longer work between iterations, as in the last release.

**What is left.** If only the launchers get SIGTERM, such a rank waits until the scheduler kills: `copies/launcher_holds_the_signal_from_a_rank_that_waits.py`, expected to fail. To pass the signal on after `patience` would give [M3](M3-a-handler-runs-before-the-save.md)'s loss to every long evaluation, which is far commoner. No rule can tell the two apart: see [the design](../../design/which-state-is-saved.md).

**Tried.** A build that passes the signal on to a busy rank passed the reproducer. A program with no handler, in a long evaluation, then kept 0 of its 20 commits.

# An unfit host no longer gave way to a free spare

**Found by** an independent check of the fixes that keep the last copy. It was a regression.

**How it showed.** A rank had used up its restarts, its mate waited for it in Gloo, and the job stood still.

**Cause.** The host asked for a drain, which needs every rank to wait at an entry.

**Fix.** An unfit host's request needs only the pause, and no rank at work after a commit. Each shard still needs an heir or a file. A first try also asked that a holder be in an attempt, but a view ends that for the agent while the body still hangs.

**Test.** Both reproducers.

**Cost.** The spare takes over after `patience` and two iterations. A mate that hangs between iterations still blocks it.

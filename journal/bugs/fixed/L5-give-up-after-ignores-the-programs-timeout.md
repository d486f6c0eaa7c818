# `--give-up-after` ignored the program's `timeout`

Found by an independent check of the launcher.

**How it showed.** With `init(timeout=3600)`, a last copy that was cut off for 35 s was given up, and the job started from 0.

**Cause.** The launcher fixed the default from the environment, before any rank had called `init`.

**Fix.** Offers carry the ranks' `timeout`, and the root takes half of the longest. Spares learn it with the view, so they don't leave sooner either.

**Test.** The reproducer, `give_up_after_ignores_the_programs_timeout`.

**Cost.** None.

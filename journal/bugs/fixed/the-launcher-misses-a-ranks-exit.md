# The launcher misses a rank's exit, and never ends

**How it showed.** Once in CI, all four ranks of a job passed their checks, but the launcher of the host with two ranks never ended. 133 more runs of that job did not repeat it.
`driftsum run -n 4 -- sleep 0.02` on 22c44a5d then hung once in 6,143 runs. We had first suspected the day's changes to closing, which were innocent.

**Cause.** The launcher took its pending signals, reaped its children, and took its signals again. A `SIGCHLD` that came between the last two was dropped.
Without `--restart` the launcher has no timer, so nothing woke it if that was its last rank.

**Fix.** It reaps again for as long as another `SIGCHLD` has come.

**Test.** `tests/launcher/test_reaping.py` widens the gap with `strace`.

**Cost.** None.

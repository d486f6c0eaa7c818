# A replacement joins a program's second job with the first one's code

Status: open

**Found by** an independent check of the core and memory limits.

**How it shows.** A program runs two jobs in turn, with rates 1 and 100. One rank is killed in the second. Its replacement's first `init()` joins the second job, and trains there with the first one's rate. The control has no kill.

**Cause,** from reading: Which runs a process has closed is known only in its memory (`CLOSED_RUNS`, `crates/driftsum/src/session/lifecycle.rs:27`, `:321`). - **Fix.** Let a hello say how many jobs of this name the process has closed, and refuse one whose count is not the run's. Or, where something restarts ranks, refuse a second `init` under the same name at once.

**Test.** `tests/reproducers/core/replacement_joins_the_next_job_with_the_first_ones_code.py`, expected to fail.

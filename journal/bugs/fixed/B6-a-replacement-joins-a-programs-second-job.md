# A replacement joins a program's second job with the first one's code

Status: fixed

**Found by** an independent check of the core and memory limits.

**How it shows.** A program runs two jobs in turn, with rates 1 and 100. One rank is killed in the second. Its replacement's first `init()` joins the second job, and trains there with the first one's rate. The control has no kill.

**Cause,** from reading: Which runs a process has closed is known only in its memory (`CLOSED_RUNS`, `crates/driftsum/src/session/lifecycle.rs:27`, `:321`).

**Fix.** Where something restarts ranks, a hello says whether the process has closed a job of this name and these settings, and a run records whether its ranks had. Such a run refuses a new process that has not, with `ConfigError`.

**Cost.** Jobs in turn with one name and the same settings can't take a replacement after the first job, even one that would skip it. They need a `job=` each, as the manual says. Jobs that separate processes run in turn under one name are still not told apart. Messages changed.

**Test.** `tests/reproducers/core/replacement_joins_the_next_job_with_the_first_ones_code.py`.

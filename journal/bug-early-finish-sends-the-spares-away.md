# One rank that exits with 0 early sends the spares away

Status: open

**How it showed.** By reading, and then in the launchers' simulation. The job may go on without that rank, but no dead host is replaced any more, and
`--restart-job` starts nothing again.

**Cause.** Launchers take the first success for the end of the job.

**Fix.** None yet. One seems possible, and was designed but not written. At the usual end, hosts finish one by one while a rank still saves the model. A
spare must not take those hosts' places, and the job must never start again. Only a commit beyond the count at which the first rank finished shows that
the job goes on. So launchers would gossip the furthest commit, and take the end back when it passes that count. But the end is what keeps the next
launch's launchers out, and that rule relies on its being final. Spares would also have to stay until the last host has gone, and a whole restart would
need a host for the rank that left. A mistake there trains a finished job again, which is worse than this bug. To take a host out, send its launcher
SIGTERM.

**Test.** `crates/cli/src/run/gossip/tests.rs`: `still_open_one_rank_that_finishes_early_sends_the_spares_away`.

**Cost.** None.

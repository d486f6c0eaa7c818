# One rank that exits with 0 early sends the spares away

Status: open

**How it showed.** By reading, and then in the launchers' simulation. The job may go on without that rank, but no dead host is replaced any more, and
`--restart-job` starts nothing again.

**Cause.** Launchers take the first success for the end of the job.

**Fix.** None yet. They would have to tell it from the usual end, at which hosts finish one by one while a rank still saves the model. A spare must
not take those hosts' places. To take a host out, send its launcher SIGTERM.

**Test.** `crates/cli/src/run/gossip/tests.rs`: `still_open_one_rank_that_finishes_early_sends_the_spares_away`.

**Cost.** None.

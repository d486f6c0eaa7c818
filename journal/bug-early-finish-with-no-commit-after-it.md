# A rank that exits with 0 early is taken for the job's end, unless a commit follows

Status: open

**How it showed.** By reading, as [the case that is fixed](bug-early-finish-sends-the-spares-away.md) was written. In a plain job the spares still leave at
the first success. In a transactional one they stay, but replace no host that dies before the next commit, unless the rest can make that commit without it.

**Cause.** Launchers know that a job goes on only by its commits. A plain job has none.

**Fix.** None was built for a plain job, whose ranks tell their launcher nothing of their steps. Steps would not be enough either, since ranks may use a
group of their own to save the results. In a transactional job, a host that dies before the next commit looks to the launchers like one that dies in the final
save, after which nothing may run again. To take a host out, send its launcher SIGTERM.

**Test.** `crates/cli/src/run/gossip/tests.rs`: `still_open_one_rank_that_finishes_early_sends_the_spares_away`, whose rank has no count of commits.

**Cost.** None.

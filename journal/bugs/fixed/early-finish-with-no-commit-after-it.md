# A rank that exits with 0 early is taken for the job's end, unless a commit follows

Status: fixed

**Fixed**, as far as it can be decided, by [formations](../../design/formations.md). In a transactional job, spares stay until every rank that takes part has finished. What is left is a stated limit: for two commits after a rank has finished, the job doesn't go back, and a plain job's spares leave with its first place.

**How it showed.** By reading, as [the case that is fixed](early-finish-sends-the-spares-away.md) was written. In a plain job the spares still leave at
the first success. In a transactional one they stay, but replace no host that dies before the next commit, unless the rest can make that commit without it.

**Cause.** Launchers know that a job goes on only by its commits. A plain job has none.

**Fix.** None was built for a plain job, whose ranks tell their launcher nothing of their steps. Steps would not be enough either, since ranks may use a
group of their own to save the results. In a transactional job, a host that dies before the next commit looks to the launchers like one that dies in the final
save, after which nothing may run again. To take a host out, send its launcher SIGTERM.

*For `--restart-job`, no fix can keep all the promises.* Take two programs that differ only in that the other ranks stop after iteration k, or go on. In both, rank 0 closes and exits with 0 after commit k, and all
other ranks are killed between that commit and their next call. Driftsum has seen the same calls in both. In the first, P123 forbids a new run. In the second, P99 requires one. This doesn't cover ranks that have already entered
the next iteration. They could tell their launcher so, which was not built.

*For spares, an attempt failed.* It let a spare of a transactional job claim a dead host's place after a finish, while any other place's host was heard. On real launchers, that mended a job that could not commit without the dead host.
But it harmed one that had really ended. A host died during the final save, in replicas of two that restart together. When the spare took its place, its healthy mate was killed in the middle of its own save, and never saved.
The spare also ran the program again, to wait for a job that was gone. The code was dropped. Leaving the mate alone was not tried: if the job does go on, it must be restarted to meet the spare.

**Test.** `crates/cli/src/run/gossip/tests.rs`: `still_open_one_rank_that_finishes_early_sends_the_spares_away`, whose rank has no count of commits.

**Cost.** None.

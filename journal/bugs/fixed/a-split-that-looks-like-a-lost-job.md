# The side of a split that has the spares can take the job for lost

Status: fixed

**Fixed** by [formations](../../design/formations.md). There is one electorate, and no run forms while the absent hosts could commit. The test is `test_spares_that_are_most_of_the_hosts_and_are_cut_off_harm_nothing`.

**How it showed.** In the launchers' simulation, as what is left of [spares replacing the side that trains](spares-replace-the-side-that-trains.md). One side of a split has most of the hostfile's hosts,
but no more than half of the working ones. It starts the job again, or ends it, if

- its ranks fail because the split has outlasted their `timeout`; or
- it has had no rank in the job for `--host-timeout`, as when it has only spares; or
- it has exactly half of the working hosts, and its spares have taken the places of all copies of a shard.

When the split heals, the other side follows, and the state is lost. No sum is wrong. This breaks P36 and P60.

**Cause.** That side sees exactly what it would see if the other side had lost power. For that, P99 promises a new run or an end within these times.

**Fix.** None can keep all the promises. Call that side B, and the other A. Take two histories that are the same until some moment:

1. A's hosts lose power for good.
2. A is cut off, trains on, and stays cut off for longer than any of the documented times.

No packet from A reaches B in either, so B acts alike in both. In the first, P99 requires B's launchers to exit with an error, or with `--restart-job` to start a new run, within a documented time.
So they do that in the second too. If they exit, B doesn't rejoin when the split heals, which breaks P36. If they start a new run, a job with no checkpoint begins again at iteration 0 while A's ranks live, which breaks P60.
Asking A for its consent only moves the failure to the first history. A longer wait only takes a longer split.

The argument doesn't fix how long B waits, or which run survives the healing. Waiting for ever would fail `spares_start_a_run_again_that_has_lost_all_of_its_hosts` and
`a_run_is_lost_once_spares_have_the_places_of_all_copies_of_a_shard`. Choosing between the two runs after the split was not tried: by then both may have written checkpoints, and the promises are already broken.

**Test.** `still_open_a_side_with_most_hosts_that_takes_the_job_for_lost_starts_it_again` in `crates/cli/src/run/gossip/tests.rs` passes for as long as the last two cases show.

A plain job shows it too, on real launchers: once B holds every place and its ranks have timed out, they begin a second job at step 0. [A's job survives the healing](a-plain-jobs-spares-pass-their-trial-in-a-new-job.md), but both run until then.

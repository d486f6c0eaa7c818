# The side of a split that has the spares can take the job for lost

Status: open

**How it showed.** In the launchers' simulation, as what is left of [spares replacing the side that trains](bug-spares-replace-the-side-that-trains.md). One side of a split has most of the hostfile's hosts,
but no more than half of the working ones. It starts the job again, or ends it, if

- its ranks fail because the split has outlasted their `timeout`; or
- it has had no rank in the job for `--host-timeout`, as when it has only spares; or
- it has exactly half of the working hosts, and its spares have taken the places of all copies of a shard.

When the split heals, the other side follows, and the state is lost. No sum is wrong. This breaks P36 and P60.

**Cause.** That side sees exactly what it would see if the other side had lost power. For that, P99 promises a new run or an end within these times.

**Fix.** None is possible while the split lasts, since any rule acts alike in both cases. Waiting for ever would fail `spares_start_a_run_again_that_has_lost_all_of_its_hosts` and
`a_run_is_lost_once_spares_have_the_places_of_all_copies_of_a_shard`. Choosing between the two runs after the split was not tried: by then both may have written checkpoints.

**Test.** `still_open_a_side_with_most_hosts_that_takes_the_job_for_lost_starts_it_again` in `crates/cli/src/run/gossip/tests.rs` passes for as long as the last two cases show.

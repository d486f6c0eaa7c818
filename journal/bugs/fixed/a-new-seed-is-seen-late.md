# A replacement drew another replica's random numbers, if the script had lately seeded the two apart

Status: fixed

**How it showed.** A script seeded two replicas alike, and in iteration 3 apart. One was killed in iteration 4. From then on both drew the same numbers, with no
error. An independent check found it in [the fix for generators](restart-splits-generators.md).

**Cause.** The job learnt which ranks draw alike only when it compared the replicas, by default in every 200th iteration, and never while a replica was out. Nobody else knows a dead rank's last seed.

**Fix.** The ranks exchange their generators' digests before every body, and again before they vote. The second counts only if the attempt commits, since an abort undoes the body's seeds. A rank that is out
stays with those that it was alike with, until they part. Two replacements would still both have started from the script's first seed, so one that is back at a state which it shared with ranks that are now apart takes a new seed.

No exchange can cover a seeding that the lost rank never reported: one in `on_commit` or between loops that it didn't outlive until the next body, or one that it missed while it was out. It then counts as alike with those that it
was alike with before, unless those have parted.

**Test.** In `tests/test_replica_leftovers.py`: `test_ranks_that_were_seeded_apart_in_the_middle_of_a_run_stay_apart`, `test_a_seed_is_known_from_the_next_vote_or_body_on` and
`test_replacements_stay_apart_though_a_replica_was_out_at_the_seeding`.

**Cost.** Two more steps of all ranks in every iteration, each of 32 bytes for each rank of the job, and one more with each comparison. The digests take about 0.9 ms of CPU in each iteration. With the steps, an iteration of one 64 x 64 layer took 4.1 ms in place of 1.4 ms with 2 ranks, and 6.4 ms in place of 4.6 ms with 4. Those are medians of five runs of 200 iterations, with the exchanges turned on and off in turn, on one busy host and a development build. Between hosts each step adds the network's latency. No body begins until all ranks have entered the attempt. The state that a heal carries has two more parts.

**Attempts to break it.** An independent check read the two new steps, and ran jobs of three replicas whose ranks entered up to 0.3 s apart, with a few kills and pauses, and with and without Gloo inside. None hung. It didn't check the random numbers there.

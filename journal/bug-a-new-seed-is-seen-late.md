# A replacement drew another replica's random numbers, if the script had lately seeded the two apart

Status: open

**How it showed.** A script seeded two replicas alike, and in iteration 3 apart. One was killed in iteration 4. From then on both drew the same numbers, with no
error. An independent check found it in [the fix for generators](bug-restart-splits-generators.md).

**Cause.** The job learns which ranks draw alike only when it compares the replicas, by default in every 200th iteration. Nobody else knows a dead rank's last seed.

**Fix.** None yet. Exchanging the digests in every attempt would close it, for one more step of all ranks in each iteration. That changes the calls of every
script, and there was no time to test it. The earlier fix stays, since without it the ranks of a tensor-parallel group come to hold different models.

**Test.** `test_ranks_that_were_seeded_apart_in_the_middle_of_a_run_stay_apart` in `tests/test_replica_leftovers.py`, which is expected to fail.

**Cost.** None known.

# With `--restart-job`, a spare had a job trained again whose ranks had all closed

Status: fixed

**How it showed.** By reading, and then with real launchers. All ranks closed, and exited with an error. Their replacements took longer than
`--host-timeout` to reach `init`. A spare then started a new run, though [such a job must never train again](launcher-trains-again-from-0.md).

**Cause.** Any launcher could declare a run lost once no host had had a rank in it for `--host-timeout`. Only the ranks' own launchers know that they
had closed, and a spare often came first.

**Fix.** A spare leaves that decision to the hosts that have ranks, for as long as it hears one.

**Test.** `tests/test_launcher_verdicts.py`: `test_a_spare_does_not_have_a_job_trained_again_that_failed_after_closing`. `crates/cli/src/run/gossip/tests.rs`:
`a_spare_does_not_start_a_run_again_whose_ranks_had_all_closed`. The one after it checks that spares alone can still start a run again.

**Cost.** None known.

**Attempts to break it.** An independent check found no second run when a rank was out as the others closed and failed, or when a host died in a final save that the others completed.
But [a spare that had taken a dead host's place](spare-in-a-dead-hosts-place-trains-again.md) still started one, which is now fixed too.

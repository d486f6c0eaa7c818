# A paused host missed the second of two hosts that left

Status: fixed

**Found by** CI, in which `test_without_restart_job_the_loss_of_most_hosts_is_an_error` failed once.

**How it showed.** Two hosts left in good order while the third was paused. It then waited for them, as for hosts that may be cut off. With the spares paused too, 4 of 8 runs did.

**Cause.** News of deaths is gossip, which waits for the ack of the last on its topic. The second leaver had passed on the first's death, and exited with its own still queued. We first guessed that the paused host lost unread bytes with the connection.

**Fix.** An agent that has given its seat up sends its last messages without waiting for acks, even on a dead path.

**Test.** `test_a_paused_host_hears_of_each_host_that_leaves_meanwhile` in `tests/launcher/test_plain_jobs.py`. A like script passed 12 of 12 runs, with pauses of up to 3 s before the signal.

## A second cause

That test failed again in CI under load, and in 5 of 88 runs with several jobs on one core. This time the paused host had heard of both deaths.

**Cause.** The two hosts had left before they reported to a view change. The survivor then sponsored a spare for one of their places, though with two of three voters dead no view could follow.
A host that may have accepted a new elector can't vouch in a formation. So the formation did not believe the deaths, and waited for hosts that had said that they leave.

**Fix.** A voter that knows most voters to be dead sponsors nobody. Of 40 runs with debug logs, the one that failed was the only one that sponsored. After the fix 84 of 84 passed, two of them with the same order of events.
A spare's claim that is handled in the same turn as the deaths can still have the old effect.

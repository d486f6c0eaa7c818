# A program's next job waited for `timeout` if a rank had failed between the two

**Fixed** by leaving that wait to the launcher.

**How it showed.** A test passed, but always took 122 s, and its `timeout` was 120. Under `driftsum run --restart`, rank 0 failed just after closing the first job.
Rank 1's next `init` then stood still until `timeout`, raised, and was restarted.

**The cause.** Two mechanisms kept the next agent off the last one's port. The rank waited for the old agent to end before it started a new one. The launcher held a new agent back, and
told the old one that it was superseded. Only that word ends an agent that lacks a failed rank, and the rank's wait kept it from ever coming.

**The fix.** Under a launcher the rank doesn't wait. `test_ranks_go_on_to_their_second_job_after_one_has_died_before_it` now fails on a `Timeout`.

# A step waited for `timeout` on ranks that had closed

Status: fixed

**How it showed.** Two of three hosts closed 15 ms apart, and each agent was killed 40 ms later. The third rank got `NoQuorum` seconds later, where it
was owed `TooManyMissing` within one.

**Cause.** A host's own departure waited out the 100 ms between two announcements.

**Fix.** A host announces at once that its last rank has gone. An agent that is killed before it has read `Close` still looks crashed.

**Test.** `a_host_says_that_its_last_rank_has_closed_before_a_launcher_can_kill_it`, in `crates/protocol/tests/membership/failures.rs`.

**Cost.** At the end of a job, up to one more message from each host to each neighbour.

**Attempts to break it.** An independent check read the fix, and ran its test. It tried nothing more.

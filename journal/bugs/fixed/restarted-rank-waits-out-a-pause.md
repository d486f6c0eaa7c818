# While half of the hosts were paused, ranks that crashed in turn were not taken back, and the job ended

Status: fixed

**How it showed.** In a test of membership alone, two of four hosts were paused. A rank that was restarted on a third was kept waiting. Once the fourth
host's rank has crashed too, neither agent has a rank, and both exit after a minute.

**Cause.** [The fix for relaunches](dead-run-swallows-its-relaunch.md) took any run without a majority for dead, also if the missing hosts were only silent.

**Fix.** An agent takes its restarted ranks in if the silent hosts may return, and would be no majority by themselves (`Run::keeps_its_vote`). It stops doing
so once a new agent has claimed one of them, which is what a relaunch does.

**Test.** `ranks_that_crash_in_turn_during_a_long_pause_of_half_of_the_hosts_are_taken_back` and
`a_claim_to_a_silent_host_shows_that_a_new_rank_belongs_to_a_relaunch`, in `crates/protocol/tests/membership/failures.rs`.

**Cost.** Suppose that half of the hosts lose power, and a relaunch reaches an old agent while an old rank still lives, and before any such claim. That rank
then waits in the old run until `timeout`, which [breaks no promise](../open/replacements-look-like-a-relaunch.md).

**Attempts to break it.** A second reader, who only read it, found no wrong sum. They noted that no test shows the cost above.

**Attempts to break it.** An independent check only read the fix, and found no fault beyond that cost.

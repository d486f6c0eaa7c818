# A crash while half of the hosts are paused ended the job after a minute

Status: fixed

**How it showed.** On real processes, one agent of two was paused for 68 s. The other host's rank was killed, and restarted 3 s later. That host's agent
exited, and the rank that woke got `NoQuorum`.

**Cause.** An agent that hears of no rank can't tell a pause of the others from a power cut, and so can't tell a restarted rank from a relaunch. It keeps
the process waiting, and exits after a minute, with a vote that the job needs.

**Fix.** A relaunch also starts agents in place of the lost ones, and they greet the seeds. So the agent still keeps the process waiting, but stays for it: until a minute after it last asked,
and at most for `timeout`. If an agent from outside the view asks for a place, the old minute applies. So [a pause in which the paused host is replaced
too](../open/replacements-look-like-a-relaunch.md) is still open.

**Test.** In `crates/protocol/tests/membership/failures.rs`: `ranks_that_crash_together_during_a_long_pause_of_half_of_the_hosts_are_taken_back`, with a pause of 500 s. The two
tests after it show that a relaunch still starts, and that the agent does end.

**Cost.** After a power cut, a relaunch that keeps some old seeds, all of which stay silent, waits for the old agent up to `timeout`, and not a minute. A `DRIFTSUM_JOB` of its own avoids that.

**Attempts to break it.** An independent check ran it on real processes: the job went on after a pause of 75 s, the agent left a minute after the waiting process was killed, and a relaunch
with the same seeds started after a minute. In membership alone it tried relaunches on 2 to 16 hosts, of which one or half had lost power, with and without the seed, and with a host rebooted or moved.
None took longer than before, unless the seed had moved. [That was a new bug](relaunch-with-other-seeds-waits-out-the-timeout.md).

# The simulator's check gave a relaunch 30 s, where old agents may stay for a minute

Status: fixed

**How it showed.** `driftsum sim --seed 741001147` was stuck in recovery. One of three hosts loses power, and the ranks of the other two are killed before a view change. All are started again. Seed 741021006 is alike, and those were the only two failures in 135,000 fresh seeds of all families at 3414a06. Both are among its 10,000 of `plain`.

**Cause.** The two old agents can't tell the power cut from a pause, so they stay for a minute, as [P51](../../../docs/reference/promises.md) allows. The new ranks wait for them.
The check allowed that minute only when agents were all that was left.

**Fix.** To allow the minute everywhere would hide real stalls. So recovery gets only the seconds, at most 60, in which no voter has a rank, and some voter's view has a member on a host that
is gone from its address, and never refused that voter's dial. The check takes that from the simulated world, and not from an agent's opinion. In that state it also restarts a host
that was to stay dead, since the run is over and the next needs all hosts.

**Test.** `a_relaunch_starts_once_the_old_agents_have_outwaited_a_host_without_power`. It catches the mutation `stay-in-the-way-of-a-relaunch`. Both seeds pass, and so does 1752001690, in which a host
was killed and moved before anybody had dialled it again.

**Cost.** None known.

**Attempts to break it.** An independent check ran eleven of the simulator's mutations, eight of which break progress. All were still caught, and so was a change that makes agents doubt for 100 s.
In 12,000 seeds of five families, no run that got extra time then recovered as the same run, so it hid no stall of a job that could go on. One slack remains: the 30 s come on top of the
doubt, so by this rule old agents could stay for up to 90 s after the faults stop. The other mutations were not run again.

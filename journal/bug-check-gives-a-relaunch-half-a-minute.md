# The simulator's check gives a relaunch 30 s, where old agents may stay for a minute

Status: open

**How it showed.** `driftsum sim --seed 741001147` is stuck in recovery. One of three hosts loses power, and the ranks of the other two are killed before a view change. All are started again. Seed 741021006 is alike, and those are the only two failures in 135,000 fresh seeds of all families at 3414a06. Both are among its 10,000 of `plain`.

**Cause.** The two old agents can't tell the power cut from a pause, so they stay for a minute, as [P51](../docs/promises.md) allows. The new ranks wait for them.
The check allows that minute only when agents are all that is left. In a trial that allowed it everywhere, both jobs started over after 61 or 62 s, and the seeds passed.

**Fix.** None yet. To allow the minute everywhere would hide real stalls. It should count only while an agent without ranks has cause for its doubt, which needs a second reader and a run of the mutations.

**Test.** `still_open_a_relaunch_that_waits_a_minute_for_old_agents_fails_the_check`.

**Cost.** A sweep of fresh seeds can fail without a broken promise.

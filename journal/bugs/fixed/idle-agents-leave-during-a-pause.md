# A pause of 4 s was final while most hosts waited for their ranks to be restarted

Status: fixed

**How it showed.** Of three replicas on three hosts, two crashed, and the third's host paused for 4 s. Both idle agents exited after 1.4 s, and the
restarted ranks never got in.

**Cause.** An idle agent doubted that the job was over only if most of its neighbours were silent, and idle agents vouched for each other. The
simulator excused this, as a lost quorum.

**Fix.** An agent whose ranks may be restarted also stays while a neighbour with a member doesn't answer: up to a minute if that is silent, and up to
`patience` if it refuses connections. An agent that wakes may say that it has ranks before it has read that they died, so news that revives must be
confirmed before a new process is let in. The simulator now checks the wait.

**Test.** In the simulator's `regressions/partings.rs`, `idle_agents_outwait_the_only_host_that_has_a_member`; the mutation
`leave-while-a-member-is-silent`.

**Cost.** Such an agent can't tell a pause from a power cut. After a power cut it stays for a minute and not two seconds, and a relaunch on its host
waits for it. If all ranks crash and some agents are killed too, the other agents stay for `patience`. Ranks that close, and jobs with `replacements`
off, keep the two seconds.

**Attempts to break it.** An independent check ran fresh seeds of every family, and none failed. On real processes, [a pause of over a
minute](crash-during-a-long-pause-ends-the-job.md) still ended a job on two hosts.

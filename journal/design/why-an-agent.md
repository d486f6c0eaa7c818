# Why there is an agent

**The problem.** In a ring each rank is tied to one NIC and must run for anybody's data to move. With one NIC of four at a
tenth, Gloo took 15.5 times the floor and Open MPI 15.9, although the host still had three quarters of its bandwidth. And
a rank that is late, stopped or stuck in Python's lock holds up data that is not even its own.

**Options.** These were weighed, not built.

| where the networking runs | why not |
|---|---|
| a thread in each rank | It stops and dies with its rank. Ranks would still have to share NICs and add locally, and 8 ranks a host make 8 times the voters. |
| a thread in the host's first rank | That rank's crash takes out the host. |
| a system service | It needs root to install, and mixes users and versions. |
| **a process for each host and job** | It costs a copy in, a copy out and two wake-ups a step, and it must be invisible. |

The copies are the real price. They overlap the network, and on unshaped links they are the largest cost
([fast-links.md](fast-links.md)).

**Keeping it invisible.**

- *Who starts it.* Binding the abstract socket is the election, and the winner hands the listening socket to the agent.
  Letting every rank start an agent and the losers exit would run 8 processes for one, and leave ranks unable to tell
  a slow start from a failed one.
- *Its log.* Inheriting standard error makes `subprocess.run` wait for the agent, and a file is never looked at. So each
  rank lends its standard error in its greeting, and the agent lets go of it when the rank goes.
- *A rank's death.* A data loader's forked workers can keep the rank's socket open, so the agent watches a pidfd too.

**What I got wrong.** I took the race at the agent's exit for one about the socket's name. The first test of it, `close()`
and then `init()`, got step 1 instead of step 0: the new rank had joined the old job, whose agent was lingering in case
its vote was needed. Reading that code showed worse. A rank that arrived during the agent's farewell cancelled the exit,
but not membership's end, so that agent would never have served or left. Now a newcomer waits while the job may be
ending (`Membership::welcomes`). That delays the replacement of a rank that closed by up to 2 s. It was
not enough for ranks that close further apart than that: see [which job a rank joins](which-job-a-rank-joins.md).

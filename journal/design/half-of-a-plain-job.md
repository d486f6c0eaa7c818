# What does a plain job do once half of its agents have died?

**The problem.** A transactional job forms a new run from its state. A plain job has none that agents know of, so its formation could only start all ranks again. Under `--restart` alone that
killed working ranks, and a script with no checkpoint trained from 0. It took no more than draining one of two hosts, or one agent's crash there. An independent check found it.

| option | result |
|---|---|
| A drained host's agent stays for its vote | Built first. It covered one case: a drain with no spare. The next launcher couldn't adopt that agent, and so killed no hung rank there. A second fix, for a drain beside a spare, failed a seed. |
| A formation that takes a plain job's ranks over | Not built. Offers would need every group's cut, which is a second view change. |
| **Half is a majority if the other half has died before a witness** | 40 lines in `Voters` and `Agreement`, and the first option's 35 are gone. It covers a drain, an agent's crash, a reboot and `driftsum evict`, with spares or without. |

**Why it is safe.** Any majority shares a host with any half. Two opposite halves share none, but a host that counts one half has seen the other die, so only one of them ever decides.
Silence and refused connections are no witnesses. An operator who evicts both sides of a split from each other breaks it, as that breaks a formation.

**More than half** can't be decided: the dead may have chosen a view without the survivors, and have done steps in it. Only `--restart-job` now starts such a job again. Otherwise the survivors get
`NoQuorum`, with their memory whole. In 6,000 seeds of `outages`, 32 end so. In the first 1,500, the jobs that start again fell from 328 to 299.

An independent check then killed every agent at once. No new agent had been in the run, so they started the job again, and killed ranks that had caught `AgentLost`. A rank that is older than its agent now forbids that too.

## Found on the way

80,000 fresh seeds of `outages` and `consents` found more. The 18,200 before them had found none of these, so that sweep was too small to show that no state is lost.

| seed | what | verdict |
|---|---|---|
| 29000605631 | Without `--restart-job`, a job gave up a last copy on a silent host after half of `timeout`, and ended. The manual says that it waits. | **Lost state.** The planner used the default of `--give-up-after` for every job, and the checker allowed the same. Both now demand `--restart-job`. |
| 28000724248 | A place's old host and its spare each held one shard. The spare won the place since it voted, though the old host had the last copy of its shard. | **Lost state.** A last copy now wins. |
| 28000735226 | A dropped rank was killed as hung, after the only other holder had closed. | **Lost state.** The closer's host now says so. |
| 29000738281 | A host woke and committed the iteration in flight, just as a run formed without it and lost its only holder. The host gave its place up for that newer run. | **Lost state.** It now waits for that run's first commit. |
| 28000705792, 28000720257 | Under `--restart-job` a plain job started again 3 s after a one-way cut had held its view change up. | It now waits for `--give-up-after` while enough voters live. |
| 28000737988 | Hosts that had booted started a plain job again, while its survivor was cut off. | Without `--restart-job` they wait. |
| 28000739362 | A run of replacements said that the state was lost. | The checker wanted their placeholder for a state to have been committed. |
| 28000601336 | A host paused as it formed a run, and installed that 19 s later. The checker compared its members with ranks that had since gone on in a newer run. | The checker was wrong: that run can commit nothing, which it still checks. |
| 28000603974 | A killed process's connection arrived after its successor's, and was refused. | The simulator took the refusal for the successor's. |

A worry that a view change might give one spare two places came to nothing: `Agreement::proposal` keeps one claim of each agent.

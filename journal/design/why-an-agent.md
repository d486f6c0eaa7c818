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

## When an agent starts and ends

- **Start.** Ranks in one network namespace with the same user, `DRIFTSUM_TOKEN`, `DRIFTSUM_HOST`, `DRIFTSUM_PORT`
  and [job name](../../docs/reference/settings.md#several-jobs-on-one-machine) look for the same abstract Unix socket. Whoever binds it first runs `driftsum agent`, which takes its NICs, seeds
  and timeout from that rank. If the agent cannot start, every rank gets the reason as an error.
  If the job cannot start, as when two processes claim a rank, those that come within 3 s are told so. Later ones wait for a new agent, and try afresh.
- **Independence.** It runs in a Unix session of its own, as a daemon, so it survives the rank that started it, and that
  rank's process group. It does end with a container, a control group or a Slurm step, so ranks in different ones get an agent each, and count as
  different hosts. If `DRIFTSUM_PORT` is set, the first has that port, and the others take default ones. One agent a machine is faster: for that, give all
  the same `DRIFTSUM_HOST`, and end no container before the job. Under `driftsum run --restart` a host's ranks always share one.
- **End.** It leaves about 1.5 s after the job's last rank, on any host, and at once if it is the only host. If most
  other hosts are silent, or its own ranks crashed and a host with a member doesn't answer, it can't tell whether the job is over, and stays for up to a minute (or `timeout`, if that is less).
  Under `driftsum run --restart` it stays until the job is over or the launcher leaves. Ranks that
  call `init()` while a job is ending wait for that, and start a new job. So does a process that has
  [closed](../../docs/reference/api.md#leaving) the job, however long the others take. Its sockets and memory have no names in the
  file system, so nothing is left even after SIGKILL.
- **Signals.** SIGTERM, SIGINT and SIGHUP end it once its own ranks have gone, so that they can still take a checkpoint.
  SIGUSR1 and SIGUSR2 are ignored.

## Its log

A healthy job prints nothing. Anything else goes to the standard error of the host's lowest connected rank. Lines are
dropped while no rank is connected, or while that rank's pipe is full. A thread of its own writes them, so a full disk or a terminal that nobody
reads costs only lines. If a rank's standard streams are closed, `init` opens `/dev/null` in their place.

| variable | meaning |
|---|---|
| `DRIFTSUM_LOG` | a level, such as `debug`, or levels by module: `warn,driftsum_agent::net=trace` |
| `DRIFTSUM_LOG_FILE` | a file to append to instead, which loses nothing unless writes fail, or fall 65,536 lines behind |

If either can't be used, the agent warns, and goes on with the default.

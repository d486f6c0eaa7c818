# When a few hosts die, most of the others connect to each seed

Status: fixed

**Fixed** by [leaving the search to a dead host's nearest neighbours](../../design/control-traffic.md#formations). The test is `few_hosts_probe_a_seed_when_a_few_die`. A host that wakes from a long pause may still have extra peers for a while.

**How it showed.** `python -m testing.checks.paced FOLDER 2 --seconds 120` ended with an agent that had 82 sockets, where its bound is 49.5. All sums were right, and the job was whole again in time.
In the last faults, host 0, which is a seed, had been paused for 31 s while two other hosts lost their agents. [P10](../../../docs/reference/promises.md) says that no host handles more than about sqrt(hosts) peers' messages.

That record doesn't name the agent, so those faults were repeated with hosts of one rank, and each agent's connections were listed every 1.5 s:

| hosts | who was paused | its peers before | at most, after it woke | 20 s after it woke |
|---|---|---|---|---|
| 125 | a seed | 22 | 75, with 81 sockets | 24 or fewer |
| 64 | a seed | 18 | 53 | 20 or fewer |
| 64 | another host | 18 | 36 | 20 or fewer |

So nothing leaks. Most of the seed's extra peers were the rows and columns of the two dead hosts.

**Cause.** Every voter that a dead agent's machine has refused probes up to three seeds twice a second, until a view leaves that agent out (`Run::searches`). A dead host has about 2 sqrt(hosts)
neighbours, so a few deaths bring in most of the job. A paused seed holds that view change up for `patience`, and finds all of those connections waiting when it wakes.

A paused host that is no seed gains peers too, though fewer. By reading, they are the relays through which its neighbours tried to reach it, and the sponsors that it asks in turn. That was not confirmed, nor was it measured how their number grows.

**Fix.** None yet. If a refusal no longer starts a search, 3 hosts probe the seed in the test, instead of 185, and the other tests of membership pass. But that search is how the job finds a replacement that
has only itself for a seed, while its dead host is still in the view. So a fix must leave it to a few of the dead host's neighbours.

**Test.** `still_open_most_hosts_probe_a_seed_when_a_few_die` in `crates/protocol/tests/membership/open.rs` kills 8 of 256 hosts. It doesn't cover the host that is no seed. `paced` keeps its bound, so it can fail after such faults.

**Cost.** For some seconds, a seed has a connection and a greeting from up to every host, as it has at start-up. No wrong sum or stall was seen to follow. More seeds spread the probes.

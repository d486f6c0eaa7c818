# The last open seeds

Two sweeps of five million seeds had left eight failures ([silence-in-rounds](silence-in-rounds.md)). They came from five faults and two wrong checks.

## A storm of copies (1500152497)

Three hosts were cut off, and searched among themselves for a way to a fourth. A host with a slow NIC sends each commit ack on two lanes, and relays did so too.
A search had four hops and began again every 0.4 s, so the bursts grew from 246 packets to 1,021, 7,191 and 17,275, until the NICs were full.

It is rare because no relay is sought for a host that has missed the latest liveness round. The cut has to come in the middle of a round, after the destination has answered.

| option | |
|---|---|
| no second lane for relayed acks | It would end this storm, but hedges make copies too, more slowly. And a step that goes round a slow path would lose the second lane. |
| relays remember what they have passed on | It needs a table and an expiry, and a search must be able to pass the same host again. |
| **copy only on the first two hops, and merge the copies when a search begins again** | Chosen. Every copy ends its search where that began, so the merge needs no state, and it holds whatever made the copies. Hedges had the first rule already. |

Copies come back in 11% of the seeds of `cuts`, and in 1% of the others'. We failed to write a case that makes the storm itself: two drafts, with slow NICs and a partition, had
copies in 0 of 300 and 2 of 150 runs. So a unit test guards the merge.

The seed never ended, although runs have a limit of 30 million events: each event walked the whole queue. A run now fails if an agent sends 1,000 control packets for each
host within a second, with nothing to tell its ranks. In 15,000 seeds, 2% came to 64 of those and one to 128.

## A job that ends without a quorum (10500153863, 1400478294, 1400540449)

Commits need no view change, so a job whose working ranks survive can finish without a quorum. `QuorumLost` was given for any member on a dead host, and now only for a host that is in the sum.

That alone turned the first seed into the second: a replacement that nobody can admit waited for its `timeout`. We considered three ways to tell it.

- *As soon as it knows that the quorum is dead.* That misses hosts that lost power. And a new agent may only have met the remains of an earlier job, which it should outlast.
- *`Closed`, as a view would say.* That needs the count of commits, which only a view makes certain.
- ***`NoQuorum`, 5 s after all working ranks have left.*** Chosen. A voter without a quorum answers a claim with the departures, so no message is new.

Our first draft waited for every rank that the view calls current. But a member of an absent replica stays current until the next view, and it was on the dead host.

## A deaf host's greeting (9400094664)

Any packet counted as a sign of life. A host that has gone deaf gets one burst through on each lane that was idle, so whenever it turns to somebody new, its eviction begins again.
Spares had met this before, and were made to wait. Now a ping or a greeting counts only if it carries an ack, which shows that its sender hears. We still count the messages of steps
and of liveness rounds: they go to neighbours, whose lanes stall at once.

## Rails that only seem unequal (22500151068)

`max_slowdown` weighs each NIC by the best rate that its rail has been seen to reach. One slow peer kept a rail at 49 Mbit/s and the other at 82, of 144 each. So losing the second
looked like losing two thirds. Rails within a factor of 3 now count alike. The price: a host with rails of 100 and 40 Gbit/s that loses the first takes itself for half as fast, and may stay in.

## Two wrong checks (9400026197, 22400306698)

Both had come to pass by timing. We changed the checks, and ran the seeds at the commit where they had failed: see [failed-runs](../checking/failed-runs.md).

## The next sweep

At ad45ca7, 3 of 4,359,500 fresh seeds failed, on 48 separate VMs. We had meant to run five million, but the VMs' speeds differed by a factor of two, and the time was fixed. All three
fail at 681f780 too, so these fixes didn't cause them. Two were again a replacement that could not learn that the run was over. So the rate has not fallen by much: 3 in 4.4 million, after 8 in 10.

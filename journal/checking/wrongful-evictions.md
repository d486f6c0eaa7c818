# A check for wrongful eviction that can fail

**The problem.** An audit found that the simulator's rule `Cause` was mostly switched off. Isolating one host recorded both
sides of the cut as silent, 2% of loss counted as silence, a dead path excused both its ends, and no excuse ever expired. The
check of real processes printed wrongful drops, and failed no run for them.

## The simulator's excuses

[docs/simulator.md](../../testing/sim/README.md#cause-for-a-drop) has the rules. Silence could have been judged in three ways.

| option | verdict |
|---|---|
| By the packets that agents did receive | Exact, but a host that wrongly stops answering would excuse itself. Not built. |
| By the faults alone, with twice a cut's length for TCP's back-off | The old way. It can't tell when loss really does silence a host's only link. |
| By the faults, and the intervals in which a connection waited for a lost segment | Built. The protocol has no say in either. |

My first version linked any two hosts. Seeds 3090, 3482 and 35926, all of over 32 hosts, then failed wrongly: a host whose
lanes were all in back-off could in theory have dialled a host that is no neighbour. Nobody had heard from it, which is what is
promised. The checker now links only neighbours, and docs/safety.md says so.

Three excuses remain wider than one host and one interval. One paused or cut-off voter stops the expiry of everyone's causes, because
a view change may be waiting for it. A stall of one connection counts for its whole rail between those two hosts. And in `checks/drops.py`,
all times at which the machine stood still in an episode are added up, for every rank.

## What the tighter checker found

Of 49,000 seeds and 16,000 training loops, five showed real faults, of two kinds. The third kind was known.

| seeds | what happened | fix |
|---|---|---|
| 4234, 48311, 1000006348 | **A healthy host was evicted as a partition healed.** A host had heard a majority answer a roll call, and was cut off before the last answer came. It brought its accusation back with it. A majority reported, and the view was proposed microseconds before the accused's report arrived. | Once a view could be proposed, accused hosts get the time of one flood to report. |
| 6445, 29568 | **Under `max_slowdown`, a host stepped out after a short cut.** Pings within its side of the cut hid the outage, and the speed that was measured during it was then confirmed by 0.3 s of idleness. | Only frames count, both to end an outage and to confirm a speed. |
| 1000305861, 1000871470 | **A late rank's clock ran while most hosts were paused**, because ranks on silent hosts were left out of "most ranks have called". | At most `max_missing` of them are left out. |

**A wrong guess.** For the first kind I first made a roll call count only once a majority had answered a second one, three quarters of
`patience` later. That mended seed 4234 and added no delay, but not the other two: the second roll call also passes the majority
before it is whole. Any evidence can be stale by the time that it is used, so the wait belongs at the last moment. It costs each eviction of a
silent host 32 ms on 5 hosts and about 200 ms on 1,000. Evicting a dead host costs no more than before.

After the fixes, seeds `0..30000` and 20,000 training loops passed. 96.3% and 95.1% of them finished.

## Would it notice?

Ten new patches in `mutations/sim` evict or blame wrongly: `evict-*`, `drop-a-blocked-rank`, `step-out-for-an-old-slowness`,
`blame-another-hosts-memory`, and one that undoes each fix above. All are caught, and so are all 21 older ones.

| mutation | of seeds `0..1000`, broke `Cause` at 3be353e | now |
|---|---|---|
| `evict-a-bystander` | 29 | 67 |
| `evict-early` | 36 | 93 |
| `drop-a-blocked-rank` | 0 | 4 |
| `evict-over-one-dead-path` | 0 | 1 |
| `evict-one-that-reported` | 0 | 0; a regression case catches it |

So the old checker saw gross errors when no cut had excused everyone, and missed the subtle ones. The protocol differs a little between the two columns.

## Real processes

`checks/drops.py` fails a run in which a rank goes missing without a cause that the record shows. Load must not fail a run, and
a rank that a busy machine starves is rightly dropped, so being late with a call is such a cause. An error that follows from the drop is not.
With `evict-a-bystander` in the agent, one of four runs of 25 s failed (seed 5), and named the three bystanders. The same seed passed three times with the real agent,
and so did three rounds of all 20 families, on a machine with three times as much work as cores.

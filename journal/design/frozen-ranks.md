# Frozen ranks, and hung replicas

An independent check of f7d8a68 found two stalls. Both runs have `patience=1`, on one host.

| | f7d8a68 | now |
|---|---|---|
| one of six ranks posts a receive, and is stopped; its sender is in an `all_reduce` | `Timeout`, however long that is | dropped in 1.2 s |
| six of 13 replicas hang at once | 7.3 s | 1.2 s |

`tests/test_stalls.py` and the simulator's `regressions/stalls.rs` have both.

## A posted call was an excuse for ever

A rank that waits for one step can't call another, so any unanswered call excused it. But a pipeline posts its receives ahead. The receiver was
excused by its receive and the sender by the sum, and so nobody was late. The simulator never saw it, because all its ranks made their calls in one order.

| option | verdict |
|---|---|
| Take the client's `Probe` as a sign of waiting | The background thread sends it too. That catches a stopped process, but not a hung program. |
| Find the cycle of excuses | It needs the wait graph of all hosts, and still can't tell which rank of the cycle is at fault. |
| Give a rank with a posted call twice the `patience` | It drops a rank that rightly waits for a slow transfer. |
| **The rank says that its program waits** | Chosen: one message every 100 ms, and only while it waits. |

The first three were only argued, not built. Where the client can't see whether the program waits, it says that it does, since a wrongful drop is the new risk:
a callback counts, and so does every collective of PyTorch. **So a program that hangs, without being stopped, is still excused by an unfinished call of those two kinds.**
PyTorch's `isend` and `irecv` are the exception, because they are what pipelines post. Our worker thread waits for them at once, which counts only after `Work.wait`.

A commit or a view change used to restart the clock of every rank whose call it ended. It now does so only for one that has spoken in the last second.

## One replica at a time

The rule was there for replicas with another library inside. If A0 hangs, B0 waits for it here and B1 waits for B0 there, so B1 looks late too. No other job
needs the rule. Those that do already declare it, with `agree=` or `restart_with_replica`, so the client now passes that on, and only they keep it.

That was enough for one host. Hosts scan every 100 ms, each in its own phase, and a view change gathers requests for 30 ms. So the first host to run out of patience
changed the view, which restarted the other hosts' clocks just short of their end.

| option | verdict |
|---|---|
| As a host wedges, add the ranks that are nearly late | It drops a rank before `patience`. |
| Let every clock run on | A rank that was late by a moment is dropped later, while nobody waits for it. The mutation `carry-every-clock` shows it. |
| **Let a clock run on if it is past halfway, until the rank speaks** | Chosen. It may cost a second abort, of an attempt that has just begun. |

Six replicas that hung on six of eight hosts, each with a receive posted, then cost 1.5 s with `patience=1` and 10.9 s with 10, on a very busy machine.

The simulator's checker had to learn of lateness in an earlier view. The second reader refused my first version, which would also have accepted the second option.
That version also knew only calls inside iterations, and so failed 4 of 12,000 seeds in which a set-up call was held up.

## Replicas with another library inside

These still went one `patience` at a time, and they are what a job with NCCL has. The idlest was also chosen only among the hosts that had run out of patience
first, so it could be the healthy replica.

A healthy replica looks late only because one of its ranks waits here for another replica. So as each host wedges, it says which of its replicas have a clock past
halfway, and which have a rank that waits. Those of the first kind that are not of the second are hung. The view change drops the hung ones that are late, and
the view names the others, whose clocks run on. If a healthy replica's host is first, that view change drops nobody.

With `patience=3` and three of eight replicas hung on six hosts, all three were out after 3.3 to 3.5 s, in one to three view changes (12 runs of the test in
`tests/test_stalls.py`). One run of the old rule took five view changes, and dropped a healthy replica on the way.

| option | verdict |
|---|---|
| Let every clock run on, as without another library | The abort frees the healthy replica, but it may compute for a while before it says anything. |
| Wait a little longer before the view change, to gather all hosts | Every drop pays that wait, and hosts differ by up to two rounds of gossip. |
| Any waiting rank spares its replica | The mate of a hung rank often waits in the very step that the hung rank holds up. |
| **A rank spares its replica if it waits for a step that its mates have called** | Chosen. A host knows that from the gossip of arrivals. |

The first three were only argued. **Left:** if A0 and C1 hang while A1 and C0 wait here for them, that looks just like a healthy replica from here, and they go
one at a time. The simulator has no other library, so only `tests/test_stalls.py` and `crates/protocol/tests/iterations.rs` check this rule.

We also found no simple rule for a program that hangs with a callback or a PyTorch collective unfinished. DDP takes each collective's future at once and waits for it in C++,
so counting from the first `wait` or `get_future`, as for messages, would change nothing where it matters.

## Which waits excuse a rank

In PyTorch, every unfinished collective counts, since DDP waits where we can't see it. An `isend` or `irecv` counts from the first `wait`,
`is_completed` or `get_future`.

So a program that hangs, without being stopped, is excused while it has an unfinished PyTorch collective or a call with a callback. If another hung rank holds that call up, the
two are dropped one `patience` after the other. If the call waits for a rank that in turn waits for this one, nobody is dropped, and the calls time out.

A rank that waits in the other library looks late, though its mate may only be waiting here for a hung replica. So a late replica is spared while any of its ranks
waits here for other replicas, and all the rest are dropped together. If every late replica has such a rank, only the idlest is dropped, and the next may cost another `patience`.

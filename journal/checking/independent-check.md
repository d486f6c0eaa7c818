# The independent check

An independent check, written without reading the implementation, lists the promises (`testing/checks/promises.md`), and records and verifies
what clients get. Each later round was written afresh in the same way.

## What was run

37 seeds of at least 45 s each on optimised builds, with 8 to 64 ranks on 5 to 41 hosts: 616 faults, 46,391 steps and
918,893 results. Other work kept the load at 50 to 110 on 32 cores. The checker finds all 17 errors of `checks/planted.py`.

## What was found

No step gave wrong bits, a wrong member set, or more missing ranks than allowed. No call hung and no agent panicked.

1. **After `rejoin(load)`, a subgroup's step can be older than the snapshot**, apparently when the donor isn't in that group.
   With changing sizes it shows as `Mismatch`, and seeds 12, 13, 20 and 36 never became whole again; seeds 1, 4 and 29 met it
   too. With equal sizes it is silent: of 6 ranks in pairs, a restarted one got iteration 4's sum in iteration 5.
2. **Later handles raise a stale error.** After step 118 had timed out and then returned, the first wait on step 119 raised
   "step 118 timed out" at once, and so did each later handle (seed 31, and many others).
3. **`init` and `rejoin` raise `ConfigError` when they run out of time** before the host is admitted (seeds 6, 12 and 23).
   The documents promise `Timeout` or `NoQuorum` there.

Unharmed ranks were dropped, or steps paused too long, only in seeds 4 and 29, which had met the first fault.

## What went wrong with the check itself

- Its first arithmetic produced several kinds of NaN, and accused correct results.
- It filed a call under the step that the workload intended. After the first fault above, that made one step look both
  complete and `Incomplete`. It now uses the step that the library announced.
- In seed 29, thousands of retries made the search for the calls that explain a sum too long. It is now bounded.
- Linux refuses to let a user namespace alter packets, so damaged frames are not checked. Four runs ended on that refusal,
  and are not counted above.

## Two replaced tests

Both old tests in `tests/test_comeback.py` were wrong by the documents, and their replacements are as strict. A repeated
call's array can't be in a sum that is already complete, so it must not be `included`. A group ends with its last host, not its
last rank. Stricter forms of both passed too: poison in the repeated calls, and no view change before the group's host dies.

# The second round

A second independent check added promises 27 and 28 and five families of seeds. On a build from
before the first fault above was fixed, the family `grid` finds it (seed 1402), although all its calls have one size.

| commit | where | what | faults | steps | results | records with violations |
|---|---|---|---|---|---|---|
| `98f6668` | one machine, load 80 to 730 on 32 cores | 10 old seeds | 167 | 13,849 | 253,173 | 4 |
| `98f6668` | the same | 16 new seeds | 336 | 145,793 | 830,461 | 2 |
| `98f6668` | 7 separate VMs with 4 ranks each, all cores busy | workloads 1406, 1006 and 1404 | 28 | 23,827 | 156,774 | 0 |
| `b99e882` | one machine, load 100 to 140 | the same 26 seeds | 551 | 31,066 | 254,127 | 1 |
| `e7ff986` | one machine, load 85 to 130 | the same 26 seeds | 593 | 40,573 | 315,418 | 1 |

The old seeds were 1, 4, 6, 12, 13, 20, 23, 29, 31 and 36, and the new ones 1000, 1001, 1003, 1004, 1100, 1102, 1103, 1201 to 1203,
1301, 1302, 1304, 1402, 1403 and 1405, for at least 45 s each. The VMs lost power and packets, were paused for up to 30 s, had slow
NICs, and were partitioned one way and both. All three jobs ended whole. They were not run again on the later commits.

## What it found

No step gave wrong bits, a wrong member set, or more missing ranks than allowed. No call hung and no agent panicked. Twice an
unharmed rank was dropped, and its own record shows that it made no call for more than `patience`.

1. **Later handles still raised a stale `Timeout`** (seeds 1, 4, 23, 29 and 1202), and once `done()` was true out of order. After the
   fix in `b99e882`, **it is rarer, but not gone**: in seed 1, step 80 timed out and then ended as `Incomplete`, and the first wait on step 81
   raised step 80's `Timeout`. A second wait gave the right result.
   Seed 1102 met it at `e7ff986`, after a step that had returned normally.
2. **`group()` raised `FellBehind`** in a restarted rank, before its `rejoin` and so outside the documented loop. The process died,
   and with `max_missing` 0 the job never went on (seed 1001). `b99e882` has a fix, and no seed met it again.
3. **A slow host stayed out for 40 s after its repair** (seed 1302). The back-off is now documented. It can exceed the 60 s of
   promise 12, so the family `slowdown` may fail a long run unjustly.
4. **The simulator fails 83 of a million seeds**, none by a wrong sum: see [its page](../../testing/sim/README.md).

## Two more replaced tests

- *A rank that wakes must not apply on old news.* The test had been moved from a rank that is alone on its host to one that isn't.
  The old form was right by the documents, and failed 3 times of 3: the rank read a `lag` of 0 while 28 steps behind. The new form
  caught the original bug, but was less strict. The system was fixed in `f7dbe27`, and the test now runs and passes in both forms.
- *The simulator's `check_place`* excuses a group that is lost or has had no member. The old form was wrong: such a group takes no
  steps meanwhile. For all other groups the new one is as strict, and `Cause` proves each loss. But it excuses more than the documents
  do: for the rest of the run, also where the job was stalled, and without checking that the group goes on where it stopped.

## After the last fixes

The stale `Timeout` had one more way out: a wait that read an earlier step's answer at its deadline still raised the error that it
had made just before. That is fixed in `afe7aa9`. On that commit the same 26 seeds were run again, unchanged, on one loaded machine:
605 faults, 108,069 steps and 804,196 results, with no violation. The runs on separate machines could not be repeated, since no VMs
were to be had.

# The third round

A third independent check added promises 29 and 30, and five families of unruly ranks (seeds 1500 to 1999).
The checker finds all 21 planted errors. Every run had faults for 25 to 45 s, on one machine with a load of 40 to 90 on 32 cores.

| commit | what | faults | steps | results | records with violations |
|---|---|---|---|---|---|
| `6043b2f` | 44 runs of the new families | 716 | 79,097 | 613,010 | 9, and 1 wrongly accused |
| `7c7924d`, `200c6ad` | 25 of the new, 18 standard seeds | 922 | 130,950 | 614,669 | 5, all new |
| after `a6aabd3` | 44 of the new but not `emptied`, the other 8 standard seeds | 1,124 | 125,146 | 1,057,417 | 0 |
| the first fix for emptied groups | seeds 1800 to 1853 | 1,100 | 307,004 | 794,564 | 1 |
| `f5a8309` | the 26 standard seeds | 628 | 55,708 | 437,797 | 0 |
| `f5a8309` | 40 fresh seeds, and the 15 that had failed | 1,150 | 115,146 | 574,036 | 0 |
| **`d6f4b3c`, after the last fix** | the 26 standard seeds | 624 | 66,568 | 524,780 | 0 |
| **`d6f4b3c`** | 18 more fresh seeds | 381 | 49,999 | 205,242 | 0 |

The fresh seeds were 1560 to 1571, 1660 to 1665, 1760 to 1763, 1860 to 1871 and 1960 to 1965, for 45 s each. With the 15, they made 14,062 interrupts
that left a call bound and 11,890 that came too late. The last 18 were 1572 to 1576, 1666 to 1668, 1764, 1872 to 1877 and 1966 to 1968.
In 31 runs of the first two rows interrupts were switched off, to see past the first fault below.

**None of this ran on separate machines**, since no VMs were to be had. The last such runs of this check are those at `98f6668`.

## What it found

1. **A wait returned wrong bits as a success** (7 of the first 24 runs, such as seed 1902). An interrupt carried a `handle` although the result was
   already in the array. The caller wrote to the array, as it may, waited again, and got its own scribbles back. Fixed in `a6aabd3`.
2. **Ctrl-C could change the array and lose the report**, if the step completed within about 100 ms after the signal: 47 of 120 aimed tries.
   This can't be undone, so the promise was narrowed: such an interrupt now carries the `report`.
3. **Newcomers to a group that had lost all members could start in different iterations.** Then a step silently added two iterations' arrays (seeds
   1801, 1803 and 1808), or raised `Mismatch` for ever (1802). Fixed.
4. **A paused rank that was the last of its group was never admitted again**, while it waited in that very group (1801, 1803, 1806, 1807 and 1810). Fixed.
5. **`GroupLost` came although one of the group's two hosts was unharmed** (1517): its rank was in `rejoin`. The documents now say so. The checker
   still objects, so a seed from 1500 may fail this way unjustly.
6. **Still open: a stall after two overlapping groups lose ranks**, with `max_missing` 0. A newcomer is needed in one iteration, but its other group no
   longer has that iteration's results, so it gets `FellBehind` again and again. Seed 1835 was stuck for the whole 60 s, and 1802 for 18 s: 2 of 54 runs.
   `docs/api.md` admits it. The error advises a larger `history`, but that was 512 MiB, and the result was 1 MiB and one iteration old.
   Both seeds passed at `f5a8309`, but a seed does not fix the timing, and nobody has claimed a fix.

No rank that was killed, paused or timed out early in a blocking call got a wrong sum, and the families `few`, `crowd` and `leaving` found nothing but the first two faults.

## What went wrong with the check itself

Both corrections had an independent review: see [review.md](review.md).

- Ranks went on interrupting themselves and rejoining while their recovery was timed, so 43 or 50 of them were never all in one step (1701, 1702).
- It held a handle against promise 30 although the rank had never waited on it (1909).

# The fourth round

A fourth independent check added promises 31 to 37 and ten families (seeds 2000 to 2999). They aim second faults at
a comeback and at the rank that gives the state, kill whole rows and columns, flood threads with calls, move hosts, and `close` and `init` again.
The checker finds all 25 planted errors. Runs on one machine had faults for 30 to 45 s; in the last of them the load reached 100 on 32 cores.

| commit | where | what | faults | steps | results | records with violations |
|---|---|---|---|---|---|---|
| `7f1b622` to `7f2196a`, as fixes came | one machine | 634 runs, mostly of the new families | 11,435 | 2,257,523 | 11,102,620 | 18, and 4 wrongly accused |
| the same | 7 separate VMs | 10 workloads | | 216,112 | 2,374,312 | 0, and 1 documented `GroupLost` |
| **`009698a`, after the last fix** | one machine | the 26 standard seeds, and 1800 to 1853 | 1,580 | 230,650 | 792,144 | 0 |
| **`009698a`** | one machine | 98 fresh seeds, the 20 that had failed, and 24 more | 2,901 | 686,346 | 3,796,094 | 0 |
| **`009698a`** | 7 separate VMs | 9 workloads | see below | 81,847 | 672,532 | 0 |

The fresh seeds were 88 to 99 of the families 20, 22 to 24 and 27 to 29; 2590 to 2593; and 1590 to 1592, 1690 to 1692, 1790 and 1990 to 1992. The 24 were 2100 to 2111 and
2600 to 2611. 34 of those runs met `GroupLost`, each only after its closing fault, which ends a group on purpose.

The VMs had 2 cores and 200 Mbit/s each, and ran three jobs of 14 or 21 ranks at once, for 3 to 5 minutes: the workloads 1006, 1835, 1902, 2002, 2202, 2310, 2401, 2600 and
2700. They met 8 power losses, 5 pauses of up to 30 s, 11 partitions (one-way, partial and three-way), and 4 spells of loss and delay at a tenth of the speed. Three times a host
came back on another address, one VM was replaced, and in five of the jobs ranks were also killed every 17 to 29 s. All nine ended whole.

## What it found

No step gave wrong bits, a wrong member set, or more missing ranks than allowed. No agent panicked. All of the following are fixed, and the seeds that
met them pass at `009698a`. A seed doesn't fix the timing, so 2, 4 and 6 were also tried with programs that had provoked them directly.

1. **`group()` and `share_state()` raised errors outside the documented loop**, when the agent died or the host was cut off just after a restart. The rank
   died, and the job was never whole again. Seed 2005 met it first. After a first fix, which covered only a dead agent in `group()`, ten more runs did (such as 2620 and 2629).
2. **A call got the `Incomplete` of another iteration**, in a group that had lost all its members, and then a groundless `Mismatch` (2148). A sum was never handed out that way.
3. **A lost group handed out an old step again**, to a call 47 iterations later, where `GroupLost` was due (2301). That too was an `Incomplete`.
4. **A call that found no room among 4,096 in flight said to wait on its handle, but had none** (2207, 2208). It had not been made, and the error now says so.
   And the first wait after an agent's pause could blame the agent, seconds after it had answered.
5. **One dead path kept a restarted rank out until it was repaired**, and with `max_missing` 0 that stalled the job. Steps went round the path, but the comeback didn't.
   Three of the seeds 2900 to 2903 fail before `7f2196a`, and none of 24 with it.
6. **With three dead paths, a step or a comeback could still stall**: 2 of 73 aimed restarts waited 30 s, for the repair. At `009698a` all of 75 were whole within 7.2 s.
   No family has several dead paths that last.

The third round's endless `FellBehind` was not met again, in 92 runs of `emptied` after its fix. Nor did a process get back into a job that it had closed.

What remains is documented. A group that lies on one host ends with that host, and so does the job: that was the `GroupLost` on the VMs. And a comeback
can be slow: on the VMs, with two of its paths dead, a restarted host was out for 35 s.

## What went wrong with the check itself

- It objected to every `GroupLost`. Now it accepts one only if the faults gave the documented cause (promise 31), and the recorder stops there.
- That rule's first form accused seed 2142, since a fault is written down a moment before it strikes. It also excused a job that had been stuck *before* a group
  was lost, which a review noticed. No record had been excused that way.
- The first run of `rolling` (2301) lost a group with good cause, and its ranks then retried so often that the bounded search missed the calls that explain one
  sum. All ranks had the same bits there, and a review that lifted the bound found the sum right. The family now spares a host of every group.
- `sparse` made a subgroup's lone call outside any block, where the documents tie it to no iteration, and objected to the `Mismatch` (2804, 2824, 2828).
- Promise 27 looked only at `included` calls. It now holds all calls that a step adds or answers to one iteration.

# The fifth round

Two more independent checks added promises 38 to 49 and ten families (seeds 3000 to 3999): sharded transactional jobs,
borrowed results, PyTorch, messages and exchanges, and many large buckets on unshaped links. `--rack-size` runs any seed in racks. The table has the
second one's runs, all on one machine with a load of 80 to 260 on 32 cores. Faults lasted for 12 to 30 s, unless said otherwise.

| commit | what | runs | faults | steps | results | failed runs |
|---|---|---|---|---|---|---|
| `986d673` | every family | 63 | 651 | 133,811 | 485,445 | 2 wrongly accused |
| `986d673` | seeds 3660 and 1652, for 30 minutes each | 2 | 1,067 | 218,650 | 533,178 | 1 |
| `707155a` | racks of 2 and 4 hosts | 48 | 541 | 84,990 | 333,015 | 1, and 1 wrongly accused |
| `3505c2d` | `endings` after the fix for seed 3103, and the new families | 32 | 187 | 71,854 | 167,290 | 2 that never started |
| `eaaaa59` | mostly large calls, after changes to the ranks' memory | 10 | 107 | 32,851 | 152,081 | 0 |
| `57d6de7` | mostly unshaped | 14 | 131 | 46,281 | 122,958 | 1 wrongly accused |
| `13c0541` | after the change of congestion controller | 9 | 92 | 20,361 | 75,392 | 1, probably wrongly accused |
| **all** | | 178 | 2,776 | 608,798 | 1,869,359 | 9 |

Worker threads start only under heavy traffic, so unshaped runs note whether they did. Agents had workers in 489 of 501 samples.
**None of these runs was on separate machines, or used RDMA.** [failed-runs.md](failed-runs.md) has every failure.

## What it found

No step gave wrong bits, a wrong member set, or more missing ranks than allowed. No borrowed result changed, and no agent panicked.

1. **A job that was restarted around a survivor ran its set-up calls**, where `StateLost` was due. They hung (seed 3103) or returned (3168).
   Fixed in `2e4344a`: both seeds and 14 more of `endings` pass.
2. **A stale `Timeout` after an agent's pause** (1652, twice in 30 minutes). The first wait on a call in another group still blamed the agent, and
   named the call's number in place of the iteration. To provoke it, make a call in each of two groups inside a block, stop the agent until the first
   wait times out, wake it, and wait on both. Fixed since: see the sixth round.
3. **`TooManyAborts` has no `step`** (3075), although the documents promise the iteration. They now name the errors that have none.

## What went wrong with the check itself

An independent review agreed to each correction made: see [review.md](review.md).

- It expected `TooManyAborts` although the one rank with a bad batch was out (3150), and did not expect it after five failures of `save` (3075).
- It did not record the kill that ends the fault `twin` (3357), and one checker did not accept that the replaced process is refused (3761).
- A restarted recorder drew every earlier iteration again, for 2 s per 1,000, while the job waited. In seed 3660 the pauses after a kill grew to 20 s,
  probably for that reason and because the run was confined to 4 busy cores halfway through. It has not been repeated since the correction.
- At these loads the 60 s in which a job must start can be too few to import PyTorch (3570, 3571).
- **Corrected in the sixth round:** promise 11 bounded all of entering by `timeout`, but the documents now bound only each of its waits. A rank that is admitted and
  dropped again while it loads can fail this way (1353).

# The sixth round

Another independent check repeated all of this after the new handshake, encryption and the restructured protocol (`303045e`), and again after the
last fixes to membership and hedging (`74727bd`). **It found no violation by the library.**

| commit | what | runs | encrypted | faults | steps | results | failed runs |
|---|---|---|---|---|---|---|---|
| `303045e` | every family for 35 s, at a load of 30 to 300 on 32 cores | 121 | 41 | 1,712 | 545,001 | 2,354,471 | 1 wrongly accused |
| `303045e` | 8 separate VMs, for 30 minutes | 5 | 2 | 176 | 1,215,027 | 4,036,057 | 0 |
| `74727bd` | every family but 11xx, 17xx, 25xx and 35xx for 35 s, each run inside one VM of 4 cores | 157 | 53 | 2,356 | 669,135 | 3,096,953 | 0 |
| `74727bd` | 8 separate VMs, for 10 minutes | 5 | 2 | 50 | 311,388 | 1,034,658 | 0 |
| **all** | | 288 | 98 | 4,294 | 2,740,551 | 10,522,139 | 1 |

The runs of 35 s used new seeds, and at `303045e` also 13 that had failed before. Those with an odd seed had racks of two hosts.
Seed 1652 passes, though only 35 s of it were run, and the fifth round's way to provoke its stale `Timeout` no longer does.

## On separate machines

Five jobs of 16 ranks ran at once, unshaped, on VMs of 4 cores in two named racks: seeds 3663 and 3864 (sharded; the second encrypted), 2073 (transactional),
1058 (plain), and `tally` (encrypted). All met the same faults: power loss, killed hosts, agents and ranks, pauses of up to 30 s, partitions in one
direction or both, dead paths, a cap of 50 Mbit/s, and up to 30% loss with delay and reordering. Some overlapped. After 30 s of calm,
the last 20 steps of the four seeded jobs lacked nobody, and no agent had panicked.

`testing/checks/tally.py` is new, and has a verifier of its own. Each attempt puts a random ticket into its array, so a sum itself says which attempts are in it.
Its 13,494 and 2,948 commits were all right, and 6,123 of them lacked a replica. They are not in the table's steps or results. Its verifier found nine errors planted by hand.

The longest time between steps of 1058 or `tally` was 10.5 s, during a partition of 10 s that was beyond `max_missing`. At `74727bd` it was 4.9 s.

## What this doesn't show

- Promises 12, 15 and 17 need a log of faults, so they were not judged on separate machines.
- The promises of speed fail no run, and were missed at times. Of the 278 short runs' episodes, 11 left 2.1 to 8.4 s between steps (17), six took 10 to 20 s to become whole (12),
  and one kept a slow host (28). Under `max_slowdown`, four ranks were dropped with no recorded cause (15). The machines were busy, but these were not traced.
- PyTorch and jobs of 33 hosts or more ran only at `303045e`. Nothing used RDMA or a GPU.

## What went wrong with the check itself

An independent review agreed to both corrections, and each has new planted errors.

- It bounded all of entering, where the documents bound each wait (1353). The same bound now starts again when the others' attempts show the rank admitted, or dropped after that.
- It assumed that a fault strikes within 0.25 s of being written down. At a load of 240 one took 0.9 s (3357). A kill now counts against every process born before it.
- On the VMs, the first 20 kills of single ranks matched no process, and did nothing. They are not counted above, and working ones began after 10 minutes.

# The seventh round

Another independent check listed what has been promised since `f7d8a68`, and wrote [four workloads](../../testing/checks/README.md#further-workloads) for it from the documents.
It then repeated everything on the round's final commit, `0e56bf3`. **There it found no violation by the library.**

| promised, beside the five promises and [the older list](../../testing/checks/promises.md) | checked by |
|---|---|
| Under `Replica`, weights are those of one process. `Batches` gives the same batch after an abort or a restart. Logging and evaluation work while another replica is out | `habits`: one process replays the record, bit for bit |
| A wait after a timeout, `close` or `abort` gives its own step's sum, or leaves the array alone. A forked child's writes stay its own | `callers`: each sum says which calls are in it |
| Freed groups and tags never mix calls. A rank that hangs with a receive posted is dropped | `callers`, which only counts the drops |
| By default a job uses the NICs that reach its peers | all four. `terrain` adds NICs that lead nowhere |
| Moving owners and top rows, relays and numbered acks change no bits, also under kills and resets | `terrain`, on up to 35 hosts; the unshaped families; `callers` with calls of 48 MB |
| The failure detector drops nobody needlessly, and the job goes on | promises 12, 15 and 17, in the families and `terrain` |
| `RailGroup` never deadlocks or gives a wrong element. Inside `Replica`, the five promises hold | `switches`; `habits` 6xx, with equal bits in all replicas, and weights whose sum of squares is within 1e-9 of one process's |

All runs were on one shared machine of 32 cores, mostly with faults for 25 to 45 s. The load reached 550 before the final commit, and 210 on it.

| commit | what | runs | faults | steps | results | failed runs |
|---|---|---|---|---|---|---|
| `c46d29d` to `eb56dcd`, as changes came | every family, and the four workloads | 175 | 2,536 | 276,812 | 1,581,857 | 14, and 4 stalls that passed then |
| **`0e56bf3`** | every family: 89 fresh seeds, 27 of them in racks, and 3842 | 90 | 1,100 | 320,640 | 1,544,194 | 0 |
| **`0e56bf3`** | `terrain` | 16 | 199 | 32,053 | 106,338 | 0 |
| **`0e56bf3`** | `callers`, with 1,011 forks and 13,904 timeouts | 18 | 171 | 17,676 | 199,123 | 0 |
| **`0e56bf3`** | `habits`, with 3,510 commits that lacked a replica | 20 | 240 | 6,851 | 47,440 | 1, the check's own fault |
| **`0e56bf3`** | `switches`, with 87 changes of the slow rails | 12 | 373 | 9,251 | 85,154 | 0 |
| **`0e56bf3`** | `driftsum lab --chaos 9071 --duration 10m`, beside those | 1 | 638 | 1,640 | 101,636 | 0 |
| `d157ca0`, a later fix to the native path's Python | `switches`, and `habits` 6xx | 7 | 114 | 2,934 | 28,825 | 0 |

The checkers can fail. The three new verifiers must notice forgeries of every record that passes. And on `f7d8a68`, `callers` finds wrong sums within 20 s (seeds 1 and 3).
One run of `terrain` was logged, to see that it reaches its aim: hosts passed slices to another top row 847 times.

## What it found

No step gave wrong bits, a wrong member set, or more missing ranks than allowed. No agent panicked.

1. **A replacement trained with dropout that the script had turned off** (`habits` 201). It didn't get the modules' modes. The replicas stayed identical, so nothing raised. Fixed in `ef4bf59`.
2. **With `balance_rails`, a reset connection stalled the job for 60 s**, while native groups were made anew (4 of 11 runs). The first fix, `599da51`, was not enough. After `33662a1` the limit
   for a stall only ever doubled, so resets cost 5, 10 and then 20 s. Since `fc8e818` it shrinks again: on the final commit, 32 spells of resets left no gap above 5.3 s.
3. **Between loops, a collective raises if the rank's own replica breaks**, although the documents said "whoever is out" (11, 604, 607). They were narrowed, and the code stays.
4. **An unused parameter's gradient is zeros while the script clips**, which changes the norm's last bits (0). That is now documented, and the oracle does the same.

## What this doesn't show

- Nothing ran on separate machines, or used RDMA, NCCL, a GPU or encryption. No host had a slow management NIC.
- `Diverged`, what `Replica` refuses, checkpoints and `GradScaler` were not provoked. The check shows only that correct scripts don't meet those errors.
- On the final commit, 15 of 21 hung ranks were dropped within twice `patience`. `max_missing` or a moving state may excuse the others, but they were not traced.
- No workload routes a dimension *within* a replica, so none meets the hang that `d157ca0` fixes.
- Real slow NICs cause few switches of route: about seven a run. `tests/test_rails.py` forces more.

## What went wrong with the check itself

[failed-runs.md](failed-runs.md) has each case. One was corrected only in the next round: `trial.py` could miss a rank that it had just started when it killed a host.

# The eighth round

Another independent check aimed at what had changed since `681f780`, and then repeated everything on the final commit, `210f713`.
**There it found no violation by the library.**

| promised, beside the five promises and the older lists | checked by |
|---|---|
| A fault in the middle of a change of route gives no wrong element or weight | `switches` and `habits` 6xx with a new route at every report. `switches` then ends with a kill or resets, and `habits` also has FSDP2 on Gloo inside replicas of two hosts |
| No place is counted twice, and no rank of an old run is summed with a new one | seven launchers, three of them spares, under up to three faults at once: cuts of UDP, TCP or both, pauses of a launcher or its ranks or both, kills, drains, and hosts that sleep through a restart. Each sum says which attempts and runs are in it |
| Relays, a job's end, pages that are prepared early and TCP's shorter timeout weaken no promise | the families, `terrain` and `callers` |

The first two were one-off scripts, and are not in the repository. All runs were on 8 cores of a shared machine, at loads of 30 to 160. Most had faults for 20 to 45 s.

| commit | what | runs | faults | steps | results | failed runs |
|---|---|---|---|---|---|---|
| `614c552` and `5d4d2d2` | those scripts, and some families | 46 | 806 | 102,440 | 571,674 | 0; the findings are below |
| `d558e15` | every family, plain and transactional, the four workloads, and the scripts | 129 | 1,967 | 344,554 | 1,710,297 | 1, the check's own fault |
| `d558e15` | `driftsum lab --chaos 9182 --duration 6m` | 1 | 375 | 1,199 | 74,286 | 0 |
| **`210f713`** | as the second row, with fresh seeds and mostly for 20 s | 55 | 635 | 99,509 | 617,560 | 0 |
| **`210f713`** | `driftsum lab --chaos 9183 --duration 3m` | 1 | 208 | 535 | 33,219 | 0 |

Over all commits, the launchers met 361 faults and restarted the job 65 times. It was always whole within 8 s of the last repair, with a `--host-timeout` of 3 s
and launchers that had exited started again.

## What it found

No step gave wrong bits, a wrong member set, or more missing ranks than allowed. [failed-runs.md](failed-runs.md) has each case.

1. **`Replica.run` could deadlock a replica that has Gloo inside**, and with it the job, also without `balance_rails`. Two small programs provoked it on their first runs.
   Since `d558e15` that replica raises. With three replicas both programs then finish. With two they get `StateLost`, since the other replica is the one that was killed.
2. **Launchers that are cut off during a whole restart give up early**, although the majority goes on. The documents were narrowed.
3. **After a reset at one end, a `RailGroup`'s peer can wait for Gloo's whole timeout.** The documents were narrowed.

## What this doesn't show

- Nothing ran on separate machines, or used RDMA, NCCL, a GPU, encryption or `driftsum.torch.titan`. The forced switches in plain jobs were not repeated on `210f713`.
- Promise 28 fails no run, and was missed in five episodes of two of the six runs of `slowdown` (seeds 1391 and 1362): a slow host was kept. That was not traced,
  and didn't recur in one more run of each.

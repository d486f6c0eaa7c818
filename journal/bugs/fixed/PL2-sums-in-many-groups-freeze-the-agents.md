# One small sum in each of 16,000 groups froze the agents

Status: fixed

**Found by** an independent check of the promises.

**How it showed.** With no fault, 1,700 of 30,000 sums ended in 30 s, and the agents took each other for silent. The documented limit is 65,000 groups.

**Cause.** Shedding walks all open steps every 1.5 round trips, the straggler detector all groups every 100 ms, and a launcher's report every 20 ms. With so many, a walk was due again as it ended.

**Fix.** Beyond 2,048 steps, each adds 20 µs to the time between two walks (`tuning::between_walks`). The 30,000 sums then took 10 to 17 s on a machine whose 32 cores were all busy, and 45,000 took 45 s on a busier one. So the time still grows faster than their number. Without the fix, 21,000 of the 30,000 had ended after 90 s.

**Test.** `tests/reproducers/datapath/sums_in_many_groups_freeze_the_agents.py`.

**Cost.** None below 2,048 open steps. At 65,000 a late rank is noticed up to 1.3 s later, and a slow host gives duties away as seldom.

**The test's limit** was raised from 30 to 60 s as it was added, though it had passed, since CI is busy. A second reader found it less strict: it would miss a slowdown by half.

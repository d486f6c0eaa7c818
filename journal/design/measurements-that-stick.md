# How can a wrong measurement be kept from setting everyone's pace?

Figures are simulated waits in floors, with one seed, unless they say *real*. "Before" is 22c44a5d.

## The problem

The first runs on 192 and 496 separate machines, some of which lost 70% of their processor time, showed three faults:

1. 19 of 192 hosts took a starved neighbour for another site. Each new view started the open step again, so it sent 5.7 times its bytes.
2. On 496 hosts, those that were left alone in a row, or in a row of two, ran at 100% of a core for minutes and answered nobody for up to 37 s.
3. One host called three of its four NICs slow, at "0 of 165 Mbit/s", and sent no more than one NIC's worth for 170 s.

The first two are reproduced and fixed. **The third is not reproduced.** None of this has run on separate machines yet.

## False borders

### What counts as evidence

The old survey took the least round trip of six looks at the next host, and compared it with the nearest peer's.

| rule | what it tells apart |
|---|---|
| Eight looks must each see a round trip within a quarter of the least | Distance is a floor, and samples gather on it. Waits for a processor scatter. The kernel's least RTT can lower the floor, but confirms nothing, since it is one old sample read again and again |
| Two to four consecutive hosts must be far | A storm of page faults can add a steady lag, which is a floor too. But neighbours seldom starve together |
| They must be four times as far as three in four of the nearer peers | With round trips spread evenly up to 5 ms, the nearest peer or the median would make the far end a site |

Two drafts failed. The median as the yardstick failed its unit test. And a side with fewer hosts than the rule asks for was let off, so that the last host of 48 still made a border in `storm`.
Now only jobs of under 48 hosts let it off, since there one host can be worth a row. Such a job can still get a false border from a steady lag. It is taken back at the first short round trip.

The old looks also woke the agent through the peer's one alarm, which an earlier alarm replaced. With more looks to make, 32 + 16 hosts found their border after 4.6 s. The survey now has its own timer.

### When the view changes

| option | why, or why not |
|---|---|
| Keep the open transfers through the change, with new rows from an agreed step on | Nothing would ever be sent twice. But frames, commits and attempts are all tied to one epoch, and a host may miss a view. Not built |
| A first round in which all hosts promise to begin no step | A promise must lapse, or a late rank deadlocks it, and then it races as the next option does. Not built |
| **Ask only as the last open step commits here, or before the first** | No message changes. A transactional job asks during the vote, which then ends the view, and no longer after an idle second |

A host that hears of such a change finishes all of its open steps first, for as long as they move. Findings also ride on any other view change.

**What can still be sent twice** in a plain job, once for each change: the leaves of a rank that has begun a step of which the asking host has had no frame, and another group's step that one of its hosts has yet to open.
A plain job that always has a step open never changes its rows, nor does a transactional one that makes no iteration.

Without a pause before the change, three sites took two view changes. So findings wait three more looks, in which the other borders' hosts reach theirs.

| case | before | now |
|---|---|---|
| `storm`: views after the first; mean wait | 2; 1.99 | 0; 1.28, and 1.04 once the storm is over |
| 4 + 4 hosts, and a rank that is 1.5 s late in the first step: bytes over the ideal, in four steps | 1.15 | under 1.07 |
| four groups of two, one with a host at a tenth: the first step | 12.2 s | 8.2 s |
| *real*, the case of the late rank, one run each: the first step; bytes over the ideal | 1.96; 1.17 | 1.27; 1.07 |
| *real*, `sites-narrow`, steps 1 to 5 of two alternating runs | 1.60, 1.74 | 1.80, 1.79 |

The real runs had a load of 60 or more on 32 cores, so the last row needs a quiet machine to tell a loss from noise. Simulated, it is 1.33 both ways. A real `one-far-host` took 3.4 to 4.5 with either build, at a load of up to 228, and shows nothing.

### Small sites

A host alone in its row had a lane to every host of the job, and added up all rows' sums for a third of the slices. Now a run of hosts joins the row before it if each would have over two rows' worth of contacts.
Of three or more rows, one of under half the longest takes no turn at the top. `one-far-host` goes from 1.63 to 1.04, which is what it takes with no survey. The two rules were not measured apart.

Folding every site of under a quarter of the widest was rejected on paper: 2 + 30 hosts would send four times as much over the link between them.

A row mate's path was often called slow, and its frames then went through another site and back. Forbidding that took 2 + 2 + 2 hosts from about 4.5 to 4.3 buffers between sites, where 4 are needed.

## The pinned agents

Our first guesses were the walk over a host's slices when it sheds, and the estimates over 2,000 lanes. In a profile of rows of two with 280 MB, that walk took about 1 s of processor time in 43 s.
Three simulations of 192 hosts, with the lone host paused, cut off or slowed, showed nothing either. The simulator charges nothing for a long turn, so one never leads to the next.

It was the search for relays. Each dead path woke every peer. Each peer then looked at every dead path, and each look compared all relays, each by its list of troubled hosts.
By reading, it also feeds itself: a turn reads only 64 sockets, so after a long one more paths time out.

| one turn with 495 peers and 248 dead paths, *real* time in a unit test | before | now |
|---|---|---|
| the relays report no trouble | 0.68 s | |
| they have trouble with the same hosts | **52 s** | 4 ms |
| each later turn | 0.34 s | 3 ms |

A turn now serves eight troubled paths, and the rest follow 2 ms apart. It wakes the relays once, and finds the best kind of relay once for each message.
What a relay holds for others was counted for each packet, over all waiting frames, and is now counted once a turn. A draft counted at the turn's first packet. That missed the frame which was just leaving its queue, and cost `pairs-paths` 0.012 over ten seeds.

Still unbounded: the sums that one turn runs when a late rank's call completes many slices at once.

## The NICs that stayed slow

We took three of a host's four NICs down, or to between 0.2% and 1%, for one to three seconds of the first step.

| where | the verdict, once the fault had ended |
|---|---|
| 20 steady hosts, six kinds of fault | the next whole step took 1.02 to 1.06 |
| 24 and 48 hosts, nearly all starved, with storms and lag | gone within 3 s |
| that host alone starved, or 10 ms away | gone within 1 s |
| *real*, 10 starved hosts, on 22c44a5d | later steps as in the control: 2.6 to 3.9, against 2.7 to 3.2 |

The simulator logs "0 of 168 Mbit/s" for NICs that really are dead. The real run recorded only each host's total over its rails, so it can't show whether those three worked. The next run should keep each rail's bytes.

One loop did stick, and is **not fixed**. With 40 ms of jitter, that fault left 20 hosts at 3.2 floors for good, against 2.4 without it. A low measured rate gave frames of 11.8 KB for 16.7, windows of a few such frames kept the rate low, and so on.
Switching off the class of slow NICs, its invitations or its limit on sending changed nothing there (3.2 each), so those stay.

| verdict | how it ends |
|---|---|
| a NIC's capacity, and with it the class *slow* and the host's speed | It rose only with the bytes that the NIC moved, and so never without any. **Now it is forgotten 20 s after the last queue** |
| a minor rail | It was compared with the fastest rate ever seen, so one overestimate lasted for good. **Now with the present rate** |
| a minor rail's rest | 100 round trips, so 200 s after one of 2 s. **Now at most 20 s** |
| a silent NIC, a dead path | at any packet, and both keep asking |
| a slow path | a second after its last frame |
| a top row, an owner | with the step |
| the base RTT | 20 to 40 s |
| a NIC's peak rate | It halves in about 1,400 samples. That is minutes, but only the median over hosts sets the line rate |

Forgetting has a price where steps are over 20 s apart. With 30 s between steps, and three of a host's NICs at 2%:

| | before | now |
|---|---|---|
| the two steps after they have recovered | 1.13, 1.06 | 1.06, 1.03 |
| later steps, if they stay slow | 1.09 to 1.11 | 1.10 to 1.14 |

One NIC at a tenth, or a host at 0.3, costs the same either way. A forced new trial every 20 s, whatever the evidence, would also end a verdict that renews itself. We have seen none, and among 100 slow NICs every step would pay for some trials.

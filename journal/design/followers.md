# How can a late replica miss an iteration, and return with no heal?

**The problem.** At 22c44a5d the only way out of a sum was to be dropped, and the only way back was a heal inside everyone's iteration. With 6 s iterations and a state of seven gradients, that heal stopped all replicas for 3.7 s.
So the job waited for late ranks: in the lab it trained for 68% of the time when 5% of ranks were 2 to 5 s late, and for 51% with a `patience` of 1 s.

**The decision.** Keep the way out, and replace the way back. A *follower* is an absent replica whose ranks pull a *record* of each iteration that they have missed, and replay it.
That makes a drop cheap, so it can come after a fraction of a step. Commit, cuts, Paxos, quorums and the sums did not change. [The guide](../../docs/guide/followers.md) has the user's side, and [SAFETY.md](../../crates/protocol/SAFETY.md#followers) the argument.

## What it gains

[The manual](../../docs/performance.md#goodput) has the goodput of each case, and [a page of measurements](../measurements/goodput.md) has every run, before and after [the corrections](#what-the-design-had-wrong).
The goals are met for the hard case, for a kill every 60 s or 8 s, and for a slow NIC. **They are missed for late ranks (0.84 for 0.90), a kill every 10 s (0.73 for 0.75), and a pause inside a sum.**
A return stops the others for 0.5 s, the time of one record, where a heal took 3.7 s.

These two traces were drawn after the last change. In each of 25 iterations of 6 s, each of 16 replicas is late with a chance of 5%. Each pair ran side by side at 57d55ba2, once, on 32 cores at a load of 80 to 90.
They are `scenarios/goodput/late-ranks.toml` with those events, and with `followers = false` for the first column.

| late by | without followers | with | the model's guess, for 20 replicas |
|---|---|---|---|
| 2 to 5 s | 0.78 | 0.82 | 0.71, and 0.84 |
| 0.1 to 1 s | 0.97 | **0.94, a loss** | 0.94, and 0.91 |

**What stands in the way.** In those runs a drop cost all replicas 0.9 to 1.1 s, of which the grace is 0.56. The rest is the time until the late rank's host knows that most have called, the view change, and the sums that begin again. It has not been timed in parts.
The return then costs 0.5 s more. So a rank that is late by less than 2 s is cheaper to wait for, but nobody knows in advance how late it will be.
Passing each bucket on as it is summed would hide the return, and [the model](#how-the-grace-was-chosen) gives that 0.01 to 0.02.

[The feed](followers-feed.md) and [the hooks](followers-hooks.md) have pages of their own.

## The rules, as built

Paths are under `crates/protocol/src`.

### Leaving

1. **Wait for as long as leaving would cost** (`stragglers/grace.rs`). A rank that can follow is dropped once it has held up a step across replicas for the *grace*: 1.5 x T / R, where T is the median time of its host's last three iterations, and R counts the present replicas.
   The grace is at least 250 ms, so that a starved host stays in, and at most `patience`. Its clock starts when most ranks have called. While it may be running, hosts scan and gossip ten times in a grace.
   A rank gets `patience` if it copies its state for a checkpoint or a snapshot, or if fewer than two other replicas hold the state.
2. **If the attempt can't be carried over, add what it has taken so far.** That is so once the rank has had a result across replicas, or if its last body read the members before any.
3. **The drop is an ordinary view change,** within `max_missing`, and never of a shard's last holder. The attempt is carried over. So that no other shard has ended a sum by then, a rank that can follow makes one barrier with its replica
   before its attempt's first call across replicas (`client/barriers.rs`). Followers that have asked to return meanwhile are left for the commit (`Change::put_off_returns`).
4. **A paused host is left out after `silence`,** and no sooner: a view change needs its report, or a majority's word that it is silent. It [is known early](watching-all-the-time.md), and it follows like any other once it wakes.

### Records

5. **A record leads from one named state to the next.** To agents it is one opaque buffer with two names and a CRC. The program opts in with hooks that make it and replay it (`client/following.rs`). If a replay raises, the rank resigns, as after a failed `update`.
6. **Every present host keeps the last records of its ranks,** in its agent (`feed/keeper.rs`): at least 8 if memory allows, and until they outweigh the state. The oldest goes first, whoever may need it. **No commit ever waits for a follower.**
7. **Records are made only while they may be wanted:** after a view has lost a replica, or after a follower's request. So a healthy job copies nothing. The agent decides at the commit, since a late rank is dropped in the middle of the iteration whose record it needs.
8. **A follower's agent pulls** (`feed/puller.rs`), even while its rank is stopped or in a late body, and holds at most two records. One record comes wholly from one keeper, since replicas' buffers may differ. These messages name a run and no epoch, so they outlast views.
9. **A record is applied only to the state that it names** (`iteration/gate.rs`). From the moment that the agent sends it, the replay is *due*, like an `update`: a formation may count on the state that it leads to. So an agent that has consented to a new run sends none.

### Returning

10. **A dropped rank asks to return** once its state is the one that the job's open iteration began from (`node/following.rs`). It is admitted at that iteration's commit, or at once if a rank that the job can't spare has held that up for `patience`.
    It also asks after it has replayed 16 records in a row, and for `patience`, and at once if the job is stalled or waits for a silent host that it could do without if the rank were in.
    If its host has stepped out under `max_slowdown`, its last record must also have come about as quickly as the keeper's sums went.
11. **It is admitted as empty,** but the view lists it as `following` (`view/replicas.rs`), so no donor sends it the state. It replays the last record before its body runs, and its grace is longer by the time that this took.
    **It is a holder only once it has voted for a commit.** So heals, drains, kills and checkpoints needed no change.
12. **A present rank whose next record is gone drops itself,** even if that stalls the job. Otherwise its donors would wait for it inside an iteration, where they can't take a snapshot.

### Heals

13. **A rank with no state, or whose next record is gone, fetches a snapshot** from one donor, which copies its state between two iterations. The newcomer keeps its old state until it has every piece, and takes none that is older than its own.
14. **The heal inside an iteration stays as the fallback:** for programs without hooks, after three donors have declined or two snapshots have not sufficed, and for a rank without a state in a stalled job.

## What the design had wrong

The model below was checked before any code was written. It has no clocks, and it never kills a shard's last holder. All of these lay outside it.

| found by | what happened | the rule now |
|---|---|---|
| an independent check | **The state was lost.** Of two replicas, one was 2 s late and was left out, and the other was killed 0.3 s later. Without followers that job finishes. Every promise held, since the dead rank was the only holder, but the grace had made it so. | 1 |
| an independent check | A replica that is always later than the grace is in no commit, so a loop that went on until nobody was missing never ended. | None: the guide says so, and ends with empty iterations |
| the lab | The view that dropped a late rank also admitted a follower that was waiting for the commit. Such a view can't carry the attempt over, so all computed again: 12 s for 6. The model of goodput had treated the two as independent. | 3 |
| the lab | The grace needed three whole iterations, so a short job waited in full for its first late ranks. | It applies from the second commit on. |
| the lab | A host that had stepped out as too slow came back untested, since it was current before it had fetched any record. It did so again after a minute. Each try cost all replicas 11 s. | 10, for up to ten minutes |
| the simulator, 1 seed in 3,000 | Two followers shared a slow keeper, and replayed as fast as the job trained. They never caught up, and never found a record gone. | 10: the job waits for one that chases in vain |
| the simulator, 2 seeds in 3,000 | A follower asked each of 42 keepers for a snapshot, and each took an iteration to decline. | 14 |
| reading | A checkpoint's writer is late by the time of its copy. Its drop makes the job save again, with another writer, who is dropped in turn. Donors of a snapshot would go the same way. | 1 |
| reading | The others wait inside an iteration for a silent host, and can leave it out only once a newcomer is in. The newcomer waits for their snapshot. | 10 |
| reading | While a follower was out, `max_missing` could not spare a second rank that hung, and the follower's return waited for a commit that never came. | 10 |
| reading | The plan had every return wait for a quick fetch. A program whose records are larger than its sums would never have returned. | Only after a step out under `max_slowdown` |

## What was planned and not built

| | why |
|---|---|
| Deleting the back-off of returning ranks | It would have added a case, since ranks without hooks need it. It also bounds what a rank costs that is always late in the middle of its sums, and so aborts each attempt. With 6 s iterations its first waits of 0, 1 and 2 s delay no return. |
| Deleting the stays of `max_slowdown`, and `HEALING_FACTOR` | Ranks without hooks and plain jobs need them. For followers, a measured fetch decides instead, and an iteration with a returner is no healing one. **So followers deleted nothing.** |
| "Waiting for its own replica is no excuse" | The rank that is waited for is dropped by its own host, which takes the replica out. A replica that is slow throughout is waited for, as before. |
| A longer `silence` in an attempt that can't be carried over | It would save a pause of 3.5 s in a sum, which still costs 8 s, but make a death there cost 11 s for 8. It belongs with repeated sums. |
| Repeated sums after a loss | A kill or a pause *in* a sum still aborts the attempt, which costs all replicas about 5 s. It changes no rule here, since a record is made only after the commit. |

**Plain jobs** could use the same keeper, with a world step's result and members as its record, kept by the agent with no hooks. A dropped rank's call for step s is answered from record s with `included` false, and its input is never read.
It is admitted when its next call is for the view's cut, so call n always belongs to step n. `Gone` is `FellBehind`. This must be opt-in: released programs are promised that `included` is always true, and a plain rank catches up only if it skips work while it is behind.

## The hard questions

| question | answer |
|---|---|
| Who keeps results for a paused host? | All present hosts of its shard, for 8 iterations or more. A pause of 30 s needs five. After a longer one it loads a snapshot. |
| Do commits wait for it? | Never. The model's `FullBacklogHoldsCommits` shows what would follow. |
| What does a late body see? | What a dropped rank's sees today. Its calls name their attempt, and so raise `Aborted`, or get stand-ins under `Replica`. `Undo` restores what it changed, and `it.committed` is false. Its gradient is thrown away, and its batch is skipped, as an absent replica's is. |
| Where does it catch up? | Inside `comm.iteration()`, before the block opens. `comm.committed` then jumps, as after a heal. It runs no `on_commit` for those iterations. |
| What do reports say? | The others' `missing` lists it, and `max_missing` counts it. With 0, nobody is ever dropped. |
| Quorum? | Unchanged. A late rank's agent keeps its vote. A silent host loses it, as today. |
| Large replicas? | With 512 ranks in each, 5% of late ranks strike all of them. Nobody is then late against the rest, and waiting is the limit. |

## The model

`cargo test -p driftsum-model --test followers` explores 5.5 million states in 15 s: two and three replicas, two shards, up to four iterations and four faults. Its ignored test has 30 million more. The faults are drops at any moment, kills, and a job that goes back.
It checks the five promises, that no state is lost, that every holder has the state, that the backlog is bounded, and that nobody heals whom the backlog could serve. For progress, no commit waits for a follower, no state comes round again, and every path ends with the job finished and whole.
Each of 14 weakened rules is caught.

It is a model of the rules: a view change and a commit are one turn each, and a rank knows at once that its record is gone. It has no clocks, so rules 1, 2, 4 and the timing in 7 and 10 are not in it, and nor are rule 14, an agent's death under a live rank, or plain jobs.
It also lets a follower fetch a record before its commit, so passing buckets on early needs no new model.

## The simulator

The family `followers` runs the real code with ranks that record and replay, under the faults of six other families. [Its README](../../testing/sim/README.md#followers) says what is checked.
The first 6,000 seeds found no wrong state, the two stalls above, and two gaps in the checker of causes: it did not know the clients' barriers, and it misjudged a replacement that waits for another paused host.
At 57d55ba2, seeds 0 to 1,535 and 10,000 to 19,999 all pass. In the first sweep of 300, 177 runs replayed a record, 154 loaded a snapshot, 86 fell back on a heal, and 23 had a rank step out.

Eighteen regression cases fix the circumstances of each rule. These mutations are each caught by one of them, or by a unit test of the gate:

| mutation | weakens |
|---|---|
| `replay-by-count`, `replay-after-consent` | rule 9 |
| `enter-before-catching-up`, `count-a-returner-as-current`, `keep-a-follower-current` | rule 11 |
| `never-step-out` | rule 12 |
| `load-an-older-snapshot` | rule 13 |
| `follow-while-needed`, `keep-a-follower-out-for-a-hung-rank` | rule 10 |
| `admit-a-follower-with-a-drop` | rule 3 |
| `give-every-rank-a-grace`, `leave-a-single-copy`, `drop-a-donor-for-its-copy` | rule 1 |

## How the grace was chosen

These figures come from [a model of goodput](followers.py), made before anything was built. `python journal/design/followers.py` gives the mean of 200 drawn traces. Iterations take 5.97 s, of which the sums take 0.9. Half of the replicas may be missing.

| case | replicas | what happens | measured at 22c44a5d | goal |
|---|---|---|---|---|
| turns | 20 | one replica is 2 to 5 s late for two iterations, and then another | 0.68 | 0.90 |
| fresh | 20 | in each iteration, each is that late with a chance of 5% | | |
| mild | 20 | the same, but 0.1 to 1 s late | | |
| tail | 20 | all are late by a log-normal time, with a median of 50 ms and 2% over a second | | |
| eight | 8 | as fresh | | |
| hard | 8 | 5% of 32 ranks are 0.1 to 1 s late, with a kill and a pause of 30 s every two minutes | 0.72 | 0.82 |
| kill N | 8 | a kill every N s, and a restart 15 s later | 0.89, 0.42, 0.34 | 0.94, 0.75, 0.72 |
| slow | 8 | one host's NIC is at a tenth for 150 s of 170 | 0.57 without `max_slowdown` | 0.80 |

| | turns | fresh | mild | tail | eight | hard | kill 60 | kill 10 | kill 8 | slow |
|---|---|---|---|---|---|---|---|---|---|---|
| 22c44a5d | 0.63 | 0.71 | 0.94 | 0.84 | 0.83 | 0.74 | 0.88 | 0.27 | 0.23 | 0.63 |
| 22c44a5d, with a `patience` of 1 s | 0.68 | 0.61 | 0.94 | 0.72 | 0.72 | 0.80 | 0.88 | 0.27 | 0.23 | 0.63 |
| **followers, with a grace of 1.5 shares** | 0.91 | 0.84 | 0.91 | 0.84 | 0.84 | 0.84 | 0.92 | 0.64 | 0.59 | 0.89 |
| half a share | 0.91 | 0.86 | 0.90 | 0.70 | 0.87 | 0.74 | 0.92 | 0.64 | 0.59 | 0.89 |
| one share | 0.91 | 0.85 | 0.91 | 0.80 | 0.85 | 0.80 | 0.92 | 0.64 | 0.59 | 0.89 |
| two shares | 0.90 | 0.83 | 0.91 | 0.85 | 0.82 | 0.83 | 0.92 | 0.64 | 0.59 | 0.89 |
| 1.5 shares for each late replica | 0.91 | 0.82 | 0.92 | 0.85 | 0.83 | 0.84 | 0.92 | 0.64 | 0.59 | 0.89 |
| a fixed 50 ms | 0.92 | 0.86 | 0.90 | 0.50 | 0.88 | 0.71 | 0.92 | 0.64 | 0.59 | 0.89 |
| a fixed 1 s | 0.87 | 0.80 | 0.94 | 0.86 | 0.84 | 0.84 | 0.92 | 0.64 | 0.59 | 0.89 |
| a fixed 10 s | 0.63 | 0.71 | 0.94 | 0.84 | 0.83 | 0.79 | 0.92 | 0.64 | 0.59 | 0.89 |
| scans and gossip as at 22c44a5d, 0.6 s | 0.87 | 0.80 | 0.88 | 0.80 | 0.82 | 0.83 | 0.92 | 0.64 | 0.58 | 0.89 |
| each bucket is passed on as it is summed | 0.91 | 0.85 | 0.92 | 0.84 | 0.85 | 0.84 | 0.93 | 0.66 | 0.60 | 0.89 |
| a backlog of 2 | 0.91 | 0.84 | 0.91 | 0.84 | 0.84 | 0.83 | 0.92 | 0.64 | 0.59 | 0.89 |
| a snapshot is taken at the kill | 0.91 | 0.84 | 0.91 | 0.84 | 0.84 | 0.84 | 0.93 | 0.66 | 0.60 | 0.89 |
| a late body is interrupted | 0.87 | 0.88 | 0.91 | 0.84 | 0.87 | 0.84 | 0.92 | 0.64 | 0.59 | 0.89 |
| sums are repeated after a loss | 0.91 | 0.84 | 0.91 | 0.84 | 0.84 | 0.85 | 0.94 | 0.68 | 0.63 | 0.89 |
| and a restart takes 1.5 s | 0.91 | 0.84 | 0.91 | 0.84 | 0.84 | 0.86 | 0.96 | 0.80 | 0.75 | 0.89 |

Its row for 22c44a5d is within 0.06 of the lab, except for frequent kills, where it is 0.11 to 0.15 too low, and for a `patience` of 1 s, where it is 0.17 too high. The lab's figures are of one trace each. The hard case leaves the slow NICs out.

- **A late replica misses two iterations, and not one.** Its body ends after the others have begun the next, so it would be as late again. My first guess had been a limit of 0.95. That holds for `turns`, whose lateness lasts two iterations anyway. For `fresh` the limit is 0.91, and we get 0.84.
- **No grace wins everywhere.** A short one is best if lateness is rare and long, and gives 0.50 if it has a long tail. 1.5 shares is within 0.04 of the best grace in every column, and meets the goals for both `turns` and `hard`, which one share does not.
- **Followers alone miss the goals for kills.** Those also need repeated sums, and a warm standby. A killed replica is out for its restart, its heal, and the rest of two iterations.
- **Mild lateness costs 0.03 more than waiting does.** That is the price of not knowing how late a rank will be.
- **The clock must be quick.** With the old scans and gossip, `turns` misses its goal.

## Options that lost

| option | why |
|---|---|
| Keep the follower's host in the sum, with no leaf, so that it gets each result by the usual fan-out | It gains 0.02 at most (the row for buckets), and serves only late ranks. A paused host or a slow NIC would hold up every commit, and a newcomer would need another way anyhow. |
| Make the record of the sums themselves | A body that clips its gradients, or changes a buffer, leaves what no sum says. Most real scripts would have to heal. |
| A set of members for each step, with no view change | It needs a second kind of agreement, to save about 0.1 s of a drop, or 0.01. |
| A status `following` in place of the drop | Every rule about members, holders and quorums would get a third case. |
| One keeper for each follower | It saves the other replicas a copy of 30 ms, or 0.5%. But the keeper may be left out too, and then has no record, so it needs an election and a hand-over. |
| Let the follower acknowledge, and keep records until then | Commits or memory would then depend on a paused host. |
| Pieces of one snapshot from several donors | Replicas' buffers may differ under one name. With a kill every 8 s among 16 hosts, a heal of 3.7 s loses its donor 3% of the time. |
| Interrupt a late body | It gains 0.04 on fresh lateness and loses as much where lateness lasts. A body can't be interrupted in a kernel or a sleep. |
| A grace for each replica that is late; a snapshot at the kill | Within 0.02 everywhere. |

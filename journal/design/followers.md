# How can a late replica miss an iteration, and return with no heal?

**This is a design, and is not built.** Its rules are modelled in `testing/model/src/followers`, and its figures come from [a model of goodput](followers.py). None is a measurement of the product, except where it says so.

**The problem.** The only way out of a sum is to be dropped, and the only way back is a heal inside everyone's iteration. With 6 s iterations and a state of seven gradients, that heal stops all replicas for 3.7 s.
So the job waits for late ranks: in the lab it trains for 68% of the time when 5% of ranks are 2 to 5 s late, and for 51% with a `patience` of 1 s.

**The decision.** Keep the way out, and replace the way back. A *follower* is an absent replica, as today, whose ranks pull a *record* of each iteration that they have missed, and replay it.
That makes a drop cheap, so it can come after a fraction of a step. Commit, cuts, Paxos, quorums and the sums don't change.

## The rules

### Leaving

1. **Wait for as long as leaving would cost.** A rank that follows is dropped once it has held up a step across replicas for the *grace*: 1.5 x T / R, where T is the median time between its host's last three commits, and R counts the present replicas.
   The grace is at least 250 ms, so that a starved host stays in, and at most `patience`, which also applies before three commits. Its clock starts as today, when most ranks have called. Waiting for its own replica is no excuse.
2. **If the attempt can't be carried over, add what it has taken so far.** That is so once the rank has had a result across replicas, or has read the members. So a pause of 3.5 s in a sum is waited out, where today it costs 13.3 s.
   The same limit replaces `silence` in such an attempt, for hosts whose ranks follow. That makes a host that dies in a sum dearer, about 11 s for 8, so this half of the rule should land with [repeated sums](#what-comes-after).
3. **The drop is today's view change,** within `max_missing`, and never of a shard's last holder. The attempt is carried over. So that no other shard has ended a sum by then, a rank that follows makes one barrier with its replica
   before its attempt's first call across replicas, and again after `keep_results`. FSDP's own calls already have that effect.
4. **A paused host is left out after `silence`,** and no sooner: a view change needs its report, or a majority's word that it is silent. It [is known early](watching-all-the-time.md), and it follows like any other once it wakes.

### Records

5. **A record leads from one named state to the next.** It has the two `StateName`s, two lists of buffers, and a CRC. The program opts in with three hooks, beside `share_state`:

   | hook | runs | gives or does | under `Replica` |
   |---|---|---|---|
   | `before()` | after the commit, just before `update` | all that `update` will read, or nothing if it can't say | the gradients as the body has left them, clipped or not, and what `Undo` covers |
   | `after()` | as the rank next enters, which *seals* the record | whatever else has changed since | `state`, buffers, the optimizer's groups, the position, and a digest of sampled weights |
   | `replay(before, after)` | in a follower, as it enters | the same change of state | loads the first, runs the default update, loads the second, and compares the digest |

   If `replay` raises, the rank resigns, as after a failed `update`. `Replica` gives no hooks with its own `update=`, or with another library inside. It gives no record if a weight's version has changed outside the update. Those ranks heal: nothing is guessed.
6. **Every present host keeps the last K records of its ranks,** in its agent. K is what the budget for memory has room for, and at most the state's size in records, beyond which a snapshot is cheaper. The oldest goes first, whoever may need it, and also whenever a call needs the memory.
   **No commit ever waits for a follower,** and a keeper remembers nothing about one.
7. **Records are made only while they may be wanted:** for K iterations after a view has lost a replica, or after the last request to this host. So a healthy job copies nothing, and nor does one that has shrunk for good.
   They are freed at the first commit that has every replica, and when a new run begins. They are *not* freed by the view that readmits the last follower, which still needs one.
8. **A follower's agent pulls,** even while its rank is stopped or in a late body, and holds at most two records. It sends `Fetch { shard, from, offset }` to one present host of its shard, and gets a piece, `NotYet` or `Gone`.
   One record comes wholly from one keeper, since replicas' buffers may differ. After `Gone`, or a keeper's loss, it tries the next. These messages name a run and no epoch, so they outlast views, and need no place in one.
9. **A record is applied only once it is sealed, and only to the state that it names as `from`.** A count is not enough: an iteration may be tried again with other members, and the job may go back.

### Returning

10. **A dropped rank asks to return** once its state is the one that the job's open iteration began from, which `NotYet` tells it. It is admitted at that iteration's commit, as today. Its last fetch must also have taken no longer than the keeper's sums, which the seal states.
    So a host behind a slow NIC follows for as long as it is slow, and measures its own recovery.
11. **It is admitted as empty,** as today, but the view lists it as `following`, so no donor sends it the state. It replays the last record before its body runs, and its grace is longer by the keeper's time for the sums.
    **It is a holder only once it has voted for a commit.** So SAFETY.md's induction stands as it is, and heals, drains, kills and checkpoints need no change.
12. **A present rank whose next record is gone drops itself,** even if that stalls the job. Otherwise its donors would wait for it inside an iteration, where they can't take a snapshot.

### Heals

13. **A rank with no state, or whose next record is gone, fetches a snapshot** from one donor. That rank copies its state between two iterations, its agent serves the copy like a record, and it keeps records from there on. The newcomer keeps its old state until it has every piece, and then follows.
    All pieces are of one name and one donor. If the donor dies or frees the snapshot, as it does with the first record after it, the newcomer begins again. It takes none that is older than a state which it has reached in this run.
14. **Today's heal stays as the fallback:** for programs without the hooks, if no donor has memory for a copy, and in a stalled job, where all wait anyway. The rank then asks to return without `following`.

## The hard questions

| question | answer |
|---|---|
| Who keeps results for a paused host? | All present hosts of its shard, up to K. A pause of 30 s needs five. If there are fewer, it heals in the background, which costs the job 0.01 of goodput in the hard case. |
| Do commits wait for it? | Never. The model's `FullBacklogHoldsCommits` shows what would follow. |
| What does a late body see? | What a dropped rank's sees today. Its calls name their attempt, and so raise `Aborted`, or get stand-ins under `Replica`. `Undo` restores what it changed, and `it.committed` is false. Its gradient is thrown away, and its batch is skipped, as an absent replica's is. |
| Where does it catch up? | Inside `comm.iteration()`, before the block opens. `comm.committed` then jumps, as after a heal. It runs no `on_commit` for those iterations. |
| What do reports say? | The others' `missing` lists it, and `max_missing` counts it. With 0, nobody is ever dropped. |
| Quorum? | Unchanged. A late rank's agent keeps its vote. A silent host loses it, as today. |
| What is deleted? | The stays of `max_slowdown`, since rule 10 measures instead. For ranks that follow, also the back-off and `HEALING_FACTOR`: a rank that is always late costs one grace in every other iteration, and a newcomer that compiles is just late. |
| What can't be deleted? | Those two, for a heal inside an iteration, which programs without hooks still get. Without the back-off, a rank that is always late would cost `patience` and a heal each time. The factor should then apply to newcomers and donors only, and not double. |
| Large replicas? | With 512 ranks in each, 5% of late ranks strike all of them. Nobody is then late against the rest, and waiting is the limit. |

**Plain jobs** use the same keeper, with a world step's result and members as its record, kept by the agent with no hooks. A dropped rank's call for step s is answered from record s with `included` false, and its input is never read.
It is admitted when its next call is for the view's cut, so call n always belongs to step n. `Gone` is `FellBehind`. This must be opt-in: released programs are promised that `included` is always true, and a plain rank catches up only if it skips work while it is behind.

## The model

`cargo test -p driftsum-model --test followers` explores 5.5 million states in 15 s: two and three replicas, two shards, up to four iterations and four faults. Its ignored test has 30 million more. The faults are drops at any moment, kills, and a job that goes back.
It checks the five promises, that no state is lost, that every holder has the state, that the backlog is bounded, and that nobody heals whom the backlog could serve. For progress, no commit waits for a follower, no state comes round again, and every path ends with the job finished and whole.
Each of 14 weakened rules is caught.

It is a model of the rules: a view change and a commit are one turn each, and a rank knows at once that its record is gone. It has no clocks, so rules 1, 2, 4 and the timing in 7 and 10 are not in it, and nor are rule 14, an agent's death under a live rank, or plain jobs.
It also lets a follower fetch a record before its commit, so passing buckets on early needs no new model.

## The grace, and what goodput to expect

`python journal/design/followers.py` gives the mean of 200 drawn traces. Iterations take 5.97 s, of which the sums take 0.9. Half of the replicas may be missing.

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
| today | 0.63 | 0.71 | 0.94 | 0.84 | 0.83 | 0.74 | 0.88 | 0.27 | 0.23 | 0.63 |
| today, with a `patience` of 1 s | 0.68 | 0.61 | 0.94 | 0.72 | 0.72 | 0.80 | 0.88 | 0.27 | 0.23 | 0.63 |
| **followers, with a grace of 1.5 shares** | 0.91 | 0.84 | 0.91 | 0.84 | 0.84 | 0.84 | 0.92 | 0.64 | 0.59 | 0.89 |
| half a share | 0.91 | 0.86 | 0.90 | 0.70 | 0.87 | 0.74 | 0.92 | 0.64 | 0.59 | 0.89 |
| one share | 0.91 | 0.85 | 0.91 | 0.80 | 0.85 | 0.80 | 0.92 | 0.64 | 0.59 | 0.89 |
| two shares | 0.90 | 0.83 | 0.91 | 0.85 | 0.82 | 0.83 | 0.92 | 0.64 | 0.59 | 0.89 |
| 1.5 shares for each late replica | 0.91 | 0.82 | 0.92 | 0.85 | 0.83 | 0.84 | 0.92 | 0.64 | 0.59 | 0.89 |
| a fixed 50 ms | 0.92 | 0.86 | 0.90 | 0.50 | 0.88 | 0.71 | 0.92 | 0.64 | 0.59 | 0.89 |
| a fixed 1 s | 0.87 | 0.80 | 0.94 | 0.86 | 0.84 | 0.84 | 0.92 | 0.64 | 0.59 | 0.89 |
| a fixed 10 s | 0.63 | 0.71 | 0.94 | 0.84 | 0.83 | 0.79 | 0.92 | 0.64 | 0.59 | 0.89 |
| today's scans and gossip, 0.6 s | 0.87 | 0.80 | 0.88 | 0.80 | 0.82 | 0.83 | 0.92 | 0.64 | 0.58 | 0.89 |
| each bucket is passed on as it is summed | 0.91 | 0.85 | 0.92 | 0.84 | 0.85 | 0.84 | 0.93 | 0.66 | 0.60 | 0.89 |
| a backlog of 2 | 0.91 | 0.84 | 0.91 | 0.84 | 0.84 | 0.83 | 0.92 | 0.64 | 0.59 | 0.89 |
| a snapshot is taken at the kill | 0.91 | 0.84 | 0.91 | 0.84 | 0.84 | 0.84 | 0.93 | 0.66 | 0.60 | 0.89 |
| a late body is interrupted | 0.87 | 0.88 | 0.91 | 0.84 | 0.87 | 0.84 | 0.92 | 0.64 | 0.59 | 0.89 |
| sums are repeated after a loss | 0.91 | 0.84 | 0.91 | 0.84 | 0.84 | 0.85 | 0.94 | 0.68 | 0.63 | 0.89 |
| and a restart takes 1.5 s | 0.91 | 0.84 | 0.91 | 0.84 | 0.84 | 0.86 | 0.96 | 0.80 | 0.75 | 0.89 |

Its row for today is within 0.06 of the lab, except for frequent kills, where it is 0.11 to 0.15 too low, and for a `patience` of 1 s, where it is 0.17 too high. The lab's figures are of one trace each. The hard case leaves the slow NICs out.

- **A late replica misses two iterations, and not one.** Its body ends after the others have begun the next, so it would be as late again. My first guess had been a limit of 0.95. That holds for `turns`, whose lateness lasts two iterations anyway. For `fresh` the limit is 0.91, and we get 0.84.
- **No grace wins everywhere.** A short one is best if lateness is rare and long, and gives 0.50 if it has a long tail. 1.5 shares is within 0.04 of the best grace in every column, and meets the goals for both `turns` and `hard`, which one share does not.
- **Followers alone miss the goals for kills.** Those also need repeated sums, and a warm standby. A killed replica is out for its restart, its heal, and the rest of two iterations.
- **Mild lateness costs 0.03 more than waiting does.** That is the price of not knowing how late a rank will be.
- **The clock must be quick.** With today's scans and gossip, `turns` misses its goal.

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

## The plan of work

Paths are under `crates/protocol/src` unless they begin otherwise. First, in ten minutes, one engineer lands the types and messages that all three share, with a new `WIRE_VERSION`:

```rust
struct Record<B> { from: StateName, to: StateName, parts: Vec<B>, sums: Duration, crc: u32 }
enum Item { RecordAfter(StateName), Snapshot }
enum Feed { Fetch { shard, item, offset }, Piece { name, offset, total }, NotYet, Gone } // wire::Message::Feed
// From a rank: Follows, Offer { item, parts, is_sealed }, Replayed(StateName)
// To a rank:   Replay(Record), Load(Record), MakeSnapshot, and `Entry::makes_record`
```

| who | file | work |
|---|---|---|
| **A: the feed** | `feed/keeper.rs`, new | Rules 6, 7 and the donor's half of 13. It has no timers, and a unit test needs nothing else. |
| | `feed/puller.rs`, new | Rule 8 and the newcomer's half of 13: a window of four pieces, the turn among keepers, and a fetch's time. |
| | `node/feed.rs`, new | Wiring. Pieces go by `Transport::post`, behind the steps' frames. |
| | `crates/agent/src/memory` | Records as buffers of the budget, which a call may take back. |
| **B: views and clocks** | `view/replicas.rs`, `membership/change.rs` | `following: Bits`, which hosts add to as they wedge and as they ask for an admission. `heal` and `need_healing` skip those ranks, so such an attempt is carried over too. |
| | `iteration/gate.rs`, `ranks/mod.rs` | Rules 9 to 12: no `Entered` until the rank has `from`, `should_apply`, and `Holding::load` after a replay. |
| | `stragglers/grace.rs`, new; `stragglers/mod.rs` | Rules 1 and 2. Scan and gossip four times in a grace, from a step's opening. |
| | `stragglers/slowdown.rs`, `ranks/rank.rs`, `health/` | The deletions. A drop for lateness is counted, and logged only if the rank stays out. |
| | `testing/sim` | A rank that records and replays its digest, which the oracle already compares with the fold. A cause for a drop after the grace, for a second reader. A case and a patch for each of the model's mutants. |
| **C: the client** | `iteration/participant.rs`, `client/iterations.rs` | A stage `Replaying` inside entering, and rule 3's barrier. |
| | `crates/driftsum/src/follow.rs`, new | The three hooks, with `heal.rs`'s stream of parts and `checkpoints/snapshot.rs`'s copy. The bindings for Python and C. |
| | `testing/lab/rank/iterations.py` | Hooks for its fold. This comes before `Replica`, since the goals are measured with it. |
| | `python/driftsum/torch/_replica/following.py`, new | Rule 5's last column, from `gradients.py`, `_state/undo.py` and `_state/digest.py`. |

After an hour, a late rank should follow and return in the simulator, with records only. Snapshots and the short grace come in the second hour. **Land the grace last:** before records work, it only makes heals more frequent.
`Replica`'s hooks are the likeliest to overrun, and can land later by themselves, as can plain jobs.

## What comes after

Repeating the sums after a loss, without the body, removes the second half of rule 2 wherever no result has been used. It changes no rule here, since a record is made only after the commit.

# Independent reviews

Read line by line: the protocol (but for parts of `health`), the agent, the handover, the client and its bindings, the
command line, the lab's checker and rank program, the simulator's checkers and driver, and every `unsafe` block. The rest
(the lab's fabric and reports, the simulator's network, the model, the fuzzers and most tests) was only searched for
length, repetition and leftovers. The start of a newcomer's groups was being rewritten meanwhile, and is not covered.

No file is over 500 lines and no function over 70. A search for repeated runs of lines found only the generated C header
and lists of fields. No way to a wrong, lost or doubled sum was found in a job of a supported size.

## What was wrong

| | now |
|---|---|
| `Handle::wait_into` deadlocked on a call that had ended, as after a timeout followed by `abort` or `rejoin`. It waited while holding the call's own lock. | It gives the call's error. The new test hangs on the old code. |
| Printing a `Pending` read its buffer while another thread might write to it: a data race in safe code. | It prints the step. |
| Nothing enforced the limit of 128 rows of 128 hosts. Beyond it, two hosts would have shared one bit of a set. | Such a job is refused at start-up. |
| Who had called a step was a third kind of bit set, and took in ranks that the group doesn't have. | It is membership's, with its check. |
| Two copies each of drawing random bytes and of the least shared size; some comments that were no longer true. | One each; corrected. |

## Changes to fault tests that were judged wrong

| change | was the test wrong? | as strict? |
|---|---|---|
| Membership's seeded test restarts an agent whose seeds have all moved. | Yes: one live seed is required. | Yes. It applies only to an agent that has met nobody, and the assertions are the same. |
| The lab's rank program translates a group's rank numbers. | Yes: a report numbers ranks within its group. | Yes. The checker is unchanged. |
| The simulator lets a job start over once no agent remembers it. | Yes: nothing is on disk. | Not by itself: see below. |
| It restarts the dead if no live agent has seen the job start, and excuses an iteration that was lost with all its members. | Yes: the first view needs every rank, and nobody can finish such an iteration. | Yes. Each checks its condition. |
| A corner went from `max_missing` 1 to 0. | No, it passes either way. | It lost a case, so both run now. |
| The C test lets its restarted rank rejoin after `FellBehind`. | Yes: the others make steps without pause, and the history is bounded. | It no longer shows that one rejoin is enough. The rank must still get back in, with the right state. [Made strict again](tests-and-chance.md#two-tests-that-were-too-loose) since. |

The simulator's excuses were too generous in four ways:

- A lost quorum excused a job that was stuck while closing. But agents leave one by one then, so the excuse held as soon
  as half of them had gone.
- An agent that left too early counted as dead, and so could supply its own excuse. Now each exit needs a cause. The
  mutation `leave-without-asking` fails 31 of 500 seeds.
- A view's word that a group was lost was believed. Now none of the group's hosts may have survived.
- The corners accepted any ending. All but one, whose layout is random, must now finish.

It also let processes in at once, where an agent keeps them waiting while the job may be ending (`Node::welcomes`). It now
does the same. With all of this, `driftsum sim --seeds 0..12000` passed: 11,537 finished, 311 lost their quorum, 150 started
over and 2 lost the world. So the holes had hidden nothing in those seeds.

The lab's checker holds results to the five promises soundly. Its expectations let any pause excuse a dropped rank, however
brief, and any fault excuse a `Mismatch`. Neither does now.

## Known, and left as it is

- An agent without ranks ends 1.4 s after its last news of any, and a replacement that it keeps waiting is not such news.
  In a job of two hosts, a crash of one host's last rank while the other is silent for that long ends the run.
  (Since changed: it now [waits for up to a minute](rare-seeds.md#the-twelve-that-were-left).)
- A frame that was unacknowledged when its lane broke is sent again even if its step has ended, from an input that the rank
  may be changing. The receiver ignores it; at worst its checksum fails, and the lane is dialled again.
- When a call of several buckets fails, the lab checks only the last bucket's buffer.
- The lab's sandbox forks, and relies on its caller having one thread. Nothing checks that.

# A second review

Another reader who wrote none of it read what had changed since: the client, the data path, the links, membership and
recovery, the agent, the bindings, and every change to a test or a checker. The counts of a host's backlog can't underflow.
It found no way to a wrong sum, and so missed those that the [independent check](independent-check.md) found in the same hour.
Each fault below has a test that fails without its fix.

| what was wrong | now |
|---|---|
| With a `patience` of half a second and several dead paths, [a healthy row was evicted](../superseded/roll-calls.md). Seed 20939, in a run of `0..30720`. | The last complete roll call goes out with the next. |
| The pings that show TCP a loss were pinged in turn. A lane whose answers had come to take over 10 ms never fell silent. | Only other letters are followed. Seven simulated scenarios moved by under 0.01 of the floor. |
| A blocking call with a separate output copied its input at the measured rate alone. After 300 small steps, a `reduce_scatter` of 64 MiB between two hosts of 10 Gbit/s took 2,350 ms. | The result's progress hurries it too: 206 ms, and about 85 for the next ones. One run each, on a busy machine. |
| `close()` in a signal handler waited for the interrupted call, whose input nobody was copying any more. | Every wait keeps every such copy going. |
| Rows had become 16 wide, so the model's hosts "in two rows" stood in one. It missed the mutation `release-without-other-rows`. | It takes the place from the grid, and catches that again. |

## Changes to fault tests and checkers

| change | was the test wrong? | as strict? |
|---|---|---|
| Ranks say their lines in one write; ports stay bound; an example uses the installed agent. | Yes: each could fail by chance. | Yes. No assertion changed. |
| The C test's further rejoins need a reason, and a paced variant allows none. | | Stricter. It restores what the first review missed. |
| The status tests ran alone for a while, and now run under load again. There, only ranks that stood out from the measured scatter must be named. | Yes: a delay within the scatter is by design not named. | Yes. The old assertion still holds for the run alone. |
| A link test uses host 17 for host 9. | It had to follow the wider rows. | Yes. |
| The simulator counts events at every observation, and lists each call once. | | Yes. Nothing else of a call was read. |
| It stands in for `NoState` while the job closes, too. | Yes: the documents promise that error only after `timeout`. | Yes. It needs that no member shares state, and the drop still needs a cause. |
| Its network resends a lost segment once a later one shows the gap. | Yes: TCP does. | Yes. Cuts and second losses still wait for the timer. With this and the last change undone, seeds `0..10240` passed too. |
| A group that has had no member is held to where it stopped. | It was too lax. | Stricter. |
| Steps of a lost group have no place, and nobody computes for them. | Yes: every such call fails. | Yes. The calls are made, and `GroupLost` is checked. |
| A start in mid-iteration goes to one proof, wherever it is seen. | Yes: one check didn't know of that ending. | Not by itself. The proof was that nobody from the step before survives, which holds for any step still to come. Now the group must have reached it. |
| Loss and dead rails count as slowness under `max_slowdown`. | Yes: such a host is slow. | No. Loss at one host excused the drop of any rank. Now it excuses that host, and others only if half of their peers are affected. |
| The independent check accepts `KeyboardInterrupt`, a job's largest timeout, and ranks that give up by themselves. | It has new workloads that need these. | Yes. The old workloads have none of them. |
| Its ranks stop interrupting themselves and giving up while a recovery is timed, and a handle that was never waited on is owed nothing. | Yes: the promise runs from the last fault, and those are faults. | Yes. The limit is the same. |
| An interrupt without a handle is held to the table in `docs/errors.md`. | It checked nothing there. | Stricter. |
| The simulator accepts the new error for a rank that is in another iteration than its group. | The error is new. | Not at first: it needed no cause. Now the subgroup must have been without any member. |

## Known, and left as it is

- A slow NIC, path or delay anywhere still excuses every drop under `max_slowdown` in the simulator. (Since narrowed: see below.)
- A rank that is stopped, or that can't get the GIL, early in a large blocking call holds the step up, since its input isn't
  all handed over yet. It then counts as late, like one that is stopped just before its call.

# A third review

A third reader who wrote none of it read the next round's changes to the protocol, the agent, the client and the PyTorch backend, and
to every test and checker. It found no way to a wrong sum. The thread that touches a spare result's pages only asks the kernel for them, and
can't change a byte.

| what was wrong | now |
|---|---|
| A spare was made again whenever it had been freed. With results of 80, 64 and 48 MiB in turn, spares kept displacing each other's room, so healthy steps still needed fresh pages after four rounds. | Each size gets one spare, once. The new test fails on the old code. |
| If a process had two ranks and closed one, the other's `rejoin` could wait for a new job after their agent died. | Only `init` minds what was closed. The new test fails on the old code. |
| `docs/api.md` said that a given-up iteration's unfinished calls are in no sum. But another host may complete one before it hears. | It says that they may be. |
| The fuzzer's ranks made only lone calls to the world. Even with blocks and rejoins, 90,000 inputs reached neither a claim nor a horizon. | It forges such letters too, and reaches both. It has yet to reach a claim that sends a rank back. |
| Those letters then showed that a host which catches up believed a count of steps near 2^64, and counting on from it overflowed. | It is ignored, like such a cut. |

## Changes to fault tests and checkers

| change | was the test wrong? | as strict? |
|---|---|---|
| The independent check accepts a `GroupLost` for which the faults gave cause. | Yes: `docs/safety.md` allows it. | No. It also excused a job that had been stuck *before*, and three families end every run by losing a group. Now the loss must come first, and a planted error shows it. No record of those families had a stuck job. |
| A call that finds no room names another step. | Yes: it has none. | Not quite: it could still name its own. Now it can't. |
| Every call that a step answers or adds must be of one iteration. | It was too lax. | Stricter. |
| The recorder makes a lone call to a subgroup in a block. | Yes: outside one it belongs to no iteration. | Yes. Only a new family has such calls. |
| It doesn't ask for an unchanged input where the output lies in it. | New workloads gather in place. | Yes. The old ones never do. |
| A CUDA check uses a kernel that runs until told, not one that sleeps. | Yes: it could fail by chance. | Stricter, on paper. Neither has run. |
| The simulator judges that a rank is astray when the agent says so, not when the rank reads it. | | Stricter: it also sees notices that a rank ignores. |
| Its training loops copy in larger chunks, and a rank's round is what its agent had heard. | Yes: steps were completing when the events ran out, and an agent can't know more. | Yes. The limits are the same, and the old seeds still have small chunks. |
| Only a slow link of its own excuses a host for stepping out. | It was too lax. | Stricter. |
| A mutation went with the code that it undid. | | Yes. No test had noticed it. |
| Newcomers in the test of a given-up iteration offer state only once they run. | Yes: an idle one can't save, so the test missed the case that it was to set up. | Yes. No assertion or fault changed. |
| The second review's three narrowings: loss excuses only its host, a start in mid-iteration needs a step that was reached, and being astray needs an emptied subgroup. | They were too lax. | Stricter. Each only adds a condition. |
| The `rolling` family spares one host of every group. | Yes: it could lose every host with a member, which ends a group as documented. The record was deleted before this reading, so that is from the code. | The checks are, but the workload is narrower: no episode replaces every host of a group. |
| The review's own two changes: a stuck job is excused only by an earlier loss, and a test's short timeout is reset. | Yes. | Yes. Another reader checked them. |
| A void step that lacks only acknowledgements counts as held up. | No test changed. | It can't cost a rank its place: it applies only where all of the host's ranks have called. |

## Known, and left as it is

- The independent check tries at most 1,024 ways to explain a sum of unanswered calls, and then reports it. It did so once, for a
  recorder that was rejoining without end after `GroupLost`. With no limit, that sum was right. The limit can't hide a wrong one.
- The simulator's excuses for being astray or stepping out don't expire within a run.

# Transactions

## Changes to fault tests and checkers

| change | was the test wrong? | as strict? |
|---|---|---|
| Two membership tests read `View::unbroken` where they read the step at which a rank was admitted. | No: that step went with replay. | Yes: they still show that exactly the replaced rank is marked, and one now shows that a subgroup doesn't take it back. |
| An outsider applies, where it used to say that it was blocked. | No: a rank now applies without catching up. | Yes: the same faults and limits, and the silent host must still be left out. |
| The test of a peer's absurd count of steps is gone. | No: so is the message that carried the count. | Cuts, the only such counts left, keep their test. |
| Twenty unit tests of replay went with their modules. They were read only after that commit, which was an oversight. | No: what they tested is gone. | `crates/protocol/tests/iterations.rs` tests the machines that replace them. |
# Changes to the lab for sharded jobs, transactions and other networks

| change | what the review found |
|---|---|
| `replicas` replaces `groups`, and the floor counts each group's own hosts. A rank that has returned sleeps until the lab wakes it, and no longer polls. | The floor is a valid bound. A longer sleep was refused: it would have changed the timing of fault tests, and raised their floors. |
# Changes to the checks of wrongful eviction

| change | was the test wrong? | as strict? |
|---|---|---|
| Each of the simulator's excuses for a drop or an `OutOfMemory` names its host and interval, and expires. Nearly as many seeds must finish as usually do. | It was too lax. | Stricter, said an independent reader. [What is still excused](wrongful-evictions.md). |
| The independent check fails a run for a drop without cause. | It only printed those. | Stricter, once `FellBehind` no longer excused the drop that it reports, as the reader asked. Under `max_slowdown` it still only prints. |

# The simulator's port to transactions

| change | was the test wrong? | as strict? |
|---|---|---|
| The simulator's checks of replay (`NoJunk`, `OneIteration`, snapshots) gave way to one oracle: a current rank's state is the fold of the committed iterations. Every corner keeps its layout and faults, and runs both as a plain job and as a transactional one. | No: the feature is gone. | The checks are as strict or stricter, said an independent reader, once a lost world again had to be reported to a caller. `FellBehind`, `GroupLost` and `Aborted` now need a proof. The reader found that a holder wrongly marked empty would have passed, and that is now checked. |
| The training loops' seeds draw transactional jobs. | | Some things are lighter. About 15% of them end unfinished (5% before), though each with a proved cause, and two thirds of those with an error on every rank. 95% of the waves spare the first replica, and `max_missing = 0` is drawn less often. The draws differ, so the pinned seeds are no longer the cases that once failed. Five assertions on log statements went with replay, and five corners that destroy every copy of the state may end with `StateLost`. Any later view justifies `Aborted`, so only one corner and the model count needless aborts. |
| Simulated memory no longer fails to allocate 0 bytes. | Yes: the agent's never does. | The node also refuses to void a commit now. |
| The rank program no longer replays: a dropped rank calls `rejoin`. `short-history` became `rejoin`, and the NaN of a rank that was behind gave way to new data for each attempt. Transactional runs are checked against the fold of their commits. | Nothing is looser for plain jobs, and each removed test has a partner. It asked for chaos on a transactional job, and for checks of aborts and errors, which were added. |

# The Python, Rust and C tests of replay, ported to iterations

| change | what the review found |
|---|---|
| Each test of replay in `test_comeback.py`, `test_emptied_groups.py`, `test_rejoin_groups.py`, `test_dead_paths.py`, `test_waiting.py`, `calls.c` and `rust_api.rs` became one that puts iterations, or a plain `rejoin()`, through the same faults. `tests/training.py` checks every provisional sum, and that the state is the fold of the log. | Every test has its partner, and no layout, patience, size or limit is relaxed. Three paths of a plain job had lost their only test, and a contribution left over from an aborted attempt would not have shown. New tests in `test_iterations.py` cover both. |
| The simulator restarts a dead host if the job must wait for it, ends a job only when waiting ranks are within reach, and times each host's `OutOfMemory` by itself. | Yes: [failed-runs.md](failed-runs.md) has the seeds. | Yes, said the reader, who asked that the documents say what a rank gets that misses the job's end. |
| Seven mutations went with the code of replay and of listing groups. | No. | Three have partners among the new ones, and four need none. Two explorations that were too slow for every run stay as ignored tests. |
| Half of the transactional runs get one more fault in their last iteration: a kill, or a long pause. | It was too mild. | Stricter: only additions. |
| `strangers.rs` puts a span beyond its segment in a `Call`, since `State` is gone. | The same span meets the same check. |
| In `test_each_attempt_of_torchrun_is_a_new_job`, a worker outlives its attempt, where before an agent was stopped (603b23f). | Yes: it passed on 3be353e, which has the bug. | Agreed by an independent reader, but only after the commit, which was a lapse. It has the same assertion, and both its cases now fail on 3be353e. |
| The simulator's checker of causes knows two more impairments, slow uplinks and other jobs. | They excuse nothing, and every seed draws the same case. |
| The `node` fuzzer forges packets with the beacon's new fields. | Yes: its own assertion said that the format had changed. | Yes. The assertion stays. |
| A peer's word alone may cost no memory for results, where it could cost 512 MiB (ca94cd4). | No: the allowance has gone. | Agreed: both limits are lower. |

# Changes for worker threads

| change | was the test wrong? | as strict? |
|---|---|---|
| The test of damaged connections starts workers in place of the crew. | No: the crew is gone. | Yes, said an independent reader: the same damage, sizes and assertions, on 0, 2 and 4 workers. |
| `Memory::load`, which nothing called any more, leaves the simulator's memory and the test of sums. | No: the history of results is gone. | Yes, said an independent reader: the same cases, and the same stored bytes are compared. |

# The independent check's port to transactions

| change | was the test wrong? | as strict? |
|---|---|---|
| `checks/` makes iterations in place of replay, under the same faults and seeds. | No: replay is gone. | Not at first, said the reader: a rank that was only waiting for an abort counted as late, which excused its drop. That was fixed, with cases in `test_wrongful_drops.py`. Final calls in subgroups were left out, and were owed. |
| An error inside a block must name the iteration, not the call. | Yes: there the step is the iteration. | Yes: one exact number, as before. |

# Results that differ from rank to rank

| change | was the test wrong? | as strict? |
|---|---|---|
| The simulator checks each rank's own output, by a definition of its own (`faults/outputs.rs`), and the lab has a floor for `reduce_scatter`. | No: a host no longer holds the whole result of a `reduce_scatter`. | Yes, said the reader: holes, placement, one input from each giver and one formula on all ranks are checked as before, and old seeds draw the same cases. It asked for a mutation, and there are two. |
# Finishing transactions

| change | was the test wrong? | as strict? |
|---|---|---|
| `an_admission_aborts_nothing` doesn't count the last iteration, in runs that give it a fault of its own. | Yes: that fault may abort it. | Yes, said an independent reader: the admission has committed by then. |
| Ten earlier changes to tests, which had not been read or not recorded: one adds a job's name to a test of tokens, and the rest are mechanical, or additions. | | Agreed, but only after their commits, which was a lapse. |
| The corner of a stale accusation had its one timing replaced by a range, unread. | No, so that was a lapse. | It now runs both. |
| The test that no bytes of a snapshot cause a panic went with snapshots, without a partner. | No. | `heal.rs` now has one. The reader also noticed that a short stream was accepted, and it no longer is. |
| Four tests of `results.rs` went with its old allocator, and one of `grain.rs` with the rule that it tested, unrecorded. | No. | The first four have partners, and the last has none. |
| Two tests for the independent check's seed 3103. `mutations/run` also searches seeds with exchanges, and ten patches name what catches them now. | No: these are additions. | Yes, said the reader: a catch still needs a reported broken rule. |
| The test of a rank that wakes in a call waits until that rank has stopped. | Yes: it could wake the rank before that. | Yes, said the reader: the answer now always comes while the rank is stopped. |
| Four new families, and a check of all transactional seeds for aborts without a cause. | No. | Yes: old seeds draw and run the same. Final calls in subgroups are covered again. |
| Where a replica is one rank, the loss of a shard spares a rank that has no agent (seed 3107). | Yes: once every rank is dead, a new job may begin. | Yes. |
| A process that has been replaced may get `ConfigError` from a call (seed 3204). | Yes: the plain checker always allowed it. | Yes: only that process is excused. |
| Seeds from 10,000,000,000 put the hosts in racks. | No: an addition. | Yes: old seeds draw the same cases, and the new ones pass through the same checkers. |
| Four more families check messages, `gather`, `scatter`, `all_to_all` and unequal parts, two of them at full speed with worker threads. | No. | Yes: old seeds draw, run and are judged the same. The reader noted that nothing fails if no agent ever starts a worker, so read that count. |
| A failing rank fails every batch from the bad one on (seed 3150). `--rack-size`, and a planted swap of two parts. | Yes: the bad batch may commit while that rank is out. | Yes: the same draws and limits, and the ending is still owed in every run. |
| The kill that ends the fault `twin` is a cause for `GroupLost` (seed 3357). | Yes: the subgroup had lost three ranks, with `max_missing` 2. | Yes: it counts only once it has happened, and excuses no drop or stall. |
| Three tests reach the backend's private channel through `group_or_default`. | No: the default group is now PyTorch's own object. | Yes, said an independent reader: only the way to the channel changes. |
| The families with subgroups accept `ConfigError` from a replaced process too (seed 3761). | Yes: the other checkers already did. | Yes: the replacement is not excused. |

# The RDMA transport

| change | was the test wrong? | as strict? |
|---|---|---|
| The test of lanes that are cut takes 45 rounds and bounds pinned memory. A new test on a device checks the replacement of a receive queue. | Yes. It looped until a log line had come 12 times, which comes only if a lane is alive at that moment, and asserted nothing. | Yes, said the reader. |
| The test of a dead rail and a killed host also runs with a patience of an hour, for CI. | No, and it had not failed. | Only if the case with 3 s stays, said the reader. It does. |
| Two comments said that no verdict depends on speed. | Only the comments were: counts of packets and a patience of 3 s need a core for each guest. | Yes: no code changed. |
| A new test of four ranks under a real cgroup limit. | No. | Yes. Its groups have one rank, so it shows only that a call fits or is refused, and that nobody is killed. |
| A tight and a blind floor beside the physical one, and simulated links with no burst. | No: an addition. | Yes: the physical floor and the fault runs are unchanged, and nothing passes by the new ones. The reader found no hole in the proofs, and two corners in the code, both fixed. |
| The test of torchft asks for all three replicas only of a lighthouse that waits 60 s, and for progress under one that waits 100 ms. | Yes: it had a condition of speed. | Yes, said an independent reader, who refused a first form without the hasty lighthouse. |
| The replica in the test of torchft sums its own gradients, and starts from the same weights as the others. | Yes: torchft's DDP hook raises after any backend's failure, and its step 0 miscounts. | Yes, said an independent reader. |
| The test of a rail at a tenth gives its guests priority, and fails with the reason if a healthy rail carries too little. | Yes: starved guests never had the fault that it claims. | Yes: no limit changed. The reader refused priority for the other tests, since load finds faults. |
| An attempt draws only its own iteration. A restarted recorder had drawn all earlier ones, for 2 s per 1,000. | No. | Yes: the calls are the same. |
| `save` that fails in five attempts at one iteration is a cause for `TooManyAborts` (seed 3075). | Yes: the recorder had raised that often. | The first form was refused: it counted exceptions, not attempts. The second is as strict: with one failure fewer, the record fails again. |
| A new test that no wait blames an agent which has spoken since. | No. | Yes. It fails on the old code. |
| Each Rust test that needs a device has a process of its own. | Yes: together, their documented buffers did not fit in the guest. | Yes: the same tests, memory and assertions. |
| The simulator, the model, the lab, the fuzzers, the mutations and the independent check move to `testing/`. | No. | Yes: only paths and module names change. |
| The protocol's names become the field's, in tests and mutations too. | No. | Yes: only identifiers change. |
| Frame tests and the frame fuzzer cover both formats. New tests of encryption, and the handshake fuzzer also alters real messages. | No. | Yes: every old assertion still runs. |
| The mutations follow the code out of `Node`, and a new test keeps the protocol's modules free of cycles. | No. | Yes: each patch makes the same mistake, and none is deleted. |
| The simulator's and the lab's private words become the usual terms. | No. | Yes: only names change. 270 seeds and four scenarios give the same counts of events as before. |
| `test_every_example_is_run_by_some_test` sees the frameworks' recipes, which are now named in full, and the module that they import. | Yes: they were run, under names that it could not see. | Yes: a planted example that nothing runs still fails it. |
| Further private names and comments of the protocol, in its tests too. | No. | Yes: no number or assertion changes. |
| Two new regression cases, for a mutation that was missed and one that only a rare seed caught. | No. | Yes: they are additions. |
| The membership tests run on the simulator's network, so the same seeds draw other runs. | No. | Only if they catch every mutation that the old ones do. [They lost one](one-place-for-tests.md#one-simulated-network), so this was withdrawn. |
| The simulator's network becomes a crate, and the fuzzer shares its connections with a benchmark. | No. | Yes: the same moves, limits and refusals. |
| The independent check bounds each wait of entering, not their total (seed 1353), and counts a kill however late it strikes (3357). | Yes: errors.md promises no bound on the total, and the rank had really been killed. | Yes: no limit is raised, and four new planted errors are found. |
| `tally`, a second workload with its own verifier. | No. | Yes: it is an addition, and it can fail. |
| Five mutations' hints name what catches them now. | No. | Yes: only hints change. |
| A regression case and a mutation for a silent host that blocks an admission, and seven seeds that once failed. | No. | Yes: they are additions. The fixes for accused hosts are guarded only by seeds. |
| Two regression cases are added, for two mutations that a newer rule had masked. | No: the old cases stay. | Yes, said an independent reader: the same mutated lines, and the new cases ask for more. |
| Four checks are as strict as they once were: entering has one bound, a job ends whoever is out of touch, the RDMA tests share a process, and a hasty lighthouse must get all replicas. | The concessions were. | Yes. The reader refused a first form that excused any rank that was out for missing the job's end. Its host must really have been out of touch. |
| The case of a missed end cuts its host off in both directions. | Yes: a cut in one direction doesn't reach its branch. | Yes. The reader refused to ask for the branch in only half of the runs. The older case no longer catches `undo-not-waiting-for-the-stale`, also without the new excuse. The new case does. |
| The independent check fails a run for a long gap, a slow comeback, or a drop with no warning. | It was too lax. | Stricter, said an independent reader. [What it still misses](bounds-on-time.md#what-it-still-misses). |

# A reading of the round's library changes

Seven lines of work changed the library at once, so a reader who had written none of it went through every changed line of `crates/` and `python/` since f7d8a68, tests aside.
The order of search was: wrong answers, hangs and panics on a peer's input; unsound `unsafe`; changes that meet; style. It found no wrong sum and no unsound block.

| found | by | what was done |
|---|---|---|
| The proof that `max_slowdown` waits for gave every NIC the same weight. Where rails differ in speed, every host has a standing warning, and one fast and three slow NICs "proved" a third of full speed on a healthy host. | an independent check (seed 1300) saw the warnings | Each NIC counts by its rail's rate, and falls short only of that. The warning stays, since a rail that is slow everywhere may be a bad switch. |
| The same mean met the new default of using every NIC. An unused or management NIC counted as a healthy half, so a host whose only real NIC ran at a tenth could not step out. | reading | The same fix. Both unit tests fail on the old code. |
| A replacement didn't get the modules' `train()` and `eval()` modes, and so trained with dropout that the script had turned off. The replicas stayed identical, so nothing raised. | an independent check | The modes travel with the state. |
| With `balance_rails` under `Replica`, each native sum waits for all ranks of its block. Two stages of a pipeline on one host, with three buckets and one, hung until the timeout. | reading | The block compares its numbers of large sums before it leaves the agent. Numbers that begin to differ later, as when one stage thaws a layer, can still hang. |
| After a TCP reset, ranks sat for 60 s in the making of a Gloo group, although another rank had aborted the attempt. The thread that watches for that asked `is_aborted`, and nothing reads from the agent while no call waits. (A first guess, that Gloo holds the GIL, was wrong.) | an independent check; traced with `faulthandler` | It asks `poll_aborted`, which reads first. |

Two claims in pytorch.md were narrowed, and a second reader agreed to both.

| claim | why the code stays |
|---|---|
| Collectives work between loops "whoever is out". They raise if the rank's own replica breaks there. | The alternative is made-up data. After the last loop, that would let a script save NaNs over its model and exit with 0. A new test shows that a script which catches the error comes back. |
| Weights are one process's, bit for bit. A parameter that no replica used has zeros for a gradient during the body, which can change the last bits of a clipped norm. | `None` was tried. It fails an existing test that reads those zeros. And with another library inside a replica, an abort that reaches only some shards would leave them with different lists of gradients, and so with unmatched calls. |

Suspicions that the code answered:
- Can a view forget a group while a host that didn't report still holds one of its results? No: a group has participants only while all its replicas are present, and then all their hosts are awaited.
- Can a step be skipped for lack of memory after somebody holds its result? No: the host has yet to contribute.
- Does anything need a lane's frames in order? No: several rails and relays reordered them already, and reports carry a serial number.

Left as it is: `collective/mod.rs` and `node/mod.rs` are still over 500 lines. Each is one object, and spreading its `impl` over files would not make it two.

## Fifteen commits that were read only after the fact

Each had removed or changed lines of tests or documents without a second reader. One has now read those lines. No assertion of a passing test was weakened, and nothing was restored. Two points of note are in bold.

| commits | what was found |
|---|---|
| 221a2dd, 38a01c2, 6afd3ce, 6698f69, 0156412 | In existing tests only imports and one needless conversion changed. 6698f69 widens what `Replica` allows. |
| d7cf10b, 2871fed, c6f2afc | CI runs the same gate, and still fails on it. Two mutations' hints changed, and CI starts one more workload. |
| 6992917 | The test of an open bug was narrowed to what the fix had left, and the fixed case got a test of its own. |
| 8d2cad5 | **A mutation was removed,** which no seed caught. A test with real processes took its place, but CI no longer shows that this test catches it. |
| 48de9f8 | **A new test accepts a lost state** beside the right one. It undid a fix that gave wrong updates, and the header's promise with it. That promise was not in f7d8a68, and the loss became a known issue with an expected failure. |
| 3f4aea5 | Narrower than f7d8a68: a late `update` no longer runs if its inputs have changed beyond repair, and the rank then needs another's state. It used to run, and be wrong. This is a fix's cost. |
| e4769cc | A first replica that stays out now gives `Timeout`, and not another replica's weights. The others wait for a checkpoint's writer for `timeout` (10 minutes by default), and not for half an hour. At f7d8a68 it was `patience`. |
| 6b2edd9, cbd8800 | A limit on groups, which f7d8a68 didn't state, is given more exactly. A dropped `Work`'s error is promised in more cases. |

## Second readings of the round after f7d8a68

Each was by reading only.

| what changed | verdict | concern that remains |
|---|---|---|
| Models and mutations ported to the new failure detector; simulated TCP breaks after 2 s like the agent's; eviction promises restated | Agreed | Three promises are weaker (3/4 of patience, not 7/8; a late rank behind silent hosts goes after two patiences; eviction while a minority waits). Simulated TCP no longer delays a message beyond 2 s. Ported mutations had not yet been run. |
| The lab runs with default NIC selection; test addresses gain a field whose default is the old behaviour | Agreed | No seeded or modelled run uses the new pairing of rails. |
| Three checks restored: one deadline for entering, whole sums under torchft's hasty lighthouse, RDMA tests in one process; the RDMA burst test follows the memory fix | Agreed | The hasty torchft case depends on speed, so may fail on a loaded machine. |
| Simulated ranks say that they wait, and leave groups; the oracle counts lateness for an aborted attempt; mutations ported | Refused | The oracle's new excuse was wider than the documented rule. |
| Automatically chosen NICs that never reach anyone, or are slow on all hosts from the start, are not listed as slow | Agreed | A NIC dead from the start on one host shows only in the status' NIC lines and one log line. |
| The oracle counts lateness for a step of an earlier view only if half had passed by that view's end and the rank made no move | Agreed | The new excuse also covers calls outside iterations; a mutation pins its limit. |
| Simulator: a standstill needs a cause, 30 s of grace (was 90), slowness needs a warning and a size; a spell with all others paused no longer resets a silence; one-way cuts lose acks; a slow host returns on a timer | Agreed | Two loosenings, both argued from the model. A very slow NIC taken for silence (seed 10050118732) is documented, not fixed. The standstill rule is off while any link is slow or lossy. |
| The simulated job again ends without waiting for ranks that are out; the oracle accepts a lost-quorum verdict for such ranks | Refused | A reachable rank that was never told of the end would have passed. |
| The donor-killing test arms only when state is saved for a heal | Agreed | None. |
| A type annotation, and two mutations' hints | Agreed | None. |
| As above, but the lost-quorum verdict is accepted only for a rank that was out and really out of touch | Agreed | Such a rank gets NoQuorum, not Closed. One mutation is now caught by the new case, not its old one. |
| The node fuzzer gains a shape of six hosts in racks, and twice the inputs; mutations gain a third judge | Agreed | The fuzzer copies the link report's layout by hand. |
| A new regression case would need its branch in half of its runs, not all | Refused | The cause given excused only one-way cuts. The case now cuts both ways, and asserts its branch in every run. |
| Regression cases must reach named marks; four corrections of the oracle and harness; a member of an absent replica would stop counting as a survivor | Refused in part | Redefining a survivor weakens promise 1 where the system can be fixed. The rest was agreed, with the old workloads kept. The harness avoids a replacement that arrives as the job ends. |
| The independent check now fails a run for an overlong gap, a slow comeback, or a drop under max_slowdown without a warning, and keeps its record | Agreed | The bounds are generous (real waits reach 0.54 of them), and widen with load. |
| Frame-size expectations follow a new rule; random speed scenarios draw more; simulated nodes would assume that frames cost nothing | Refused in part | Fault seeds would have run frame sizes that no real agent has. The option has since been removed. |
| An input that the agent can't map must now fail only its step, on every rank, and work later | Agreed | None. |
| The simulated agent reports the bytes that TCP has resent | Agreed | The simulator counts a loss at once, where Linux counts it at the resend. |
| Two tests ported to acks that name single messages; four new cases | Agreed, with one correction | The burst test again pairs each packet with its payload. Real lanes may reorder, and simulated ones don't, as the documents say. |
| As the earlier proposal on survivors, but the protocol is fixed and promise 1 stands; old workloads kept; the connectivity oracle made faster | Agreed | An untraced standstill is tolerated in the test of the open slow-NIC fault. A doubt about forgotten groups was answered, with a new case. |
| A new test of hung replicas sleeps in every attempt after the first, not only once a rank is missing | Agreed | Attempts are only a proxy for patiences. |
| Two statements on Replica narrowed: collectives between loops fail if a rank's own replica is hit; an unused parameter's gradient is zeros until the update | Agreed | With unused parameters and clipping, Replica may differ from one process in the last bits. |
| The independent check's README describes four new workloads | Agreed | Only the description was read, not the new workloads. |
| A rank that closed counts as lost only once a step needs it; a slow path counts among a host's degraded peers; stepping out needs two other hosts | Agreed, with one narrowing | A host may step out when half of its peers are degraded, though its own NICs are sound. |
| A call between iterations may fail if a replica mate outside its group was lost meanwhile | Agreed, with one narrowing | None: the excuse is now bounded in time. |
| A closed rank is not missed by a step that it has already called; a lone slow path excuses nothing | Agreed | None. |
| The Replica workload catches a loss in its own replica between loops; a comeback over 30 s fails a run | Agreed, with one narrowing | The catch needs a logged fault. The stalls of 58 s are recorded, with fixes. |
| A loader's workers fork as in an ordinary script; a rank may crash if a fault has just killed its workers | Agreed | None. |
| A rank that has closed and was dropped first exits, and doesn't rejoin | Agreed | None. |
| Four batches of the slowest regression cases run on four threads | Agreed | None. |
| The long form of the native path's kills gets as many restarts as kills | Agreed | It was run again with the same seed. The failed run's log shows one restart for each kill. |
| Five tests and a count of resent bytes go with the smaller frames for shallow queues | Agreed | None: no oracle is touched. |
| A storm of messages fails a seed; a closed rank's successor gets 3 s; a host may step out when all of its peers are slowed | Refused in part, then agreed | The last excuse had no magnitude. It now has one. |
| The family of cuts may end in errors in up to 5 runs | Refused | A quota excuses any cause. One cause is excused instead. |
| The fuzzers print a failure's panic and input; regression cases are split by subject; the mutations copy the scenarios | Agreed | None. |
| The differential test gains float16 for FSDP2 and HSDP | Agreed | None. |
| The simulator tells a node its thread's charged time | Agreed | With free processors that gives frames that no real agent gets, so those figures improve for nothing. |
| The lab and the simulator can make one NIC lose packets | Agreed | None. |
| The status tests ignore a true notice of a slow start, and accept exit code 3 for the text form | Agreed | Two other tests could trip over that notice. |
| The independent check waits until a rank is in its namespace, and retries `init` while a woken twin holds the rank | Agreed | None. |
| TorchTitan with torchft uses the synchronous quorum | Agreed | Its default is no longer covered, and Gloo was not shown to fail with it. |
| Beside another library, an error is dropped only if all ranks raised on one line | Refused | It mispaired an `on_commit` on some ranks only, and lost the state for harmless errors. |
| The same, comparing counts of calls | Agreed | A Gloo pipeline of over two stages restarts after any dropped error. The branch for NCCL has never run. |
| A cut-off launcher may give up early; Gloo misses a hang-up on a half-open connection | Agreed | The first conflicts with another promised bound, and the second is Gloo's own. |
| A path is named if its queue is a half longer, not a quarter | Agreed | The margin is thin, and from one scenario. |
| The tutorial's test accepts either end of a slow cable (5d4d2d2, read only after its commit) | Refused | It would pass if only the healthy end were named. The old patterns are back, and passed 80 of 80 runs. |
| Three copies of one function in the native path's tests become one | Agreed | None. |
| The tests of `balance_rails` and `RailGroup` go with that code | Agreed | None. |
| After `backward()`, a parameter that no replica used has `grad=None`, where the test wanted zeros | Agreed | None. |
| A `zero_grad()` at the body's end is refused in the last of three bodies, not the first, where a right script may skip a bad batch | Agreed | A script that skips its first 20 batches is still refused. |
| The replay of `habits` clips as one process does, with no zeros for unused weights, and adds with the check's own arithmetic | Agreed | None: it is still compared bit for bit. |
| Three tests asserted that a refusal loses the state and that idle agents leave; the simulator excuses evictions by firewalls; nine mutations are ported | Agreed | The excuse was broad, and now needs a recent second fault. |
| Two promises are reworded to give what those fixes cost | Refused, then agreed | Their text stays, with a note on the conflict. |
| docs/launchers.md: a rank is out only if it has missed a commit, and a hostfile's job is named by its command too | Agreed | Two launches of one command that start at once can still be one job: a known issue, with its test. |
| Two more status tests leave out the notice of a slow start | Agreed | No test holds that a quick start logs no such notice, since that would time speed. |
| The simulator's sweeps take turns | Agreed | None. |
| The expected failure for a late first replica gives way to a test that passes: the job now waits, and never trains without it | Agreed | The new test would have failed on any other `Timeout`, and now tries again. |
| A C loop that frees a timed-out iteration is expected to lose its state again, since that fix gave wrong updates and is undone | Agreed | The bug is open, and among the known issues. |
| A late update from a deque is no longer expected to fail | Agreed | None: only the marker went. |
| docs/pytorch.md: a kept `Work` keeps its own error, and `Work.wait(timeout)` leaves its operation running | Agreed | Both narrow sentences that were new, and said more than the code and its tests. |
| The new test of crashes during a long pause now has them come at once, since crashes in turn were fixed | Agreed, after it had landed | It was changed in the same commit as the fix. |
| A mutation that no seed caught gives way to a test of a restarted rank's first entry (read only after its commit) | Agreed | The new test caught that mutation in 2 of 2 runs. |
| The gate records two rows that have become slower | Agreed | The loss was not traced to one fix: see [what the fixes cost](../measurements/what-the-fixes-cost.md). |
| The independent check kills its ranks before its namespace ends | Agreed | Only as that namespace's process 1. It comes after the last event that is judged. |
| Results from before a rank's `AgentLost` don't show that the job is whole | Agreed | The race is narrower, and not closed: see failed-runs.md. |
| The emulated hosts' kernel does without `cmpxchg16b` | Agreed | None. |
| A test of carried state tries an aborted attempt again | Agreed | None. |
| The open tests of a refusal without replacements and of crashes during a pause follow their fixes | Agreed | The second refusal takes half of the promised second. |
| The simulator's check lets a stall outlast the close of its receiver | Agreed | It excuses up to 2 s more, so the mutations about evictions were run again. |
| docs/safety.md and agent.md: rejections by ICMP, two refusals, and an agent that stays for a restarted rank | Agreed | No promise is narrower. The costs are in the bugs' pages. |
| Only a call made after a repair shows that the job is whole | Agreed | It closes the race of the row on `AgentLost`. |
| Two tests of checkpoints call `dist.barrier()` before `break` | Agreed | The old tests were not wrong. They met [a bug of the library](../bugs/fixed/a-late-rank-misses-the-break.md) by chance, which now has a test of its own. |
| The test of a save by the first replica alone has the usual `timeout`, and checks the checkpoint | Agreed | A rank that calls over 3 s late must still get a right outcome: see `tests/checkpoint/test_lone_saves.py`. |
| The test of a late `break` starts the late rank once the other can do no more | Agreed | It doesn't force the order in which the late rank's first step is aborted. |
| Four corrections to drafts of `watchers`, `compiled` and `hoarders`, [listed with their runs](promise-check.md#every-failed-run) | Agreed | None hides a bug. `hoarders` has a tighter bound than its draft, and still fails. The reader read the corrections, and not the whole workloads. |
| The expected failure of a second launch is now one from another login, and the docs make a changed launch from the same shell a new job | Agreed | A repair from the same shell with other variables needs `DRIFTSUM_JOB`. |
| The expected failure of a rank in its own process group gives way to a test that waits for its end | Agreed | None. |
| Three tests of open bugs are replaced: a close after an error, a dropped communicator, and the only replica's late update | Agreed | On conditions, which were met: the peer records its error before it closes, and a slow start is tried again. Two C tests that are no longer expected to fail got a longer `timeout`, as the reader advised. |
| The soak waits for a rebooted launcher to print a move only if a place has moved | Agreed | The launcher prints only differences from the hostfile. The checks of wholeness and exit codes are unchanged. |
| The tests of a close after an error wait an hour for the exit code, and not half a second | Agreed | They timed speed. An assertion at compile time keeps the default from being 0. |
| The docs say that the flight recorder writes no file with PyTorch 2.11 | Agreed | It is no fix, so the bug stays listed as open. Read only. |
| Fourteen commits removed lines of tests along with their fixes, and the model explores withdrawn votes | Agreed, after the fact | The lines were marks of expected failure, imports and renamings. No test covers a writer that began alone and then hangs. |
| A line of the node's fuzzer is formatted anew | Agreed, after the fact | None: only white space changed. |
| A relaunch with other seeds is no longer expected to fail, a stranger's hello has the new field, and docs/safety.md and agent.md follow | Agreed, after the fact | It was changed in the same commit as the fix. No assertion changed. A rank that is restarted with wholly other seeds gets only the old minute, as at f7d8a68. |
| The tests that name a slow path and a mildly slow NIC run `alone`, since on a starved machine they asked for more than is promised | Agreed | No assertion changed. Under load the first once found a real bug, a healthy path that was named, and CI no longer runs that scenario under load. The simulator has a test of that bug. |
| A loop that counts by its own state is no longer expected to make one iteration too many | Agreed | On conditions, which were met: the same loop without source stays as an expected failure, and the check of files waits for the kernel's clock, and not for a fixed time. |
| CI starts the gate before the tests, and not after them | Agreed | The rows, jobs and niceness are the same, and a failed gate still fails CI. |
| The simulator gives recovery up to a minute more while agents without ranks wait for a host that lost power, and then restarts that host | Agreed | Read only. It doesn't ask whether the agent's ranks crashed or closed. `a_silent_minority_does_not_keep_agents_from_ending` still holds that. |
| A stranger's hello has the rank's former run, and the simulator's driver tells the agent of ranks that a launcher has restarted | Agreed | Read only. No assertion or limit changes, and runs with an odd number keep the old path covered. |
| The test of `_exit(0)` after a close loses its mark and its 5 s limit. That of a slow `finally` is replaced by a shorter one, and by a new expected failure | Agreed | Both are as strict or stricter. The wider exception to P27 counts as a cost, and is noted there. Read only. |
| An agent is in doubt if it has had no refusal from a host that is gone, whether or not that host lost power | Agreed | Read only. It is stricter after a refusal, so seeds were run again. |
| The marks are off the tests of zipped data, a second optimizer, a save before the first loop and a step between loops | Agreed | Read only, and no attempt to break the fixes. |
| Four tests of partial saves and of callbacks' counts are no longer expected to fail, and a lone writer is excused for half of `timeout` | Agreed | On a condition, which was met: both replicas are in the body before its time begins. That body lasts 4 times `patience` and not 60 s, one test gets the usual `timeout`, and in one the second replica waits for the next save. |
| The docs say that a block is void only if the late update ends its loop | Agreed | A test that calls a method, or a loop of two blocks, may overrun as before. The docs add that properties and subscripts in the test are run. |
| The case in which an agent blames its own short pause on a rank becomes a regression case | Agreed | Same layout, faults and seeds. The reader didn't run the simulator. |
| The tests and the docs of slow exits expect the analysis of bytecode on Python 3.11 to 3.13 only | Agreed | Nothing changes on 3.10 to 3.13. No later version was run. |
| Two expected failures of a loop that overruns get their timeout injected, and not from a stall | Agreed | Read only. A second timeout could have made the old ones pass. On request, the marks accept only an `AssertionError`. |
| The docs name the loops whose block is never void | Agreed | On a condition, which was met: the README's known issue lists them too. |
| The test of a save by part of a replica is refused at once, and not after half of `timeout` | Agreed | On a condition, which was met: the docs give the new delay. No assertion changes, and the test in a body keeps the real delay. |
| Each mutation's build gets its share of the cores | Agreed | None: no mutation, judge or seed changes. |
| The marks are off the tests of a loop that an error has ended, and of one rank's `break` | Agreed | Not for the first form of the fix, which missed a loop inside an `if`. The reader ran the second. Two new tests that are expected to fail show what is left. |
| The marks are off the tests of ranks that break one after another, and of a deleted buffer that an abort brings back | Agreed | Read only. The page now says that of three loops at a time one can be missed. |

## Second readings after 64d2354

The reader wrote no library code, and ran the changed tests unless a row says otherwise. A mark is that of an expected failure.

| what changed | verdict | concern that remains |
|---|---|---|
| The marks are off five loops with a late `update` | Agreed | The fix reads the loop's source and sets a trace function. The same loops run under a lock too, so that the older path is still tested. |
| The marks are off a generator and a used-up iterator that `update` leaves alone | Refused for the generator | Its test passed, but the reader's script, which advanced a generator on another thread, then got a wrong update in silence. That code was dropped, and the mark stays. |
| `test_it_names_a_slow_path` runs at a tenth of its rate, so as to pass on a starved machine | Refused | The test isn't wrong: it fails there through [an open bug](../bugs/open/a-busy-host-misses-a-slow-path.md). It is unchanged. |
| The test of an idle rank's memory loses its mark, and waits for the unmapping instead of sleeping for 2 s | Agreed | The condition is the same. No test times how soon it holds. |
| The marks are off a parameter that seldom trains, a progress bar beside one iteration, and a sharded model's conversion | Agreed | The first two now check the error's text too. |
| The marks are off a close whose error C code absorbs, a call in the head of a `with`, and a shell under another name | Agreed | A program that handles the same signals as bash now counts as a shell. |
| The marks are off forgotten breaks, and a loop that only an error leads to | Agreed | The first depended on the donor, so it was run four times. A replacement's handler gets only a copy of the error, which [can fail](../bugs/fixed/a-replacement-fails-in-a-handler.md). |
| The mark is off the flight recorder's file on the oldest PyTorch | Agreed | The test only imitates 2.11. |
| The marks are off the exit after a failed call of Gloo's, and a very late rank in a body | Refused, then agreed | At the first reading neither fix was written, and both tests failed. |
| The marks are off saves that pile up, and a save beside an unseen wait | Agreed | The second fix [broke right scripts](../bugs/fixed/a-save-by-all-did-not-wait-for-a-very-late-replica.md), which this reading missed. |
| That fix is undone: its mark is back, and its two tests give way to a stricter one | Agreed | Read only. A silent load of an old checkpoint is worse than the stall. |
| The test of TorchTitan's purge is replaced by one that pauses a real writer | Agreed | Read only. The old one demanded one remedy, which would have kept folders for ever, and didn't show the failure. |
| P98 and P99 note conflicts with P36 and P60, and two tests of spares expect the right outcome | Agreed | Both notes are costs. A spare may have to give its place back, and the loss of most hosts, if they are silent, is noticed only after `timeout`. |
| The mark is off a restart after another rank of the host has finished | Agreed | The reader had only a build from before the fix, and so never saw it pass. The test leaves the launcher about a second to see a commit. |
| The mark is off the gradients of another thread's model | Agreed | The search for parameters outside the model now sees only what `update` leads to. |
| The test of autocast's cache loses its mark, and is renamed | Agreed | The assertion is the same, but the fix changes the result of an update that is on time too. |
| The mark is off a collective after `break` | Agreed | A later addition to that fix let a replacement [join the wrong sum](../bugs/fixed/a-replacement-joins-the-wrong-sum-after-a-break.md), and was undone. |
| So two tests of that addition are now expected to fail, and that of a sharded donor loses its mark | Agreed | The last checks the value too, but evaluates only in the donor's replica. With every replica evaluating, the job [still stalls](../bugs/fixed/a-rank-that-returns-after-a-break-stalls-the-job.md). |
| The mark is off a trained table that passes for a copy | Refused | Its test passed, but the fix refused some of the reader's 96 right scripts. [It was dropped](../bugs/fixed/only-a-tables-first-values-are-compared.md), and the mark stays. |
| Three commits changed imports of tests, or the description of `hoarders`, along with their fixes | Agreed, after the fact | None. |

## Second readings after 2e0c33d

These cover the contract, formations and the check for corruption. **Every reading was made after its commit had landed.** The reader wrote no library code.
It compared every Python test and helper, and every Rust test, of 2e0c33d with today's by name and body, and read the differences of the checkers and promises. It ran only the tests that it
restored. It did not run the mutations, and took the late updates' tests, whose mechanism is gone, by their names. A star marks a commit whose title should have asked for a reader, and didn't.

### Objections

| commit | objection | what came of it |
|---|---|---|
| 60e14bd Bring membership's tests up to formations | A pause of 500 s became one of 50 s, and an open test grew wider. The test was right: a minute's silence had come to end a plain job without launchers. | The behaviour is back, and so is the limit (7f75713 Test a plain job's long pause as strictly as before). The rest is agreed. |
| 2cacb3f Check formations, spares and launchers in the simulator | Launchers were mixed into 40% of the pinned seeds, which then ran other cases. A plain job could start again with no cause. | Both mended by b3715e6 Demand a cause before a plain job starts again. |
| 4575f3e Let the simulated operator wait, and count the slots of spares | Any refusal with `StateLost` passed if there were launchers. | Mended by b3715e6. |
| c5d4ead Accept a finish that no view records, if a rank of each shard has left | One early finisher excused "finished" at any later time. | Mended by b3715e6. Soon after, the simulator found a false "finished" that lost the state (8f818c5). |
| de98f15 Test Replica by its contract | A second optimizer outside `state` was refused in the first iteration. Now the job ran until its first kill, and ended in `Diverged`. One rank that opened its `for` loop again after an error of its own was told to use `stop()`, which doesn't help. | The optimizer is refused again. The error now advises `run`, which is also an upgrade step. |
| | Tests of lasting outcomes went with their mechanisms: wrapped and zipped loops that are right, an attempt that is aborted after its vote, a teacher that is swapped and deleted, two `Replica`s by turns, and a replacement that skips a loop. | Written again, and they pass. The other deletions are agreed. |
| a984f88 Test launches by their names | Two outcomes last: one command twice in turn, and a drained host that comes back. | Written again. They pass, but for two cases. Under `--restart`, which the old test lacked, draining one of a plain job's two hosts started all ranks again. That lost state, and is fixed (ab266d7, a91c3fd). With fixed ports and no `--restart`, the second launch gets "port is in use" where it waited. That is an upgrade step. |
| c3bca3e Rebuild the launcher round one socket to its agent | The simulator gives early finishers no launchers, and nothing ran spares of different sizes on real processes, so some of the gossip's tests had no heir. | Three are written on real processes, and pass. |
| \*3ff1dbc Decide a break after an abort, and keep Replica's hooks from recompiling a model | "Every planned kill came" became "some kill came". Two mistakes that last one iteration left the list of refusals. | The first is strict again. The second is agreed: a check may miss a mistake. |
| 72ffd95 Expect an error where a gather gave copies | The check passed if every gather failed. | It now allows a failure among all replicas only once for each fault. |
| facc8d5 Don't count a restart for a host that was cut off for patience as needless | Right for its seed, but it also excused a restart for one dead cable of several. | Mended by e891169 Excuse that restart only where hosts have one NIC. |

### Agreed

| commit | remark |
|---|---|
| b711354 Test the wait for a vote and closing by their new rules; f82948d Keep the tests of failing after a close as they were | The outcomes are stricter: the state may no longer be lost. Two losses have upgrade steps: a wait between `close()` and the exit, and `close()` in `finally` under a shell loop. |
| e4bedb4 Judge a failing Rust rank by what its peer is told; f62cad3 Fit two workloads to a vote that asks for an abort; 4845149 Let a withdrawn vote that commits run its update in the model | Only an iteration's first try is disturbed now. A test of its own has a rank that is always late. |
| 7d5de3a Expect state to outlive its agents in the tests of ranks; 23c953d Expect no early verdict, and no loss with one survivor, in two workloads | Stricter on state, and later on errors, by design. **A rank that has voted, and wakes after its job has ended, now waits until it is stopped.** It used to get `NoQuorum`. |
| 751e3e7 Test the launcher against lost hosts, hangs and its own troubles; 6b44033 Fit the launcher's tests to stalls and verdicts; 8a7befa Expect the launcher's new exit codes | No rank writes to the launcher's folder, and there are no datagrams to forge. A job whose silent hosts could commit now needs an operator, where spares started it again. |
| e1cd724 Restate the launcher's promises; caaa5b7 Promise that a job outlives its run, in place of two deadlines; 70d580c Expect a rank whose values differ to be outvoted | P107 is weaker, as the contract says. The check of outvoting names the victim and the iteration. |
| \*785e486 Describe formations, and argue that they are safe; \*3eab708 Say in the manual that state outlives agents and quorums; \*5b620a4, \*715a3a3 and \*8f641c3 (a line of safety.md each) | They state what is given up. |
| 4022396 Follow the new verdicts in the simulator's checks; 07515c3 Allow no StateLost in the simulator while the newest state is whole | The second takes back the first one's excuse for hosts that have booted. |
| b5d0ec1 Let the simulated launcher exit with its last rank; fe16e5e Refine the simulator's excuses under launchers; 2488aa3 Expect no progress of a view whose agents have left it for a plan; f40f430 Excuse three more ends in the simulator; 5523149 Catch four mutations that formations had made harmless | Each excuse checks its condition, and the deadline for recovery still holds. fe16e5e also raises `timeout` to three times `--host-timeout`, as the manual advises. |
| b3715e6 Demand a cause before a plain job starts again; ac37950 Bound how many seeds go back, apart from how many lose their job | The shares are measured, not derived. `cuts` and `firewalls` now let some jobs start again, where almost none did. |
| d7825ba Excuse a late withdrawal and a host that forgot | Agreed, with a concern: the check now follows a small flaw. A request to abort that comes too late counts against the next iteration, which then has four tries, not five. |
| 434556b Count no state that a committed vote is about to overwrite; 575b0aa Allow the end of a spare's rank whose place goes back | Such a vote still counts as a copy of the newer state. The spare's rank has sent nothing. |
| 9708de9 Let the model of iterations stop where a formation takes over | A wait is excused only where the run could end before. The formation that follows is another model's subject. |
| b05e0c0 Record two rows of the gate that start-up's new timing has moved | Agreed on [its author's figures](../design/the-gate.md#two-rows-that-moved-with-the-formations), which the reader didn't repeat: the means rose by 0.4% and 0.3%, within the seeds' spread. `shards-128` now has the worst of its four seeds as its record. |
| f4b277d Follow formations in the regression cases; bacf5e0 Let the cases without a quorum expect a formation; \*e94fe8d Add regression cases for formations; 8a96f46 Refresh the mutations, and add some for formations | Cases that could end without a quorum must now finish. |
| \*75a08d5 Boot no host of a job that is known to be lost; \*ff71f7f Mend the check of whole jobs where it misread the documents; \*9a22c5e Let a plain job without launchers begin anew once all its ranks have died; \*3d008a7 Allow the restart of a starting rank whose peer has moved; \*27d3faa Mend the check where it misread a plain job's restart | The new check's own author, following the manual and the count of absent hosts. The excuse for a starting rank doesn't ask when its peer moved, but covers only one that has sent nothing. |
| \*7a58f7d Forge an array that was summed, and not one of an aborted attempt; 424b6e0 Harm some whole jobs while their first run forms; cb678e4 Start each launcher of the check in a session of its own | They accept nothing new. |
| 0698117 Flip the part of an input that the peer needs; \*d927883 Test a refused sum and a state that changes during a heal; 91b14cc Expect the CRC in an encrypted frame's length; 27887fa Let the fuzzer of a rank's messages go on after a wrong checksum | A merge kept 0698117's side of test_corruption.py, and dropped 7d5de3a's mending of the same two faults. It lost nothing. |
| 59e312c Break out of loops with no barrier in the checkpoints' tests; 3f0163f Count the job's restarts in the metrics of a real job; bd732a4 Fork the ranks of PyTorch's tests from a warm process; 0a30fb3 Run the check of whole jobs with the other families | As strict, or more. |

The other commits that take lines out of tests only move them, or follow a name. The reader's own two changes to checks only add conditions, and have had no other reader.

## Second readings after 1fdbd60

The reader wrote none of these commits, and read them while [the check](checking-the-faster-paths.md) ran. A star marks one that changes a test or a promise without saying so in its title.

### Objections

| commit | objection | now |
|---|---|---|
| e6a96ae Check that no job goes back or gives up unasked | Stricter on state, and its two false alarms were false. But it lets `--restart` kill live ranks once all agents have died, which the manual doesn't. Real processes did so. | a2c73c1 Kill no rank of a plain job that has outlived every agent. The check of whole jobs demands that. The simulator's excuse is still there. |
| 38155de Demand that a host behind a very slow NIC stays | Any number of its runs could end early, at a standstill. | b51f805 Bound the runs that a clogged NIC's standstill ends: one in twenty. |
| \*14cbaa5 Gate the worst step too, and uneven clusters | Its new figures were placeholders, which assert nothing. It also gave three rows more seeds, of which two had just failed. Their authors' means over 16 and 20 seeds show no loss, and the reader didn't repeat those. | ab19fef and 03a7d19 record them. Compared with the old file, no other row has lost over 0.005. Two rows are slower than before, with one seed each: `simulated/ranks-256` and `simulated/shards-128`. That is [still to be mended](../design/one-order.md). |
| c3a52b5 Check that half of a plain job goes on, and that none starts again unasked | Read by another than its author. It excuses an error only after most agents have died, as the manual does, and is stricter elsewhere. | Agreed. |

### Agreed

| commit | remark |
|---|---|
| 22001f2 Check attempts that outlive their view; \*36fbcb8 (P57) | A result may now fit any view of its attempt, but all that one rank was told must fit one view, and a commit's ranks that of the commit. Only the kept first result is exempt. |
| 2261662 Keep three tests on the path of an abort; b71ab1d Keep a cut-off host's vote in the case that needs it; 6a8a0c6 (its sibling) | Each restores the path that its test is about. The assertions are the same. |
| 0e514bb Reach the discarding of results with a lost host too | The old schedule still runs, and a second one must reach the old marks. |
| 5e7aee9 Judge an eviction by the limit for silence | Weaker exactly where the promise is. A replacement and an ending still need `patience`. |
| 2ccce18 Count a plain job that may not start again with those that do | The shares are the same, and the ending needs most voters dead. |
| 01cb2ba Let a run of replacements say that the state is lost | Only a view that has an ending may have the placeholder, and the ending is judged as before. |
| 7123852 Let timeouts use up an iteration's attempts | The case was new. It counts a run's timeouts, not one iteration's, but the ending has a proof of its own. |
| ef8825e Let the model of a slice shed to any row peer; d233e05 Demand that few hosts probe a seed when some die | More moves, and a bound in place of a known fault. |
| 7cc82cf Fit the backend's tests to its new parts | As strict on results. **The product is weaker:** a slow callback's call now raises where later operations used to wait 5 s for it. PowerSGD and the quantizing hook ran right with eight layers in small buckets. The changed CUDA check has not run. |
| \*af441ca Keep a place whose ranks are a commit ahead of a new run | It changes the fault and timing of a case that was minutes old, from a hang to a pause with a close aimed at the wedge. That is the harder moment. No mutation shows that either form catches the bug. |
| 5e26394 Let a launcher kill a rank that computes past its limit; 305d580 Let a plain run that never had a result start again | Each excuse checks its condition. |
| 1baef05 List the peers at work where a test fakes an update; 2bb19cb Kill all of a host's processes at one moment | Set-up only. The second removes a race that made the fault another one. |
| \*076a19a, \*3d26e18, \*bb8848e, \*9dca4d1 | They add cases or messages, and accept nothing new. |
| dada0dc Test again the outcomes that went with their mechanisms; 72e2195 Fuzz formations | They only add. |
| 1d0fab5 Refresh the mutations; 19187de Refresh a mutation's context | Context and one hint. `drop-the-last-holder` now breaks slightly more than it did. |
| \*527078d Record what faults cost, and give each mutation a judge that catches it | **Weaker:** it deleted the mutation `carry-over-an-aborted-attempt`, which nothing caught. That is back, with a test. |
| \*36fbcb8 Let an attempt go on without a lost replica; \*14cbaa5 | The first changes P57 on purpose. The second records two slower rows of the gate. |
| \*c5be018, \*c16ba0c, \*993e897, \*54b52c8, \*0d75512, \*f4b9ba5, \*48fe7ce, \*4adf2d2, \*df0f7ea, \*e32ba22 | As strict as before. |
| ee54ade Record what the first whole run found; 43462bd Record the check of whole jobs | Records. The first narrows the README's claim, rightly. |

### The library's changes

These were read for wrong answers and lost state. None was found by reading.

| commit | remark |
|---|---|
| 0ca08a1 Let half of a plain job go on once the other half has died before a witness | The argument holds. A half meets every majority. An agent never buries itself, so whoever counts a half is in it, and is alive after all of the other half have died. Both halves can't have such an agent, in either phase of Paxos. One false witness is harmless too, since the other half is then no majority. Two are not: an operator who evicts each side of a split from the other. |
| 8a0c58b Replace a plain job's ranks one by one where that is allowed | It restarts fewer ranks than before. |
| 84a8836 Let spares take the places of hosts that died before any rank had started | The guess is used only if no agent knows of a state and no host is absent. It gives seats, and its settings aren't adopted. |
| d09262e Heal an earlier model's modules even if the script has dropped their container | It follows the modules that a model had when its `Replica` was made. One that is added later is covered only by a later `Replica`, which training it needs anyway. |
| 36fbcb8 Let an attempt go on without a lost replica | A reading or a vote that crosses the news of a carry ends the attempt on both sides. A rank can't say that its results are kept while it has a call unanswered. |
| 1257a9f Copy a state once on each side of a heal | The CRC still covers the lengths and every part, and is compared before `load`. It is now taken beside the copy, so it is less likely to notice a thread that writes to the donor's state, which the manual forbids. |

## Second readings after 08207ae

A star marks a commit whose title asks for no second reader. [The runs](checking-saves-and-loans.md) have their own page.

### Weaker than before

| commit | how |
|---|---|
| b0c8b8d9 Let simulated launchers keep the note | **Objection.** A failing seed passes since booted hosts now keep their disks. The families that mix launchers in no longer boot with an empty one, where the fault remains. |
| adbed97b Name the conflict between short starts and a silent holder | It is true, and weakens P60 and P180: progress that a live host holds can be passed over. Before short starts the job waited. |
| 9b8039d0 Record the gate's lossy row over 48 seeds | **Objection.** A row that failed got other seeds and higher limits: both means, by 0.012 and 0.009, and the free worst step from 1.45 to 1.57. The message names only the first. |
| 9160aeac Judge two simulated speeds by the mean of several draws | **Objection.** Seed 0 failed both tests, and the tests changed, not the system. One limit is lower, but no single draw is bounded any more. The known issues have the slow step. |
| 886afbd2 Give two noisy rows more seeds | The limits stay, and two other rows' are tighter. But the seeds were changed after the rows had failed. |
| 5e85cada Gate only the first eight steps of thousand | Two of its draws of faults are gone. |
| 805ce831 Count a result in the program's own array as the program's | P150 no longer covers a flip or a write in a stored part of a shared array. Its tests are weaker just there. |
| 95941bb5 Let the tests of compression outlast a coder's rest | The best of eight tries counts for the size. The bits are checked in all. |
| \*e21d9ca0 Keep a lone small call on the loop's thread | It undid 380bc0eb without saying so. 9c0d8d90 restores that. |
| \*9f290c99 Give larger frames to a thread that waits; \*0950ce6e Let a slow NIC show that it has recovered | Each drops a unit test's case with the rule of speed that it changes. |

### Agreed

| commit | remark |
|---|---|
| feac9a2c, 1cfe620d, \*c7550475, 3990eef1 | Moves. By a diff of words, only paths, imports and shared helpers changed. All 134 promises stay; the notes on P6 and P8 are brought up to date. |
| cb1e50df, \*276b4a84, \*a782268f, \*8ac6cb15 | CI runs the same tasks and tests, and one more task. |
| 3195f411, e350dbd4, 6170303d | Each excuse needs the new feature, and checks its condition. |
| 766ced8b Test saves that hold no roll call | The deleted tests were of deleted code. Refusals became demands for a checkpoint. |
| 2e48bd1b, 83135d5e, 380bc0eb, 9c0d8d90, 9f6a5e09, 7dde9a91, 357cbc42, 344e2a6d, 18cf9101, fa4ec02b, cc653455, 5a479a49 | Set-up, or a feature that now works. As strict on results. |
| bbcd4bec Keep the copy of a lent array in iterations too | Stricter. But the simulator still lends without a copy across replicas, so there it runs the withdrawn path, and not the library's. |
| 5649f23e, \*2312fbfe | Set-up, and hints. |
| 8aca4705, d6bfeff3, dc234607, \*4294f42b, \*8060ed9d, \*32743be2 | Stricter. |
| \*ef7bcbf0 Swap a lone small sum | The model allows one completion on each host only in a swap. |
| \*726d099c, \*a6156710, \*df64f4db, \*00e98e1d | The mutations break the same rules. |
| \*edd1e26b, \*799c8f21, \*102fcd85, \*b0fcce6a, \*a5300773, \*58cb1baf, \*d5207fde, \*b6d5584f, \*6cd904bb, \*8b342f09, \*c1d79c3d, \*a0a9a758, \*10bd7f6f | They follow new interfaces or add cases. |

### The library's changes

f8e81020 is sound: only a host that another seat has displaced stops clearing departures. Results in place, swaps, the checkpoints' files, notices, the planner and `recv` from any source were read for wrong answers.
That found one, in 8060ed9d, which 5984ee49 fixes. 1470644d is sound: it gives a copy up only if the view has a file of that very state and shard.

## The last readings

| commit | verdict |
|---|---|
| 539d6d31 Check results in place, notices, drains and the job's own checkpoints | As strict: lower seeds keep their draws and rules. Its excuse in `lenders` was too wide, which 0146d550 mends. |
| 63a43e10, 459ea79c | As strict. A line of a mutation's context, and a field of the fuzzer's report. |
| 6b828ecf Save a Replica's checkpoint without roll calls | Read only in part: the client's and the wire's changes are sound. The Python that writes was not read. Its tests changed in 766ced8b, above, and eight runs of `checkpoints` passed. |
| fc59d8ed Remove dead nodes' notes when a Slurm job ends | **Objection,** by reading. A note's name begins with the Slurm job's id, so the same named job under another id misses it, and may start without a silent holder of the state. |
| 929af93b Restore a dropped case of slices that pair up | Stricter. |
| ff05566b, 116c594b | Stricter than just before, and they show the misses. But the first bounds are still not met, so the objections to 9160aeac and 9b8039d0 stand. |
| \*8a3ad547, \*7246273e | Their tests only add. The contract's new sentence on callbacks repeats the guide to frameworks. |

## Readings after ad576f47

| commit | verdict |
|---|---|
| 0146d550 | Stricter: only an abort still excuses a changed array. |
| 335626b2 | As strict: the same demands, on every socket. |
| 67f3cf4b | As strict. The old words were in no report, and the forgery of a wrong host is still noticed. |
| 8c7ace1a | The old test was wrong under P57. The new one allows one more update, of the attempt that was under way, and refuses any later body. Accepted. |
| 07d84c79 | All 143 promises have the same words, by a script. Some tests are named loosely: `checkers/independent` runs no job with `max_slowdown` (P41), which the family `slowdown` does. |
| 8a3ad547 | Its tests only add, and its code refuses what it says. |
| 5e85cada | **Weaker.** Two of four draws of faults are not gated. A known issue says so. |
| 95941bb5 | **Weaker** on speed: each type's best of eight tries counts. Every try checks the bits. A known issue says so. |
| 1b5af9ac | Stricter, by a reader other than its author: the simulator demands an input back in iterations too. |
| 37008700, d42b63bc | As strict. They wait for what they raced with. |
| a574fd5e, 752460f2, and the tests in 5eaaf066 | They add cases, and an expected failure must now pass. |
| 63802df7, 7298d59a, f5582cd5, 3228eebd | Stricter: empty disks no longer excuse a lost state. The old case stays, under `--new`. |
| 69355a92, 3ddb9a23 | P60 is stronger. P98 and P192 are weaker, with an upgrade step. P60 and P180 said more than holds, which 06a23e35 mends. |
| 70942618 | Two tests go with the deferred `load`. Their successor demands an error, and then the same state. |
| 7b796017 | Stricter on clocks. One demand is reversed: once a job has committed again, its save replaces another run's later iteration. Accepted, since that commit shows that the job was not replaced. |
| 90783a57 | **Objection.** It adds two ways to read a figure, but moves three kills to the epoch's last step and allows no restart. So no test demanded that a figure still raises after a heal, until 30aba305 did. |
| abc975ea | Its tests are stricter. **P88 is weaker,** through the manual: a path must have under 40% of the others' speed, where it was half, and naming it takes 2 s, where it was 1. On a busy host there is no bound. |
| 9c09c922, 170641b8, a6638f53 | Accepted by a reader other than their author, who saw only the list of files of the last. |

# Failed runs

Every failure of a fault test or a check on code that we believed right.

| test or seed | commit | cause | fix |
|---|---|---|---|
| `test_a_forked_child_cannot_end_its_parents_membership`, on a busy machine | 3be353e and later | The child inherited PyO3's mutex for deferred releases, locked by the background thread. A loop of the test hung 7 times in 40 s. | Arrays are released through a stack without a lock: no hang in 2,574 forks. |
| `test_lanes_that_break_in_mid_message_use_up_no_buffers` (RDMA), stopped by hand after 6 minutes | 23db6f3 | The test was wrong. It waited for 12 log lines that come only by chance, and had seen one. No sum was wrong. | It was replaced: see review.md. |
| `test_a_rail_at_a_tenth_is_routed_around_and_named` (RDMA), on a busy machine | 986d673, with the RDMA commits that followed | The slow rail sent 2,376 packets to the other's 8,610, and a quarter is allowed. Its queue outlasted the pairs' ack timeout, so they kept sending again. Guests that lacked processors may have had a part too. No sum was wrong. | The timeout is four times as long: see rdma.md. |
| the same test, at a load of 120 to 180 on 32 cores | 1ced1b0 | 2,737 packets to 7,321. The test was wrong: each guest got a quarter of a core, so a healthy rail carried 2 Mbit/s, and the slow one was at a half, not a tenth. No sum was wrong. | It gives its guests priority, and checks the healthy rate first: see review.md. |
| its replacement, at a load of 180, beside eight more guests | 1ced1b0 | It stopped before its fault, since a healthy rail carried 1.0 Mbit/s. Priority counts only within a session, if Linux shares processors among those first. | None: it said rightly that it could show nothing. |
| `test_the_rust_tests_that_need_a_device` (RDMA), at a load of 170 | bc3b804 | The guest has 1.5 GB, and killed the process at 1.4 GB, in `workers_send_and_receive_exact_sums`. The test was wrong: it ran three tests in one process, whose ports may together hold more than that. Alone, that one levels off at 770 to 845 MiB for three agents and four ranks. | Each has a process of its own: see review.md. |
| `test_the_call_stays_bound_for_a_new_process` | never committed | A restarted rank counted as departed until its first call. | Its host refutes the departure: see a-rank-that-will-not-return.md. |
| seeds 4234, 48311, 1000006348, under the tighter check of evictions | 3be353e | A stale accusation evicted a healthy host as a partition healed. | Accused hosts get a last chance to report: see wrongful-evictions.md. |
| seeds 6445, 29568, likewise | 3be353e | Under `max_slowdown`, a host stepped out after a short cut. | Only moving frames confirm a speed. |
| seeds 3090, 3482, 35926, 43174, likewise | never committed | The new checker counted links between hosts that are no neighbours. | It links only neighbours. |
| simulator, seeds 1000000972 and 1000009430 | 5b5cecc | A host's admission waited for a commit, which waited for a silent host, which only that admission made affordable. | A silent host is accused whenever any wish is waiting. |
| simulator, seed 1000006697 | 5b5cecc | A commit was void for lack of memory, and so committed without one vote. The agent's real memory never fails for 0 bytes. | A commit is never void, and `Memory::allocate` now promises that. |
| simulator, seed 572, and ten of the seeds 1000001828 to 1000004418 | the port, before it was committed | The test was wrong. It took a readmitted rank for a member of its subgroup, and its program resigned on losing an agent that had never answered. | The test was changed. |
| simulator, seed 1000017391 | 850fff8 | A host that was cut off started the clock on its own late rank. | Fixed meanwhile: at most `max_missing` silent ranks are left out of "most". |
| simulator, seed 139202 | 684f4f1 | A rank was dropped as late just after a view change had failed the call that it was blocked in. | That restarts its clock. |
| simulator, seed 1000255047 | 684f4f1 | The last view change waited for ever for a silent host of an absent replica, so a waiting rank was never told that the job had ended. | After a commit, a view change waits only for the hosts that took part in it. |
| simulator, seeds 1000103855, 1000121172, 1000133963, 1000140676, 1000179477, 1000195234, 1000264264, 1000279147, 1000296745, 1000311920, 1000324196, 1000324611 | 684f4f1 | The test was wrong. It kept a host without power down for good, though the other copies of a shard had died. The job can't tell that from a pause, and must wait. | The test was changed: it restarts such a host, and every rank must then get `StateLost`. |
| simulator, seed 1000334704 | 684f4f1 | The test was wrong. It ended the job while a rank of an absent replica was still cut off, so nobody was left to tell that rank. | The test was changed: it ends the job once that host is admitted again. |
| simulator, seeds 109008 and 231176 | 684f4f1 | The test was wrong. Two hosts each lacked memory for one step, and it compared the second's shortage with the time of the first's error. | The test was changed: each host has its own interval. |
| simulator, seeds 1000000593 and 1000001661, with a long pause in the last iteration | 81220f8 and before | A rank admitted at the last commit was never told that the job had ended: its own host kept a closed rank in the view. | In a stalled view a closed rank is dropped at once. |
| `test_a_replica_size_that_cannot_work_fails_on_every_rank` | before "Compare replica_size between hosts at start-up" | Hosts compared every job-wide setting but the new one, so a job started with two sizes. | That commit. |
| `test_a_rank_that_is_out_when_the_job_ends_gets_closed[restarted]`, first form | never committed | The test restarted the rank after every agent had ended, and such a process can't be told from the first of a new job. | The agent now tells the launcher, which has a test of its own. This one restarts the rank while the job still has a rank. |
| the same, second form | before "Tell a rank of no commit that its state lacks" | A replacement learned at `init` that the last iteration had committed, and left `while comm.committed < n` with untrained weights. | `comm.committed` moves only with the rank's state. |
| `test_it_follows_moving_stragglers[False]`, quick build, on a busy machine | 2a1d37e | Not found. The status missed one slow NIC (host 9, rail 3), and named no wrong one. | None yet. |
| the `node` fuzzer, on its first runs for CI | 2738757 | Its forged packets still had the old beacon, and its own assertion said so. | They have the new one. |
| seeds 119 and 927 | a draft of 1da6a45 | Owners depended on the call's size, so ranks that made different calls never found out, and hung. | Slice 0 has one owner whatever the call: see one-scheduler.md. |
| the families' seeds 1100, 1500, 1600 and 1700, on the port's first run | 43e2490 | The test was wrong. It wanted a `Timeout` inside a block to name the call's number, and it names the iteration. | The test was changed, and an independent review agreed. |
| `an_admission_aborts_nothing`, seed 1000000000 | 43e2490 | The test was wrong. Half of the runs had since been given a long pause in their last iteration, and it blamed the admission for that abort. | That iteration is not counted in those runs. |
| the independent check, seed 1900 | 43e2490 | A rank that was told that others had left for good got that error for ever, even once they had been replaced. | The error is reported once, and the rank may enter again. |
| `python -m checks run`, seed 1900 | 43e2490 | Once entering had raised `TooManyMissing` for ranks that had closed, it raised that for ever, although new processes took their places. The newcomers' entering also took 17 s, with a `timeout` of 6 s. | b4517d8 asks again. The documents now say that `timeout` bounds each wait of entering, and not their total. |
| the same, seed 3103 | 9bfe35f | One rank outlived all agents. It got `StateLost`, but the restarted ranks waited for it in their calls before the first iteration. | Those calls raise `StateLost` too. A new agent also takes the rank that started it, even if it has found the job before that rank has spoken. |
| the same, seed 3107 | 9bfe35f | The test was wrong. With replicas of one rank, its loss of a shard killed every rank, and then a new job may begin. | The test was changed: one rank outlives the others. |
| the same, the first six runs with borrowed results | 9bfe35f | The recorder passed `borrow=` to calls that don't take it. | Corrected before it was committed. |
| `python -m checks run`, seed 3204 | bdd5d8c | The test was wrong. A frozen process woke beside its replacement, inside a call. Its `ConfigError` was accepted only from entering. | The test was changed: such a process may get it from a call too. |
| the same, seed 3500, first form | bdd5d8c | The test's model took a NumPy view of a weight, so FSDP2 could not free it. | Corrected before it was committed. |
| `python -m checks run`, seed 3150 | 986d673 | The test was wrong. The only rank whose batch 39 was to fail had been killed, so that iteration rightly committed without it, and `TooManyAborts` was never due. | The test was changed: such a rank fails every batch from 39 on, so the ending is owed in every run. |
| the same, seed 3357 | 986d673 | The test was wrong. A frozen host woke before its replacement was in, and the fault then killed it without a record. So a due `GroupLost` seemed to lack a cause. | The test was changed: that kill is recorded, and counts as a cause until a successor is in the group. |
| `test_a_rank_is_killed_with_steps_in_flight`, and PyTorch's `test_ddp_logging_data_cpu` | a draft of the c10d `Backend` | The first called a private method on what had become PyTorch's own group. The second found that such a group calls its backend "custom". | The first reaches our group another way. The group now has our name. |
| the same, seed 3761 | 707155a | The test was wrong, as for seed 3204: the families with subgroups did not accept `ConfigError` from a process that woke beside its replacement. | The test was changed: they use the same rule as the others. |
| `./x memory`, `shared_arrays-200` | 986d673, with pages claimed ahead | Four ranks each saw room for an array, and claimed it at once. The kernel killed one. | Ranks claim a share at a time, and subtract what the agent has reserved. |
| `test_the_audit_finds_planted_errors[subgroups]`, at a load of over 200 on 32 cores | just after 986d673 | Rank 3 was dropped, which ended a subgroup. Most likely it lacked a processor: it took 3 s over results that a rank on another host had read in 0.7, with a `patience` of 2 s. The checker counts that as waiting in a call. | None. |
| `test_the_replay_finds_planted_errors`, in the same run | the same | The job did not start within 60 s. One rank took 30 s to reach the library, and the others never did. | None. |
| `test_a_rank_that_was_stopped_falls_behind_and_is_let_back_in[host]`, in the same run | the same | Rank 0 was dropped as late, with a `patience` of 1 s. It probably lacked a processor too, but the test keeps no record that would show it. | None. |
| `./x frameworks -k kill_and_a_pause`, first form | a draft of the group for torchft | After the restart, almost no quorum had all three replicas: 5 of 368 commits, and the run was stopped. No sum was wrong. That lighthouse waited only 100 ms for a replica, and our `configure` takes 170 ms. | The cost is [a documented limit](../../docs/guide/frameworks.md#torchft). The test was changed: it keeps that lighthouse and asks for progress, and asks for all three of one that waits 60 s. |
| the same, second form, `group patient` | the same | The test was wrong. After a failed sum, the hook of torchft's `DistributedDataParallel` fails an assertion, and the survivors died. It does so on Gloo too. | The test was changed: it passes each gradient to the manager itself. |
| the same, `http patient` | the same | The test was wrong. With `init_sync`, torchft's step 0 counts replicas whose contributions it has set to zero. | The test was changed: all replicas start from the same weights. |
| the same, `http hasty` and `group hasty` | the same | A `configure` never found its first rank's agent among the 64 default ports, probably because the lingering agents of earlier quorums had taken them all. The hook's fault then killed the replica. In the second case the hook died likewise, after a `configure` had lost torchft's store to the kill. | Each agent gets a free port, and the first rank publishes its own. |
| `python -m checks run`, seed 3168 | 707155a | The fault of seed 3103 in another form. In a job restarted around a survivor, set-up calls in groups of one rank returned a second time. Entering then raised `StateLost`. | 2e4344a: those calls raise `StateLost`. Both seeds pass with it. |
| the same, seeds 3570 and 3571 | 3505c2d | Neither job started within 60 s. Their 32 ranks had been confined to 4 busy cores, and 13 of them never finished importing PyTorch. | None. |
| the same, seed 1652, for 30 minutes | 986d673 | Twice, just after a paused agent had answered again, the first wait on a call in another group raised a stale `Timeout` at once. Its `step` was the call's number, and not the iteration. The next wait gave the right answer. | That verdict now lapses when the agent speaks: see below. |
| `python -m checks run`, seed 3075 | 57d6de7 | The test was wrong. Its donors happened to raise in `save` in five attempts at one iteration, so `TooManyAborts` was due. The record also shows that this error has no `step`, though errors.md promises the iteration. | The test was changed: it counts such attempts. For `step`, only the document changed: it now names the errors that have none. |
| the same, seed 1353 | 13c0541 | The test was wrong. Entering took 14 s with a `timeout` of 6 s: 4 s until a slow host was admitted, 4 s until it stepped out again, and 6 s until `Timeout`. errors.md bounds each wait, and the test their total. | The test was changed: the same bound starts again when the rank is seen admitted, or dropped after that. |
| `python -m checks run`, seed 3075 | 57d6de7 | The test was wrong. Its donors happened to raise in `save` in five attempts at one iteration, so `TooManyAborts` was due. The record also shows that this error has no `step`, though errors.md promises the iteration. | The test was changed: it counts such attempts. None yet for `step`. |
| `test_no_wait_blames_an_agent_that_has_spoken_since`, on purpose before the fix for seed 1652 | eaaaa59 | A call of another group kept its "agent does not answer" after the agent had answered. | That verdict lapses when the agent speaks. The test passes since. |
| `test_a_rank_that_wakes_in_a_call_does_not_act_on_old_news[alone on its host]`, at a load of 150 | 189e48c | The rank hung. Probably the test was wrong: nothing made its `SIGCONT` wait for the rank's own `SIGSTOP`. A delay planted in the rank gave the same log, but the hung process's state was not captured. | The test was changed: it waits until the rank has stopped. |
| `test_every_example_is_run_by_some_test` | af08c38 | The test was wrong. Since 57d6de7 the frameworks' recipes were run under computed names, which it could not see. | They are named in full, and a module that one imports counts as run. |
| `testing/mutations/run`, `step-out-for-an-old-slowness` | 4f9a550 | The mutation was missed: in its regression case a host hardly ever steps out any more. | A further regression case was added, and catches it. |
| `HOSTS=4096 cargo test -p driftsum-protocol --test membership scale`, and the same on a port to the simulator's network | 058c4c4 | A paused host must be evicted within `patience` + 0.5 s, which is 2.5 s. It took 2.42 s at 1,000 hosts, 2.50 s at 2,048 and 2.60 s at 4,096, measured on the port. All hosts wedge at 2.2 s. The rest matches one `flood_delay`, which is 20 ms + 3 ms for each neighbour. CI runs only 64 and 256 hosts. | None yet. |
| `python -m testing.checks run`, seed 3357, at a load of 240 | 303045e | The test was wrong. A power loss struck 0.9 s after it was written down, and the test allowed 0.25 s. So it took a dead rank for a live one, and objected to a due `GroupLost`. | The test was changed: a kill counts against every process that was born before it. The same record then passes. |
| simulator, seeds 50599812, 1050007833, 1050018471, 1050027572, 1050226797, 1050850895 | 303045e | As a cut healed, an accused host heard of the view change too late, or its report was passed on too late. It was evicted. | 83a561f: see [unseen-seeds.md](unseen-seeds.md). The cause for 50599812 is inferred from that fix. |
| simulator, seed 1050415348 | 303045e | An admission waited for a commit, which a silent host with most of the present ranks blocked. | 83a561f accuses that host. |
| simulator, seeds 50173186 and 50529799, and 9060035631 | 303045e, and 83a561f | Ranks waited for each other in two groups, and for a host without power. Neither step's clock started. | e255f23 starts it. The last seed now ends with `QuorumLost`. |
| simulator, seeds 50547800 and 50605520, and 1060842988, each stopped after 60 s | 303045e, and 83a561f | Hedges of a relayed message multiplied at each hop. | Far into a search, a message is hedged only after 400 ms. |
| simulator, the 500 seeds from 60044000 and from 60054500, and the 200 from 9070001600, 9070051600 and 9070080400 | 83a561f, and e255f23 | The batches ran out of time. Not traced: the same storm, or overloaded VMs. | They pass with the fix for storms. |
| simulator, seeds 50314049, 10050069673, and 1060041795, 10060048845, 80027168 | 303045e, and later | An accusation outlived its cause, and a new cut kept the accused host's report from the proposer. Only 10050069673 was traced packet by packet. | None yet. |
| simulator, seeds 1050256736, and 60426346, 1060421791, 9060075391, 1070027710, 1070065462, 1070084867 | 303045e, and later | A host was evicted after its cut had ended. Not traced to the end: probably its lanes were still backing off, or its report came just too late. | None yet. 1070084867 now passes, probably by timing alone. |
| simulator, seed 10050118732 | 303045e | A host whose only NIC sent at 240 KB/s was not heard for a `patience` of 0.5 s, and was evicted. | None yet. |
| simulator, seed 9060189469 | 83a561f | Under `max_slowdown`, a rank was dropped after its host and two others had been cut off. Not traced. | None yet. |
| simulator, seeds 1050820693, and 1060655450 | 303045e, and 83a561f | The job ended while TCP was still backing off to a host of an absent replica, so its rank was never told. | None yet. |
| simulator, seed 1050309214 | 303045e | A replacement came just as the job ended, was taken for the first rank of the next job, and waited for the others. | None yet. |
| simulator, seed 1050706782 | 303045e | The only seed's ranks got `Departed` and were restarted at once, again and again. Each time it forgot that the job was alive, so it never answered the missing rank's new host. | None yet. |
| simulator, seed 1060259428 | 83a561f | Ranks got `Departed` and were restarted at once, until the run had 30 million events. | None yet. |
| simulator, seed 1060440464 | 83a561f | 19 of 39 hosts were killed. The other 20 were all needed, and one of them heard nobody, probably since its neighbours were all among the dead. | None yet. |
| simulator, seeds 3004228, 3006740, 3011257, 1003008353, 1003016010 and 10003008586; most batches of that sweep timed out | a draft of 8a6d6c2 | Without a budget, a message was hedged again before each copy's ack could come. | A hedge waits for the base round trip, and each copy twice as long. |
| simulator, seeds 3004296, 3008835 and 1003032486 | the same | An idle NIC's old round trips kept it slow, so its host never came back under `max_slowdown`. | Only a busy NIC can be full. Then 120,000 seeds, these among them, passed. |
| `./x deep`: the mutations `undo-counting-the-heard` and `undo-accusing-before-most-have-voted` were missed | b0d048e | The rule of e255f23 also ends both their regression cases. The older rules now matter only while a rank is late as well. | Two more cases, each with a paused rank, catch them. |
| `driftsum lab scenarios/max-slowdown.toml --steps 45`: rank 5 never came back | b0d048e | The run was cut short by us, and ended before the rank was due back. | None. With its own 70 steps the scenario passes, and the rank is back in 20 s. |
| `./x rdma`: `test_the_rust_tests_that_need_a_device`; the other 16 passed | cdf2b5f | `workers_send_and_receive_exact_sums` was killed in its emulated host, probably for lack of memory, as once before. Larger windows for large frames may have raised its use. Not traced. | None yet. |
| `tests/test_status.py::test_it_follows_moving_stragglers[True]` | the change that finds the NICs | It is marked `alone`, and was run by mistake beside other tests at a load of over 100. Some late ranks were lost in the scatter. Its checks of NICs and paths held. | None. |
| simulator, seeds 1000002207, 1000002838, 1000007828 and 9000001421: `Cause` | a draft of the change that drops hung replicas together | The draft's checker was wrong. Each rank had held a set-up call up for `patience`, across a view change, and it knew only of calls inside iterations. | It counts any step of the earlier view, under stricter conditions: see frozen-ranks.md. |
| 100 borrowed results of 16 MiB, or 4,000 of 100 KB, with the agent's addresses limited | 8a951bc | The agent died in `malloc`: its workers' heaps took the last addresses, and on two hosts so did the frames queued for a late rank. | Workers leave a margin. Frames now fail their step: see [idle-spells](../design/idle-spells.md). |
| simulator, `slowdowns` seeds 22000000065, 22000000352, 22000000395 and 22100071320, once a drop needed a magnitude | 1f120af, and a draft after it | A NIC's verdict outlived its slowness, since verdicts change only while frames move. A blip, or the host's return, then got it dropped. | Only rates measured since the suspicion arose count: see [silence-in-rounds.md](../design/silence-in-rounds.md). |
| simulator, 11 of 96,000 `slowdowns` seeds, such as 22100018316 | the same | The estimate of a host that had stepped out stayed at 0, so it never came back. Why the estimator did that was not traced. | A host comes back on a timer. |
| simulator, 60 of 736,000 seeds, with a draft of the rule that silence expires as soon as its host reaches a majority | the same | The draft was wrong. In the four that were read, a proposal was made on true silence, and lingered with a proposer that was cut off or paused. | Silence expires while the hosts that the new view keeps are in touch. 57 then passed. Two are in the next row, and 20100036089 passes since one-way cuts lose acks, without having been traced. |
| simulator, seeds 20100134825 and 20100237782 | the same | The check was wrong. The victim was out of reach throughout, but both other hosts were paused for 0.23 s, which the check took for contact. | The check was changed: only contact with a majority ends a silence. |
| simulator, 168 of 736,000 seeds, with a draft of the rule on standstills | the same | About 100 were the draft's fault: it took a stopped rank for one that waits. Of the rest, all that were read had a one-way cut, in which the simulated TCP delivered for ever without acks. Two waited 1.5 and 2.5 s for a path's timeout, which had backed off. | The draft was corrected, and allows 3 s for a relay. One-way cuts lose acks. All pass, though only 20 were read. |
| `a_host_survives_any_news_and_any_sums`, when it was new | the change that moves top rows | A peer that sent empty sums for a slice with bytes made its result empty. The host's count of lacking bytes was then reduced twice, and would underflow when the step closed. | The count follows the result's own. |
| `./x rdma`: `test_the_rust_tests_that_need_a_device`; the other 16 passed | cdf2b5f | `workers_send_and_receive_exact_sums` was killed in its emulated host, probably for lack of memory, as once before. Larger windows for large frames may have raised its use. | Small payloads each held a buffer of 1 MiB, and are now copied: see [checks-that-gave-way](checks-that-gave-way.md). |
| `seeds::every_host_in_turn_dies_and_is_restarted` | a draft of starting the agent without `fork` | The agent forked itself, so the process whose id the test had learnt was not the agent, and was not killed. | The rank makes the daemon, as before. |
| `a_member_of_an_absent_replica_is_cut_off_until_the_job_has_ended`, seed 1000000006 | a draft of the early `NoQuorum` | The host had heard that some ranks had closed. So it answered each probe with `Departed`, which ends no wait to enter. | It sends both errors. |
| the same, seed 1000000007 | the same | The new test was wrong. Its cut was drawn in one direction only, so the host was told of the end, and the branch was not reached. | The cut is now in both directions. A reader refused a form that asked for the branch in only half of the runs. |
| `python -m testing.checks run`, seed 2201, at a load of over 100 | the early `NoQuorum`, just before it was merged | The recorder could not start a Python thread. No promise was broken otherwise. Other jobs may have used up the machine's 32,768 process ids, but that was not traced. | None. |
| `test_hosts_with_unequal_n_say_so_under_pytorch`, as first written: a launcher never ended | the change that adds it | Rank 0 had raised the right error and exited, and a slower rank went on dialling PyTorch's store, before any of our code ran. | None: launchers don't communicate. docs/launchers.md says so, and the test asks only that each host names the cause. |
| `test_hung_replicas_with_another_library_inside_go_together[spread]`: 4 attempts | the change that adds it | The hung replicas went within 0.1 s of each other, after a view change that dropped nobody. The test merged close view changes only after one that dropped somebody. That run's log doesn't time the empty view change; in 7 later runs that had one, the first drop came 0.1 s after it. | The test merges them after any first view change. A second reader agreed. |
| simulator, seed 110039946 | 7bb14b9, before a rebase | A host lost power after it had reported to a view change, and its replacement was never let in. The change needed that host's ranks back before it could afford to leave out a silent host. | A silent host's successor is sponsored, whether or not it has reported. |
| simulator, seeds 20110005258 and 20110371299: `SameBits` | the same | A member of an absent replica was cut off through several views and commits, without being dropped. Its last call outside an iteration then failed, though the others had its result. No wrong bits, and it was healed. | Such a host now releases what the cut commits. A first proposal, to call the rank no survivor, was refused by the second reader. |
| simulator, seeds 9110060453 and 110144522 | the same | The check was wrong. Only a host that was away had installed the newest view, and the others had no majority of the view before. | The check was changed: it asks for that majority too. |
| simulator, seed 110065108 | the same | The check was wrong. An agent that hears nobody stays for a minute, and the new limit was 30 s. | Agents get that minute on top. Ranks don't. |
| simulator, seed 1110139203 | the same | The harness was wrong, as for 1050309214. It ended the job while a restarted rank was still being kept waiting by its agent. | It waits until the rank has been taken in. |
| simulator, seed 22110032365 | the same | The check was wrong. One NIC was slow inwards and the other outwards, which it took for half speed each way, though acks wait too. | A lane counts by its worse direction. |
| five regression cases, once they had to reach a mark | 7bb14b9 | In `only_a_host_with_a_slow_link_steps_out` and `a_host_that_has_recovered_stays_in`, no host stepped out. The mark that they checked came from a pause in the last iteration. Two cases of cuts under `max_slowdown` hardly ever raised a suspicion, and one of missed views hardly ever discarded a result. | Each also runs with a fault that strikes once rates are known, or closer to the moment that matters. |
| simulator, seeds 120113277 and 9120066891 | a draft of turning to further voters | A host that could send but not receive turned to one spare after another. Each heard of it for a moment, which put off its eviction. | A host turns to spares only after twice `patience`. |
| `still_open_a_host_whose_frames_take_longer_than_patience_is_evicted`, seed 20, and perhaps others | the commit that adds it | After a NIC had run at 40 KB/s for 3 s and recovered, the step stood still for over 1.6 s. Not traced. Queues that overflowed may have left TCP backing off. | None yet. The test tolerates it, and says so. |
| `a_member_of_an_absent_replica_misses_the_view_that_commits_its_call`, seed 1000000061, while it was written | the same | The case was wrong. With a `patience` of 10 s, the last iteration's pause may outlast the 30 s for closing. | It has 5 s. |
| the mutations `evict-one-that-reported` and `undo-sponsoring-after-a-report` were missed | 1f120af; a draft | No case had a host go silent after reporting. The other's new case killed the first seed, which the harness always restarts. | A new case for the first. The second kills another host. |
| simulator, seeds 130099813 and 130159783 | 433c9e0, before a rebase | At start-up a host held another proposal than the one that had started, probably since two overtook each other. It stayed bound to that for 3 s, while the first step waited. | A proposal binds no longer once one of its own agents is seen in another run. |
| none: found by the second reader | 433c9e0 | The fix for seed 20110005258 fails if a view that the host missed has forgotten the group, whose cut is then 0. | None is needed: only hosts that take part in a group report on it, and none does while a rank of it is absent. `a_group_is_not_forgotten_while_a_member_misses_views` passes, and fails with the mutation `forget-a-group-of-an-absent-replica`. |
| simulator, seeds 22140020388 and 22140066884 | 433c9e0 | Only two hosts were left in the sum, and the healthy one took the other's slowness for its own. | A host steps out only if two others are at work. |
| simulator, seed 22140029250 | the same | Of a host's three peers, one had a slow path to it and one had loss, and it stepped out. The check excused half of the peers having loss, but not a slow path. | The check was changed: it counts those too. |
| simulator, seed 1140093780 | the same | The check was wrong. A rank had closed, but no step needed it yet. | The check was changed: such a rank counts once a step of its own is awaited. |
| simulator, seed 22000001144: `Cause` | a draft of shrinking frames for shallow queues, which changed only its timing | The system was wrong. A host had one slow path, and an idle lane that kept the round trip from when its far host was slow. Two lanes of three then blamed its own NIC, and it stepped out. | A lane that has been idle for a second, while others carried frames, counts as not queueing. |
| simulator, seed 22000001720: `Cause` | the commit that adds this row, and before it | As for 22000001144, it seems: one slow path, and a lane to a host that had left the sum and paused. But the host stepped out under a second later. | Idle lanes to hosts outside the sum no longer testify. At fb50016 the seed had come to pass, but only by an excuse: the host still stepped out. With the fix added there, it stays in. The new case `a_host_that_has_stepped_out_does_not_make_another_seem_slow` passes without the fix too, as did 1,200 runs of four variants, so no test guards it. |
| `tests/test_status.py::test_it_follows_moving_stragglers[True]`, twice | the same | It is marked `alone`, and was run at a load of over 200. It fails there without the change too. Its checks of NICs and paths held. | None. |
| simulator, seeds 1400478294 and 1400540449: `Progress` | a07252a | One of two voters was killed, and the other housed all working ranks, so the job finished without a quorum. The replacement could not be admitted, and was not told of the end, so it waited for its `timeout`. | The voter tells it that all working ranks have left, and it raises `NoQuorum`: see [the-last-open-seeds](../design/the-last-open-seeds.md). |
| simulator, seed 9400094664: `Progress` | the same | A one-way cut made six hosts deaf before they had installed the first view. After 3 s one turned to a seed, which heard it, and so its eviction was put off by 3 s. | Pings and greetings are no signs of life: see [the-last-open-seeds](../design/the-last-open-seeds.md). |
| simulator, seed 22400306698: `Cause` | the same | Of a host's two peers, one was slow, and the other had a path at half speed and had just been cut off. The host blamed its own NIC and stepped out. docs/settings.md allows that, and the check doesn't. Read only from the log of faults and verdicts. | The check was changed: it excuses a host all of whose peers are slow enough. With that, the seed passes at a07252a. |
| simulator, seed 9400026197: `Progress` | the same | The check was wrong. It blamed a rank that had voted and closed. The job was waiting for a paused rank in an iteration that heals, which may take four times `patience`, and had taken under three. | The check was changed: it allows for the 2 s in which the agent keeps that rank's successor waiting. With that, the seed passes at a07252a. |
| simulator, seed 10500153863: `Errors` | 0e56bf3 | One of two voters died, and its only member was in an absent replica, so iterations went on. But `needs_lost_quorum` takes any member of a dead host for a reason that no step can end, and a rank got `QuorumLost`. | It counts only hosts that are in the sum. |
| simulator, seed 22500151068: `Cause` | the same | A host with one of two rails dead took its speed for 0.33, and stepped out under a limit of 2. A peer was slow on the other rail, which probably lowered that rail's weight. Read only from the log of faults and verdicts. | Rails of a like rate count alike. They had seemed to do 49 and 82 Mbit/s, of 144 each. |
| simulator, seed 1500152497: stopped by hand, since it didn't end | the same | A one-way cut left three of eight hosts unheard, and the others evicted them. The three then relayed copies of two `Prepared` messages for an unreachable host among themselves, in growing bursts: 1,100 packets at 3.8 s, 7,300 at 4.2 s, and over 15,000 at 4.6 s. Real time goes to `divert_control`, which walks the whole queue on each pass. Each hop sent each copy on two lanes, as a host with a slow NIC does with commit acks. A sweep has no limit on a seed's real time, so this showed only as one VM that didn't finish. Its other 20,311 seeds were run elsewhere, and passed. | Only the first two hops do so, and a search begins again with one copy. A storm now fails its seed. |
| `test_replica_goes_on_over_the_agent_after_kills_and_returns[inside-6]`, at a load of 120 | fc8e818 | After a kill, a replica with Gloo inside never came back. In a detour, a carrier's call to the dead host failed, and `Replica.run` dropped that error with the attempt. So the carrier lived on, and its guest waited for its pieces, for Gloo's 30 minutes. No commit was wrong. | A `RailGroup` whose native call fails hangs up its Gloo groups, so that its guests fail too. |
| `testing.checks.habits`, seed 0 | c46d29d | An unused parameter's gradient was zeros during clipping, so the last bits differed from one process's. | Documented in 59c4805. |
| `habits`, seed 201 | c46d29d | A replacement didn't get the modules' `eval()` modes, and trained with dropout. | ef4bf59. |
| `habits`, seeds 11, 604 and 607 | 94c971c, a834075 | A rank's own replica lost its agent or was dropped between loops, and its next collective raised. The documents said that it would work. | They were narrowed in 59c4805, and the script now catches that error. |
| `habits`, seeds 600, 601, 608 and 611; then 608 with only resets | a834075; 599da51 | With `balance_rails`, a reset while Gloo's groups were made anew held the job or a rank up for 60 s. The first four passed the check's limit of that time, which is now 30 s. | 599da51, 33662a1 and fc8e818. |
| the independent check, seed 3842: promise 38 | a834075 | The check was wrong. A rank outside the group had entered the next block and was killed there, so its replica was out while a call between iterations was under way. | 57a88ac. The record passes. |
| `habits`, seeds 0 and 2; `callers`, seeds 3, 7, 1002 and 1004 | drafts of those workloads | The drafts were wrong. They objected when a replaced process was turned away (0, 2), waited for a message that nobody sent (3), didn't restart a rank that had closed (7), and drew more victims than hosts (1002, 1004). | Corrected before they were committed. |
| `habits`, seed 302, twice | 57a88ac, 599da51 | The check was wrong. Its loader's workers imported PyTorch again in each epoch, for 43 s. Then the fault that kills an agent killed them too. | They fork, and such a kill may end their rank. |
| `callers`, seed 1024 | 599da51 | The check was wrong: it called `rejoin` after `close`. | 51af1de. |
| `habits`, seed 43 | 0e56bf3 | The check was wrong. A rank that it had just started began 48 ms after its host was killed, and so lived on. The library rightly refused the second process for that rank. All 620 commits were right. | `trial.py` now waits until a new rank is in its host's namespace. The seed then passed. |
| `test_it_follows_moving_stragglers[True]`, at a load of 25 | d157ca0 | The status named one healthy NIC. The simulator shows the same in `moving` with `--cores 2 --machine-cores 32`: in 6 of 64 runs of 12 steps, and at f7d8a68 in 1 of 48. Idle lanes keep the round trips of the last burst, which keeps frames off that NIC, and outvotes the lanes in use. | A sample doesn't count while a frame passes as quickly as on the best NIC. **That only halves it**, to 3 of 64. Leaving out frames that wait at a neighbour's slow NIC changed nothing. Since [lanes are judged by their latest frames](../design/naming-a-slow-nic.md), 0 of 64. |
| `test_a_lack_of_processors_is_not_blamed_on_links`, once in 7 runs, at a load of 140 to 340 | 1b7bf50 | The test was wrong. Its 64 ranks took over 5 s to start on their one core, and it counted the agents' true notice of that as a verdict. Nothing was named. | It leaves that notice out. |
| `test_it_follows_moving_stragglers[True]`, in 6 of 8 runs beside other tests, at a load of 50 to 360 | 1b7bf50 | It is marked `alone`, and was not run so. The ranks' arrivals were scattered so widely that some late ranks did not stand out. Every run named exactly the slow NICs. | None. |
| the fuzzer of whole nodes: "no packet had TopMoved" | 4b26cdf | Its set-up was out of date twice over. It copies a link report's layout by hand, and the report had gained a field. And it needs six steps under way, which slow start no longer allows after two. | Both were corrected, each after an independent reading. Its assertions are unchanged. |
| the fuzzer of whole nodes, in CI only: "a range lies in its buffer" | 681f780 | A lying peer made up the whole result of a step, with another size than the local rank then called with. A step that has its result can't be skipped, so it stayed open, and took the rank's shorter input. The agent's bounds check stopped it with a panic. Honest peers can't do this, since a result needs every host's part. The same seed tried other inputs in CI's build. 350,000 guided inputs didn't find it again, but 120,000 drawn evenly from long lists of valid moves did, twice. | An input goes only into a step with its own signature. |
| `cuts_on_each_others_heels_evict_no_bystander` on 23 cores or more, found in a sweep: seed 20000004408 | aa43ac7 | The test was wrong. It allowed no run to end with `TooManyAborts`. But a gather inside an iteration aborts each attempt while a rank is out, which ends about 2 seeds in 10,000, before this commit too. | It excuses a run in which ranks got `Incomplete` at least five times. A second reader refused a quota. |
| simulator, seed 10000010172: `Cause` | a draft of fe59646 | A host's NIC took in 320 KB/s, and its lanes were reset. The replies to its dials waited behind the frames queued at that NIC for over 0.25 s, and then a cut began. So it sent nothing for a whole `patience` of 0.5 s, of which the check excuses only the cut. | None. It is the open fault in `regressions/open.rs`: a host behind a long queue is taken for silent. |
| `test_replica_goes_on_over_the_agent_after_kills_and_returns[inside-6]` with `RAILS_KILLS=34`, at a load of 100 | 39bfa48 | After the 17th kill, a replica with Gloo inside never came back. One survivor had left its body with an error, and without hanging up, which d157ca0 did only for a failed call. Its neighbour waited for it in the agreement on a switch, with the caller stopped. No commit was wrong. The stacks also showed seven threads left over from each abort. | A rank also hangs up when a report, an agreement or a survey fails. Old groups are collected before new ones are made. |
| the same test, `RAILS_KILLS=34` | 0281ee0 | The test was wrong. Its seed sends the 23rd kill to a replica that has had ten, and `driftsum run` restarts a rank ten times by default. The log shows one restart for each kill. No commit was wrong. | It allows as many restarts as kills: see review.md. |
| simulator, seeds 1600083856 and 1600520652: `Progress` | ad45ca7, and 681f780 | The run had ended with `TooManyAborts`, so restarted ranks no longer applied. Without them the view change could never afford to leave out a silent host, and a replacement waited for it to hear of the end. | A run that has ended can afford any loss. |
| simulator, seed 20601053513: `Cause` | the same | Host 0 was cut off for 0.7 s, and again 0.3 s later, with a `patience` of 1.1 s. In between its lanes stayed stalled, but for one to host 4 in the last 17 ms. It was evicted. The check counted that link as working for 0.2 s longer. | [The check was fixed](../bugs/fixed/check-counts-a-broken-link-as-working.md). |
| `test_it_follows_moving_stragglers[True]`, at a load of over 200 | the commit that shortens TCP's timeout | Some very late ranks weren't named. That assertion is for an otherwise idle machine (the test is marked `alone`), and we ran it beside other work. The names of NICs and paths were right, and the other variant passed. | None. It was not run again here. |
| `python -m testing.soak FOLDER --faults 61 --gap 2 --host-timeout 3 --seed 2`: not whole after 300 s | a draft of [the lasting launcher](../superseded/a-launcher-that-lasts.md) | A drained host's agent outlived its launcher, and refused the ranks of the place that the next launcher took. No sum was wrong. | A spare kills what earlier launchers of its job left on the host. `tests/test_lasting.py` has the case. |
| two new tests of whole restarts, on their first runs | the same | Silent hosts with a shard's last copies stalled the job, and the rule against that ended the next run too. | [Both are fixed](../superseded/a-launcher-that-lasts.md#what-went-wrong). |
| `test_it_follows_moving_stragglers[True]` again, at a load of about 190 | the commit that [counts what faults cost](../design/what-faults-cost.md) | Two very late ranks weren't named. We had selected this test, which is marked `alone`, by accident, and ran it beside other work. The names of NICs and paths were right, and the other variant passed. | None. It was not run again here. |
| `a_nic_that_loses_packets_is_named_but_loss_everywhere_is_blamed_on_none`, once the link report had grown by a byte | b670ec5 | A fault that its two seeds had missed. With 1% loss everywhere, 7 of 12 seeds named a healthy NIC. A sample holds few losses, so the siblings' median was often 0. | The yardstick is their mean. **2 of 46 seeds still name one.** |
| `a_nic_is_not_blamed_for_those_of_most_of_its_neighbours`, in the same run | the same | A slow NIC was named only in the third step, in 3 of 61 seeds. Neighbours whose own NIC was slow voted that it was healthy. | They abstain. 101 of 101 seeds pass. |
| the same two tests, once the link report had grown by the list `relaying` | a draft of [the relays' reports](../design/drawn-scenarios.md), before that fix | The same symptoms: a healthy NIC named under loss everywhere, and one slow NIC of four unnamed. | The fix above. |
| `test_the_slow_nic_is_named_and_recovers`, in its first run | never committed | The tutorial slowed a NIC in the job's first second. On two hosts that is a whole rail which was never seen to be fast, so it passed for a management network: avoided, but not named in 120 s. No sum was wrong. | The tutorial lists its NICs, and says why. The library is unchanged. |
| an independent check: one kill, and a body that asserts, with Gloo inside each replica | 614c552 | `Replica.run` dropped an error on one rank, whose neighbour then waited in Gloo for a call that never came. The job stopped, with no wrong sum. With NCCL the call could have met a later one. | The replica compares its counts of calls after a dropped error: see replica-is-never-silently-wrong.md. |
| `tests/test_replica_inside.py`, twice | drafts | The drafts were wrong: one didn't seed its shards, and one passed a timeout as a group. | Corrected before it was committed. |
| a trial of `with_replicas` that killed the writer of the last checkpoint | a draft of [TorchTitan with replicas](../design/titan-with-replicas.md) | The launcher forgave the writer, and the job ended well without that checkpoint. | The next replica writes it, and a test shows that. |
| `test_torchtitan_with_torchft_gives_gloos_losses`, twice in two runs at a load of 100 to 150 | the same, which it doesn't use | The donor's forward met sharded weights, while torchft's quorum thread was reading the model for the first step's heal. No sum had begun. It was seen only with Driftsum, whose half of the test comes first. | The program sets TorchTitan's `use_async_quorum=False`, which exists for this. Three runs side by side then passed. |
| an independent check: hosts cut off during a whole restart | 614c552 | Healthy launchers of the minority exited after 30 s, where the documents said 10 minutes. They can't tell a cut from the loss of half of the hosts, for which an end within 50 s is promised. No sum was wrong. | The documents were narrowed. |
| an independent check: a `RailGroup`'s connection reset at one end | 614c552 | The peer's Gloo connection stayed half open, so it waited for Gloo's timeout. The documents said that it fails at once. | The documents were narrowed: plain Gloo does the same. |
| `test_it_names_a_slow_path`, at a load of about 60 | d558e15 | The healthy path between the slow one's two relays was named too. It crosses two full queues, and so takes a third longer than their other paths, where the bar was a quarter; the slow one takes twice as long. Routing also goes round it for up to half of the time, which lowers its rate. The simulator shows it in 11 of 24 seeds. | The bar for naming is a half: 0 of 24 seeds, and 0 of 24 real runs at loads of 60 to 160. The margin is thin (up to 1.4 against 1.5) and comes from one scenario. The needless detours remain. |
| `test_it_names_a_slow_path` and `test_it_follows_moving_stragglers[True]`, beside other tests at a load of about 100 | a trial in which `close()` waited for the agent | Not found: the run was cut short before it said why. Both have failed under load before. The first passed in its one run by itself, and the second was not run again. | The second is marked `alone`, and was not run so. The first now has that mark too: see below. |
| an independent check: `Replica.run` with Gloo inside, and one kill in the other replica | 614c552 | After the abort, one rank's body raised: an assertion failed on a stand-in, or a Gloo connection broke. `run` dropped the error and waited for the replica, whose other ranks waited in the body's next Gloo call. They stayed members and were chosen as donors, so the whole job stopped. No sum was wrong. | d558e15: such a replica raises, and is restarted. |
| `testing.checks`, seed 3577 | d558e15 | The check was wrong. A frozen host woke while its replacement was still importing PyTorch, so the library rightly refused that. The workload didn't try again, the old host was killed, and nobody ran that rank. All 2,088 commits were right. | efef249. The seed then met the same refusal, and passed. |
| `testing.checks`, seed 1391, run on an old build for comparison | f7d8a68 | Promise 15: under `max_slowdown`, the ranks of two slowed hosts were dropped without a cause that the check accepts. It was not traced. | None. The seed passed at d558e15 and 210f713. |
| `test_the_status_and_the_metrics_name_the_slow_rail_and_its_host`, in a run of CI at a load of 80 | 7aff0b9 | The page of metrics lacked a rail that the status had just named. The test read it once, with no wait. Not traced further. | The test went with [the native path](../bugs/fixed/native-path-splits-survivors.md). |
| `testing.checks.firewalls`, seed 104 | after the fix for lost large packets | Steps stopped for 12 s while a host behind a proxy lost large packets. After [a doubled timeout](../bugs/fixed/stall-timeout-stays-doubled.md) had been fixed, it failed again, with 10.4 s. | [It is open](../bugs/open/lost-large-packets-behind-a-proxy.md). [The check of the promises](promise-check.md#every-failed-run) has this and its other failed runs. |
| `test_a_rank_whose_launcher_says_too_little_is_refused`, in a run of CI | the commit that added it | PyTorch's own suite had run earlier in the same worker, and left `MASTER_ADDR` set. That named the job, so the rank was not refused. | Each file of tests now leaves the environment as it found it. |
| `test_frames_that_wait_for_another_hosts_late_rank_are_counted_in_advance`, in 9 of 32 runs at a load of over 100; a draft of the test after it, in 7 of about 30 | the first reservation for waiting sums | The frames took up to 1.7 times what was reserved, so the agent died or had no room for the next step. | [Twice as much is reserved](../bugs/fixed/late-rank-overruns-memory.md), and the draft's limit was raised to make room for that. Both then passed 32 of 32 runs. |
| `test_another_replica_writes_the_last_checkpoint_if_the_first_dies`, in its first run since saves are published in one step | after 7aff0b9 | [Every plain save was deleted](../bugs/fixed/torchtitans-checkpoints-are-deleted.md). | Only a `Future` is taken for one. |
| two tests of `tests/frameworks/under_torchft.py` | after 7aff0b9 | The library was rebuilt with another wire version while they ran, so old ranks were rightly refused by new agents. | None. Both passed on one build. |
| the mutation `deny-a-new-process`, in a run of CI | the commit that added it | No seed caught it. | A test on real processes does: see review.md. |
| `./x gate`, rows `thousand-fast` and `lossy` | 9b8249b, and before it | They lost 0.015 and 0.031 floors. | [Recorded as a cost](../measurements/what-the-fixes-cost.md). |
| `testing.checks`, seed 2203, in a run of CI | 9b8249b | The check was wrong. Two ranks collected results that their agent had delivered before it was killed, so the job seemed whole again, and their absence seemed to have no cause. | Only the outcome of a call that was made after the repair counts now. On that run's record, the check refuses the false recovery and accepts the two real ones. |
| both tests of `./x rdma -m short`, in a run of CI | 9b8249b | A guest's kernel died of a double fault in its allocator, with garbage in the flags. An independent check got the same garbage from QEMU 7.2 with the allocator's instructions around `cmpxchg16b`, but did not reproduce the crash itself. | The guests' kernel boots with `clearcpuid=cx16`, and so does without that instruction. Three runs of three then passed. |
| two tests of `tests/test_carried_state.py`, in a run of CI | 00ecaa5 | The tests were wrong. On a fast machine the replacement joined before the view without the killed rank was in. So the survivor's attempt was rightly aborted, and the test made no other. With a replacement that is started in advance, 4 of 5 tests failed so. | The tests loop on `comm.committed`. 25 of 25 then passed in that way. |
| `test_a_timeout_does_not_wait_for_the_flight_recorders_stacks`, once on PyTorch 2.11, [with no output](../bugs/fixed/no-checkpoint-on-the-oldest-pytorch.md) | after 7aff0b9 | Most likely no chance: the flight recorder reaches us only through a `Backend` written in Python, which 2.11 doesn't allow, so no file is written there. That was found by reading, and 2.11 was not run again. | None. CI runs 2.16. |
| `test_a_sharded_replica_saves_after_its_loop_was_cut_short[break]` and `test_a_full_disk_is_reported_and_leaves_the_last_checkpoint[True]`, with ranks made late | 00ecaa5 | They met a bug by chance: [a rank that is late misses the others' `break`](../bugs/fixed/a-late-rank-misses-the-break.md). | That bug has a test of its own, and these two call `dist.barrier()` first. |
| three tests of planted errors in `tests/test_independent.py`, and `test_every_case_resumes_from_a_checkpoint_as_if_it_had_trained_on[hsdp]`, with about 90 runnable threads on 10 cores | 00ecaa5, with slower view changes | Lack of processors. Jobs took 12 to 18 s to start, so two records held no whole sum to forge, and one job made only 13 of its 40 iterations. The last test ran past 120 s; its siblings passed, in 117 to 154 s. | None. |
| `test_hung_replicas_with_another_library_inside_go_together[on one host]`, with random pauses inside the ranks, at a load of over 100 | 00ecaa5 | Three hung replicas were dropped in two view changes, and the test allows one. Probably the pauses added up to more than the 1 s by which it lets hosts differ. | None. |
| `testing.checks.thousand`, seed 2 | just after 00ecaa5 | The job took 47 s to become whole, at a load of 880 on 8 cores. The cause of that load is unknown. | None. [The check's page](promise-check.md#every-failed-run) has this run, and those of `hoarders`, `watchers` and `compiled`. |
| `testing.soak`, seed 72 | after 00ecaa5 | The check was wrong. It waited for a rebooted spare to print a move, but the only place that had moved was back with its first host. A second try failed at once, since Python had been updated and Rust not rebuilt. | It waits for that line only if a place has moved. |
| two tests of `tests/backend/test_torch_callbacks.py`, once, with "a message makes no sense" and "a buffer lies outside the shared memory" | while origins were being added to signatures | The library was rebuilt as their ranks were starting, with another encoding under the same wire version. So a rank of one build met an agent of the other. | None. |
| `./x lint`, in a run of CI | soon after 00ecaa5 | A file of the fuzzers was not formatted, so the tests after it didn't run. | It is formatted. |
| an independent check: new tags and groups under random pauses | soon after 00ecaa5 | A receive that the script had kept open from the start ended in `Timeout`. The run had outlasted its `timeout` of 60 s, which is the likely cause. That rank's values were right. | None: see [its page](../bugs/fixed/groups-are-never-freed.md). |
| `driftsum sim --seed 741001147`, and 741021006 | 3414a06 | A relaunch waited a minute for old agents, as is documented, and the check allows 30 s. | [Open](../bugs/fixed/check-gives-a-relaunch-half-a-minute.md). |
| `test_it_names_a_slow_path`, on purpose: in 10 of 10 runs at a low priority and a load of 35 to 45, and in 8 of 14 on one core. On two cores at a load under 30, 6 of 6 passed. With its new mark it was run once, at a load of 40, and failed likewise | after 5b274b7 | The test timed the machine. Every sample of 22 runs was logged. Under load the healthy paths slow down too: in nine runs the slow one carried about half of their rate, with 1.3 to 1.45 times their queue, so [the rule](../../docs/operate/operating.md) didn't hold. In the tenth it was named, and then said to have recovered. On one core it carried a third, but its queue was near the bar. No logged run named a healthy path. | The test is marked `alone`. **A host that lacks processors may still miss a slow path.** Six other rules were replayed on the samples. A bar of a quarter mends the runs on one core, but none of the nine, and it has named a healthy path before. |
| `test_it_names_a_lossy_nic_and_a_mildly_slow_one_with_their_addresses`, on purpose: in 2 of 4 runs on two shared cores, at a load of about 40 | the same | The NIC at 40% went unnamed. Probably the starved job asked no more of it than it could carry, which is a documented limit. That is inferred from the runs' length: its samples were not logged. | The test is marked `alone`. |
| `./x frameworks -k an_abort_fails_every_rank`, in 2 of 4 runs | after 5b274b7 | In the run whose error was kept, a wait raised `Closed` where the test expects `TooManyMissing`. By reading, the first failure aborts the communicator, and a wait that begins after that sees the abort. The operation fails either way. | None yet. CI doesn't run this test. |
| `./x frameworks -k kill_and_a_pause`, the case `group patient`, in 1 of 2 runs | after 5b274b7 | Unexplained. The process that the test had paused ended a second later, with nothing in its log, and the other two trained on. The shell that had started the run in the background ended at about that moment, so it may have been a signal from outside. | None. |
| `test_a_replica_is_restarted_if_its_ranks_skip_different_calls`, in a run of CI at a load of about 45 | d0e1242 | A rank that had finished died of SIGABRT as it exited. | [Fixed](../bugs/fixed/exit-just-after-gloo-aborts.md). |
| `./x frameworks -k an_abort_fails_every_rank`, in 2 of 4 runs | after 5b274b7 | In the run whose error was kept, a wait raised `Closed` where the test expects `TooManyMissing`. By reading, the first failure aborts the communicator, and a wait that begins after that sees the abort. The operation fails either way. | [Fixed](../bugs/fixed/torchft-hides-why-an-operation-failed.md). |
| `./x frameworks -k kill_and_a_pause`, the case `group patient`, in 1 of 2 runs | after 5b274b7 | Unexplained. The process that the test had paused ended a second later, with nothing in its log, and the other two trained on. The shell that had started the run in the background ended at about that moment, so it may have been a signal from outside. A second look found no code that could end it: no launcher runs there, and a paused process can't reach `close`. The kernel logged no lack of memory. Both `group` cases passed once more. | None. |
| `python -m testing.checks.paced FOLDER 2 --seconds 120` | 729d001 | An agent had 82 sockets, where the bound is 49.5. The neighbours of dead hosts all probe the seeds. No sum was wrong. | None: [it is open](../bugs/fixed/most-hosts-turn-to-one-after-faults.md). The bound is as it was. |
| `titans` 28, in `everything` | 502b15b | TorchTitan had been installed with `tokenizers` 1.0.1, and died as it started, with or without Driftsum. | With 0.23.3, the same seed was run again: see [the check](promise-check.md). |
| four of TorchTitan's tests of writers that die or pause | after 5b274b7 | The environment was wrong: it had TorchTitan without Transformers, and so `tokenizers` 1.0.1, with which TorchTitan can't start. | None. `./x frameworks` gets an earlier release through Transformers. |
| `titans` 28, in `everything` | 502b15b | TorchTitan had been installed with `tokenizers` 1.0.1, and died as it started, with or without Driftsum. | With 0.23.3, the same seed passed. |
| `driftsum sim --seed 1752001690` | 5b274b7 | A relaunch waited for old agents for longer than the check allowed. | [The check is mended](../bugs/fixed/check-gives-a-relaunch-half-a-minute.md). |
| `driftsum sim --seed 27752016416` | 5b274b7 | An agent dropped a rank for its own short pause. No sum was wrong. | [Fixed](../bugs/fixed/agent-blames-its-own-short-pause-on-a-rank.md). |
| `test_an_iterator_that_had_no_item_left_at_the_vote_may_be_asked_for_more`, in every run | 489cc01 | The test was new, and was committed while it failed. A list's iterator drops its list at its end, which counted as a change, as it always had. | The next commit to `_inputs.py` fixed that. |
| `test_buffers_are_shared[none]`, on 2.16 with 2.11's limit imitated, and then on 2.11 itself | 1616021, and without it | DDP's buckets were not in shared memory. The gradients were right. On 2.11 itself the test fails sooner, since it doesn't import `driftsum.torch`, as that version needs. | [Open](../bugs/open/ddp-copies-its-buckets-on-the-oldest-pytorch.md). CI runs 2.16. |
| `test_pytorchs_tool_finds_the_absent_rank_in_the_flight_recorders_files`, both cases, on PyTorch 2.11 | after 1616021 | The files had the right entries, but that version's `torchfrtrace` takes only NCCL's and XCCL's. | None: see [the recorder's page](../bugs/fixed/no-flight-recorder-on-the-oldest-pytorch.md). CI runs 2.16. |
| `test_it_names_a_lossy_nic_and_a_mildly_slow_one_with_their_addresses`, in 1 of 5 runs that were starved of processors on purpose | about 6f8d780 | Not traced: no record of the run was found. It had failed in such runs before: see above. | None. The test is marked `alone`. |
| `test_a_parameter_that_trains_in_one_iteration_is_refused`, on PyTorch 2.11 | b166342 | The search for an `update`'s inputs tried to read a `DTensor`'s memory. | [Fixed](../bugs/fixed/a-shard-at-an-offset-cannot-be-searched.md). |
| `test_a_run_starts_again_on_spares_if_every_copy_was_on_hosts_that_fell_silent` | a draft of spares on trial | A paused host read old datagrams, and took its place back from a spare that worked. | [Fixed before it landed](../bugs/fixed/spares-replace-the-side-that-trains.md). |
| On PyTorch 2.11: a script that trains in a second thread, which didn't finish in 100 s, nor in 120 s when it was run again, and `tests/test_replica_outside_the_model.py`, which was cut short after `test_a_parameter_that_trains_in_one_iteration_is_refused` had taken 211 s | 147d19c, and the script at 64d2354 too | That PyTorch was outside `site-packages`, so the walk through an `update`'s inputs went through all of it. | [Fixed](../bugs/fixed/pytorch-outside-site-packages-is-searched-whole.md). |
| `testing.checks.hoarders`, seed 102 | eed07b2 | glibc kept 40 MiB that an idle agent had freed, where the bound is 32. | None. [It is open](../bugs/fixed/idle-agent-keeps-its-freed-heap.md). |
| `testing.checks`, seed 1341, in `everything` | eed07b2 | An attempt was aborted for a silent host that took no part in it. No sum was wrong. | None. [It is open](../bugs/open/an-outsiders-wait-aborts-an-attempt.md). |
| `test_it_names_a_slow_path_whatever_the_processors`, alone on a quiet machine | about ad576f4 | The status named the path, and the log didn't. Only the lower end logged, so presumably only the higher end had found it. It was not reproduced on real processes. | [The higher end tells the lower](../design/naming-a-slow-path.md#which-end-logs). |
| `test_a_change_of_members_is_logged_once`, at a load of 100 | after ad576f4 | The test was wrong. It read the log at once, and a thread of its own writes that. | It waits for the line, and then makes one more step. |

On PyTorch 2.11, `test_a_timeout_does_not_wait_for_the_flight_recorders_stacks` failed once, in a run that was [cut short before it said why](../bugs/fixed/no-checkpoint-on-the-oldest-pytorch.md).

`test_a_dead_rail_and_a_killed_host_are_dropped_and_come_back[1h]` failed in a run of CI at 6bac46fc: the cut host's log never said that a lane was down, though it named the NIC.
By reading, the protocol's stall timeout had hung the lanes up just before the queue pairs' own, and the agent logged no lane that it hung up itself. It now does (1ebe40f2).
With two cores for the four guests, 6 of 27 cut lanes in nine runs ended that way, and the rest by TCP's timeout. With ample cores none did. No run had all three end so, as the failure needs.

# A `save_checkpoint` that not all ranks called stopped the job

Status: fixed

**How it showed.** These were left of [a save on one rank](a-save-on-one-rank-stops-the-job.md). The job stood for `timeout` and failed if a replica other than the first called and some replica didn't, as under `if local_rank == 0`.
So it did if the first called alone in a body, or for a folder that holds a later iteration, or if only part of a replica called. The documents ask for the call on every rank.

**Cause.** A replica that doesn't write must wait for a late writer, to take over if that is lost, and couldn't tell it from one that never calls. In a body no call can be left unanswered, since the vote waits for it.
And a writer may replace a later checkpoint only once the others have shown that it is still in the job.

**Fix.** The agent can tell, since it knows who has called each slow step. If a rank has waited 2 s in a roll call, and one of the absent ranks has waited as long for it in another collective, the wait ends (`stragglers/roll_calls.rs`).
A rank that is only late waits for nobody, so a save by all has no new time limit. Then:

| who has called | what happens |
|---|---|
| a replica, and no earlier one | it writes by itself |
| a replica, and an earlier one too | it leaves the writing to that one, and warns, naming the absent ranks |
| the first alone, for a folder with a later iteration | it writes nothing, and warns |
| some ranks in a body, or part of a replica | after half of `timeout` they raise `ConfigError`, keep their state, and can go on |

**Test.** In `tests/checkpoint/test_lone_saves.py`: `test_a_replica_may_call_the_save_without_the_first`, `test_some_replicas_may_save_while_others_wait_in_a_barrier`, `test_a_sharded_replica_writes_what_the_first_does_not_call_for`,
`test_a_lone_save_gives_up_on_a_folder_that_holds_a_later_iteration`, `test_a_lone_save_in_a_body_is_refused_and_the_state_stays` and `test_a_save_by_part_of_a_replica_is_refused_and_the_state_stays`.

**Cost.** A new fault on the wire, and one more small call for a save in a body or by a job's only replica. Such a save takes 2 to 3 s longer than one by all. Two replicas may write the same checkpoint at once, which the folder allows.
A script whose ranks start an asynchronous collective on different sides of the save looks like this mistake, if the earlier rank is 2 s late for the save.
Ranks that wait where the agent can't see it, in another library or in a `recv`, give no sign. Then the mistake [still ends in a timeout](../fixed/a-partial-save-beside-an-unseen-wait.md).

**Attempts to break it.** An independent check found three new bugs, which are fixed: [a right script was refused](a-late-rank-is-taken-for-a-deserter.md), [a save hung after one that was given up](a-save-that-was-given-up-stops-the-next.md),
and [a loss parted a replica's ranks](a-loss-parts-the-ranks-of-a-saving-replica.md). It then ran four jobs of three replicas (plain, under FSDP2, and with Gloo inside) that made up to three saves between iterations: by random replicas, to common or own folders, with late ranks and one kill.
None hung, and whenever a rank had written a save or raised no doubt about it, the folder held that iteration's weights. Pipelines and DDP's buckets were not tried. The agent's rules now have tests in `crates/protocol/src/node/tests/roll_calls.rs`.

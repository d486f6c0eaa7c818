# With Gloo inside, a kill in `on_commit`, or one in each replica, lost the state

**Found by** an independent check of the operator's tools. 0.1.0 has it too.

**How it showed.** A gather in `on_commit` raised on one rank, which hung up to hand the state on. Its mate's error from Gloo ended the process, with the last copy of its shard. P8, P60.

**Cause.** Only a body's error led to [the hand-over](../../design/tied-replicas.md).

**Fix.** If `on_commit` or a recorded function raises a `RuntimeError`, and the job has just lost a rank, it counts as cut short. The weights are put back, the state is handed on, and the error is then raised. With no such loss it may be a guard's, and nothing is kept.

**Cost.** With another library inside, such an error with no fault is raised 3 s later. We first asked the agent only once, but Gloo tells of a death sooner.

**Test.** In `tests/reproducers/known/`: `kill_in_on_commit_with_gloo_inside_loses_the_state.py` and `kills_in_record_with_gloo_inside_save_nothing.py`.

**Second fix.** The test for `record` showed a race, in a body too. A launcher killed its dead rank's mates at once if the view had another whole replica. If that had lost a rank in the same 100 ms, both launchers did so. They now wait half a second, which such a restart also costs. The test is `kills_in_two_tied_replicas_on_two_hosts_save_nothing.py`.

**Not covered.** By reading, an adapter's hooks lack the first fix. So does a loop's last `on_commit` with `max_missing`. Neither has been run.

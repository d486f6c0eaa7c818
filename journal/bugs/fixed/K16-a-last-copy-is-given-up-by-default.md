# A silent last copy was given up by default, with no checkpoint to go back to

Found by an independent reading of the known issues.

**How it showed.** Under `--restart-job`, five minutes of one host's silence sent the job back to iteration 0.

**Cause.** `--give-up-after` had a default, whatever there was to lose.

**Fix.** The default holds only if the folder has a whole checkpoint. The log names the hosts that are given up.

**A false `evict`.** A listing names the ranks whose leases in the folder are live. A run that could form only by the operator's word waits while every listing has one that is on no host that has come. That delays a true `evict` by 5 s at most. `tests/reproducers/histories/false_evict_is_believed_beside_a_live_lease.py` shows it.

**What is left.** The word is believed if the job has no folder, if the evicted hosts are paused or cut off from it too, or if spares have taken all their places first. With no folder no fix is possible, since a cut and a death then give the same messages. `false_evict_runs_the_job_twice.py` shows that, and is expected to fail. A false `--new` can still pass a holder over. A refuted word [is believed once the other side has finished](../open/LA4-a-refuted-evict-trains-a-finished-job.md).

**Test.** `test_with_no_checkpoint_a_silent_last_copy_is_not_given_up_by_default` in tests/launcher/test_one_history.py.

**Cost.** A job that keeps only checkpoints of its own waits for a dead last holder, unless its command gives the option.

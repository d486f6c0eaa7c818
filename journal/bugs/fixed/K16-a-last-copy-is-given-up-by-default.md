# A silent last copy was given up by default, with no checkpoint to go back to

Found by an independent reading of the known issues.

**How it showed.** Under `--restart-job`, five minutes of one host's silence sent the job back to iteration 0.

**Cause.** `--give-up-after` had a default, whatever there was to lose.

**Fix.** The default holds only if the folder has a whole checkpoint. The log names the hosts that are given up.

**A false `evict`.** A listing names the ranks whose leases in the folder are live. A run that could form only by the operator's word waits while every listing has one that is on no host that has come. That delays a true `evict` by 5 s at most. `tests/reproducers/histories/false_evict_is_believed_beside_a_live_lease.py` shows it.

**Evicted hosts that were only paused, and a false `--new`.** A run now stops when the folder shows a later one, and a launch is not taken for new beside a live rank of an earlier run: `evicted_hosts_wake_and_train_on.py` and `false_new_passes_a_live_holder_over.py`. [The design](../../design/the-folder-as-a-fence.md) has the rule.

**What is left, and why no fix is possible.** Take two executions. In one the absent hosts are dead, and the word is true. In the other they live, but reach neither the operator's side nor a folder that it reads. The operator's side gets the same messages and files in both, and must go on in the first, or `evict` would be of no use. The other side gets the same as if the operator's side had died and its folder had failed, and must go on too, as `max_missing` promises. So both commit. `false_evict_runs_the_job_twice.py` shows that, and is expected to fail.

The same holds for a holder that is paused while a false `--new` starts without it. Two smaller gaps are a matter of cost. From 16 ranks on, only some ranks keep a lease, so a few absent hosts may show none. And a run stops within seconds of seeing the folder, not before its next commit.

**Test.** `test_with_no_checkpoint_a_silent_last_copy_is_not_given_up_by_default` in tests/launcher/test_one_history.py.

**Cost.** A job that keeps only checkpoints of its own waits for a dead last holder, unless its command gives the option.

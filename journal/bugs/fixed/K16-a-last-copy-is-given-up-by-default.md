# A silent last copy was given up by default, with no checkpoint to go back to

Found by an independent reading of the known issues.

**How it showed.** Under `--restart-job`, five minutes of one host's silence sent the job back to iteration 0.

**Cause.** `--give-up-after` had a default, whatever there was to lose.

**Fix.** The default holds only if the folder has a whole checkpoint. The log names the hosts that are given up. A false `driftsum evict` or `--new` is still believed: nothing but a shared folder can contradict it.

**Test.** `test_with_no_checkpoint_a_silent_last_copy_is_not_given_up_by_default` in tests/launcher/test_one_history.py.

**Cost.** A job that keeps only checkpoints of its own waits for a dead last holder, unless its command gives the option.

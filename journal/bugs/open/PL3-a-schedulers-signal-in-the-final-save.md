# Under an adapter, or after a `break`, a `stop()` or a second `Replica`, a scheduler's SIGTERM in the final save has the last commits made again

Partly fixed. At first: so it was for every `Replica`.

**Found by** an independent check of the promises.

**How it showed.** All processes get the signal after the last commit. The ranks write their model, the launchers exit with 143, and the next launch goes on from the last periodic checkpoint.

**Cause.** A rank that has put the signal off counts as signalled, and `Replica` saves only as it enters an iteration.

**Tried, and undone.** A rank counted as finished if its loop had ended before the signal. But that loop need not be the last, so [an unfinished job exited with 0](../fixed/SG1-an-unfinished-job-exits-with-0.md).

**Fix.** The exit code stays 143. As the rank closes, or exits with 0 or 143, it saves the state in which its last loop ended, which [it keeps anyway](../fixed/N4-a-pre-empted-process-saves-one-of-two-jobs.md). The next launch runs only the lines after that loop.
The replicas' votes for that file are taken at the loop's end. Those of the live weights would have disputed it, after an export that only one rank makes.

**Cost.** A digest of the state at each loop's end, and one more save in such a pre-emption.

**Test.** `tests/reproducers/core/schedulers_notice_in_the_final_save_trains_again.py`, and `tests/launcher/test_notice_after_a_loop.py`.

**What is left.** An adapter's place and the models of earlier `Replica`s are not kept at a loop's end, and the script may have changed them since. So those jobs go on from the last periodic checkpoint, with right results: `core/schedulers_notice_after_a_second_replica_trains_again.py`, expected to fail.
So does a job whose last training loop a `break` ended, since the next launch would [lack the flags that it set](../fixed/RL1-a-breaks-flag-is-forgotten.md).

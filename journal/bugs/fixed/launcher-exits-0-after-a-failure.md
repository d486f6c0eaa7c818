# `driftsum run --restart` exited with 0 after a failure

Status: fixed

**How it showed.** Rank 0 was killed while it wrote the final model. Or one rank left cleanly at iteration 3, and all others died at 50. Both were
reported as "was out when the job finished". We then found the same exit code when a replacement caught `Closed`, when a rank caught `StateLost`, and
when the launcher was stopped before it had started its ranks.

**Cause.** "Out" meant that the rank's last count of commits differed from the job's. A killed rank had written no count, and any clean exit set the
job's. Other hosts heard only that the job had finished, and not where.

**Fix.** A rank notes each commit as it happens, and launchers gossip the furthest count at which a rank has finished. A rank is out only if that
count is higher than its own, in the same run. A replacement that never got the state doesn't clear its predecessor's failure. A rank that was never
started has not succeeded, nor has a job whose state is lost.

**Test.** `tests/test_launcher_verdicts.py`: `test_a_rank_that_is_killed_in_the_final_save_fails_the_job`, and the four tests that follow it.

**Cost.** Three small reads or writes of an open file for each commit, with no sync; not measured. If a rank dies and the others stop without another
commit, that now counts as a failure: nothing tells it from a death in the final save.

**Attempts to break it.** An independent check ran ranks that close after an error, and programs of two jobs. Every failure gave a code other than 0.
It found that a clean early exit [sends the spares away](early-finish-sends-the-spares-away.md).

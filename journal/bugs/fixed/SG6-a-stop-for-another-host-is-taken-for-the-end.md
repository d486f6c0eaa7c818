# A plain program that stops for another host's SIGTERM was taken to have finished

**Found by** the fix of [SG4](SG4-a-paused-host-takes-a-pre-emption-for-the-end.md), of which it is the rest. It came with the fix of K23.

**How it showed.** One host gets SIGTERM, and its program tells all ranks to stop. A host that had no signal closes and exits with 0. A third, which was paused, then gets `Closed` and exits with 0 too. The pre-empted host saves, and exits with 143.

**Cause.** Without `Replica`, a rank knows only of its own host's notice, so it leaves the note of a finished job.

**Fix.** A rank that commits after its own host's notice leaves a note of that commit in the folder, and no closing up to there counts as the job's end. It writes that at the commit and not as it closes, since it may be killed first, or close long after the others.
Such a rank's launcher exits with 143 by the same test. To tell all hosts of the notice would have changed their exit codes too.

**Cost.** One empty file for each such commit, written in the background. If that commit was in fact the job's last, a paused host waits for the next launch, as in d2df974d.

**Test.** `tests/reproducers/core/sleeper_takes_a_stop_for_another_host_for_the_end.py`.

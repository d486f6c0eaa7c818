# A plain program that stops for another host's SIGTERM is taken to have finished

**Found by** the fix of [SG4](../fixed/SG4-a-paused-host-takes-a-pre-emption-for-the-end.md), of which it is the rest. It came with the fix of K23.

**How it shows.** One host gets SIGTERM, and its program tells all ranks to stop. A host that had no signal closes and exits with 0. A third, which was paused, then gets `Closed` and exits with 0 too. The pre-empted host saves, and exits with 143.

**Cause.** Without `Replica`, a rank knows only of its own host's notice, so it leaves the note of a finished job.

**Attempts.** None has been built, for lack of time. The pre-empted rank could leave a note that outranks the others, or all hosts could be told of the notice. To undo K23's fix would have a paused host wait for ever after any job that has finished.

**Test.** `tests/reproducers/core/sleeper_takes_a_stop_for_another_host_for_the_end.py`, an expected failure.

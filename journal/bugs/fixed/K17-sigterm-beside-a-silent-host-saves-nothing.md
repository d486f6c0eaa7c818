# SIGTERM beside a silent host saved nothing

**Found by** an independent check of the known bugs (K17), and an independent check of the promises under faults (A3).

**How it showed.** Ranks that waited for a vote's outcome, or in a call between iterations, still ran when the scheduler killed them.

**Cause.** A rank answered a request to save only as it entered an iteration.

**Fix.** The agent tells such a rank to hurry, and it saves in that wait, on the program's own thread. Under `Replica`, whose state is not whole between iterations, the call raises `Incomplete`, so that the rank comes to an entry. In a vote it saves the state from before the body. Under Lightning, Accelerate or the Trainer it can't, so that case is open.

**Test.** Its reproducer, and the test of SIGTERM in a wait in `tests/launcher/test_last_copy.py`.

**Cost.** None in a healthy job.

**Second fix.** In a training step's vote, an adapter undoes its framework's progress as for an abort, saves, and puts it back. `tests/frameworks/test_pre_emption.py` shows that all three resume to an undisturbed run's weights.

**Third fix.** A host that has yet to acknowledge the commit [refuses it](../../design/saving-in-a-vote.md), so any rank goes on to an entry. If it has, a `stop()` now takes effect only with the commit, and TorchTitan's step is hidden like any other.
A validation, a `record` or a body that has left its loop is undone for good, saved, and never applied, as with the plain API.

**Test.** `tests/launcher/test_notice_votes.py`, and the tests of a vote in `tests/frameworks/test_pre_emption.py` and `titan_replicas.py`.

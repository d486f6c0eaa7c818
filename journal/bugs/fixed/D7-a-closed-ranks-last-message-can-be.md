# A closed rank's last message could be lost

Status: fixed

**Found by** an independent check of the data path.

**How it showed.** Rank 0 ran out of work, posted a last message for rank 1 and closed, with no error. The others went on without it, as `max_missing` allows, and rank 1 then received. It got an error, though rank 0 had called that step (P49).

**Cause.** Any group's step that needed a closed rank had it dropped, and the new view discarded its calls in *all* groups. `close()` also hid that it had run out of time.

**Fix.** A closed rank that is needed while it has calls in other groups stays a member, but only of those groups (`View::parting`). It counts as missing and as closed everywhere else. It leaves each such group as a step there needs it, and the job once its last call has ended. `close()` logs how many calls it leaves unfinished.

**What lost.** To let `close()` wait for `timeout` instead of `patience`. A rank that waits is excused, so the others' sum would wait for it, and it for the receive that follows that sum.

**Cost.** A field in views and view changes, so a new wire version. One more view change for such a rank.

**Limits.** The message lies with the closed rank's agent, so it goes with that host, as any unfinished call does. In a transactional job a call between iterations needs its whole group, and so raises `Incomplete` once an iteration has left the closed rank out (P62).

**Test.** `tests/reproducers/datapath/closed_ranks_last_message_is_lost.py`, and three in `tests/api/test_leaving.py`, for messages, a sum of the world, and a new process.

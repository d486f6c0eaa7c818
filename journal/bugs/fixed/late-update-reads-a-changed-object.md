# A late `update` read a cleared tensor or another changed object, and was wrong with no error

Status: fixed

**How it showed.** It took a loop that catches a `Timeout` from leaving a block, and changes something that [the
snapshot](late-update-reads-a-cleared-gradient.md) lacked before the vote is settled: a `deque`, a set, or a tensor. Under `Replica`,
`zero_grad()` in the handler was enough to lose an update.

**Cause.** The snapshot put back what it knew, and took all else to be unchanged.

**Fix.** A check now stands behind it (`python/driftsum/_inputs.py`). At the timeout it notes every object that `update` can reach, also
inside libraries' objects, with a hash of each array, CPU tensor and buffer. If one still differs once the snapshot is back, `update` doesn't
run. The rank logs why, and loads another's state. So that this is rare, the snapshot also puts back deques, lists and dicts that have grown,
and each tensor's `grad`. [Some cases remain](late-update-reads-what-no-snapshot-covers.md).

**Test.** `tests/test_replica_late_updates.py`, and in `tests/test_late_updates.py` `test_no_update_runs_late_on_what_cannot_be_put_back`
and `test_a_changed_input_is_put_back_or_noticed`. Nothing was run on a GPU.

**Cost.** Availability: the check can't tell whether `update` would really read the change. So a loop that also uses a library's object which
`update` names, such as a `queue.Queue`, now needs a peer's state too, and gets `StateLost` if all replicas do. Files, loggers and progress
bars are left out. Speed: a `Timeout` or Ctrl-C in the wait for a vote comes later by the time for the snapshot and the hashes. That was 8 s
for a log of 200,000 dicts on a busy machine.

**Attempts to break it.** A second check changed 14 kinds of object behind a snapshot. Changes in a `threading.local` and a `BytesIO` went
unseen, and are now noticed. Those of a random generator's state [were fixed later](late-update-draws-other-numbers.md).
Its author found that a dataclass's generated methods made every field an input, which cost states for nothing. They are now left out.

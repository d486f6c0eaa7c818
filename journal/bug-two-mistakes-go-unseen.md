# `Replica` accepts data that is zipped with its loop, and a second optimizer outside `state`

Status: open

**How it showed.** An independent check ran `for i, batch in zip(replica.iterations(n), data)` with a list and with a generator, and a body that got its iterator through
`functools.partial`. None was refused, though an abort skips a batch there, and a replacement starts again. And an `update` that stepped a second optimizer, of a parameter
outside the model, left the replicas with different values of it and no error.

**Cause.** The watch for iterators sees only those of a `DataLoader`, and those that the body names. Only the first optimizer's parameters are checked.

**Fix.** None has been tried, for lack of time. `gc.get_referrers` could find the `zip` that holds the loop, and a global hook could see every optimizer's step.

**Test.** `test_a_mistake_that_no_check_sees_is_refused` in `tests/test_replica_unseen.py`, which is expected to fail.

**Cost.** None known.

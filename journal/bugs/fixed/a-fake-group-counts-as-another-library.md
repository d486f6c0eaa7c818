# A group of PyTorch's `fake` backend counted as another library

Status: fixed

**How it showed.** TorchTitan makes such groups for a mesh's unused dimensions. `Replica` then started Gloo unasked, and one rank's crash restarted its whole replica.

**Cause.** Any group that wasn't Driftsum's counted.

**Fix.** Those of `fake` don't, since they never communicate.

**Test.** `test_a_fake_group_is_not_taken_for_another_library` in `tests/test_replica_places.py`.

**Cost.** None known.

**Attempts to break it.** An independent check only ran its test again.

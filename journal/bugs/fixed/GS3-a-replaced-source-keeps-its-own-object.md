# A replaced source of `broadcast_object_list` kept its own value

Status: fixed

**Found by** an independent check of replays and repeated steps.

**How it showed.** Between loops rank 0 drew a seed and shared it. Its replacement drew another and kept that, so the ranks shuffled differently, with exit 0.

**Cause.** The replay wrote the recorded bytes to the tensor, but PyTorch never unpickles on the source. A pickle of another length also missed the record.

**Fix.** The source takes the record by the recorded sizes, and gets the job's objects in its list, as a receiver does (`_backend/replayed.py`). A script that reads its own variable, and not the list, still has its own value.

**Test.** Its reproducer, and `test_a_replaced_source_gets_the_objects_that_it_first_sent`.

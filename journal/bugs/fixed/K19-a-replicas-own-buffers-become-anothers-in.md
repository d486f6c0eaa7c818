# A replica's own buffers became another's in a heal

**Found by** an independent check of what the project admitted.

**How it showed.** A buffer that a body changes, such as a queue of samples, was the donor's after a heal, and the writer's after a resume.

**Cause.** No other process had it.

**Fix.** After a body the replicas compare the buffers that any has changed. If those differ they exchange them, and the table of all is a part of the shared state. So a heal and both kinds of checkpoint give each replica its own row. What a hook has changed since the body is still the donor's, as are the buffers of a replica that has missed such an exchange.

A copy at one neighbour would scale better, but would need a protocol of its own in heals and in both checkpoints. To refuse all such buffers would end runs that are right without a fault.

Every rank holds the table, so past 1 GB for all replicas together the first body that makes them differ raises `ConfigError`.

Our first version had three faults. Past 16 MB it only warned. It learnt from the census of gradients whether any replica has buffers, and HSDP has no census: that is now a vote of the attempt's first call. And a rank that was slow after `backward()` ended the job with the exchange's `Timeout`, where a vote would only have aborted the attempt (`tests/replica/test_aborted_votes.py`).

**Test.** `tests/replica/test_own_buffers.py`, and the reproducers.

**Cost.** A model with any buffer outside its norms pays a comparison of those and one small step in each iteration. A body that changes one pays a digest and another step, and two more if the replicas differ. Each then receives the changed modules' buffers of all, in every iteration.

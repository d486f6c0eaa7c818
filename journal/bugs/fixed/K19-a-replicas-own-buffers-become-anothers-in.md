# A replica's own buffers became another's in a heal

**Found by** an independent check of what the project admitted.

**How it showed.** A buffer that a body changes, such as a queue of samples, was the donor's after a heal, and the writer's after a resume.

**Cause.** No other process had it.

**Fix.** After a body the replicas compare the buffers that any has changed. If those differ they exchange them, and the table of all is a part of the shared state. So a heal and both kinds of checkpoint give each replica its own row. What a hook has changed since the body is still the donor's, as are the buffers of a replica that has missed such an exchange.

A copy at one neighbour would scale better, but would need a protocol of its own in heals and in both checkpoints. To refuse such buffers would end runs that are right without a fault.

**What is left.** Past 16 MB for all replicas together there is no exchange, but a warning: `replicas/heal_gives_a_replica_anothers_large_queue.py` is expected to fail.

**Test.** `tests/replica/test_own_buffers.py`, and the reproducer `replicas/load_gives_all_replicas_the_writers_buffers.py`.

**Cost.** A model with any buffer outside its norms pays a comparison of those and one small step in each iteration. A body that changes one pays a digest and another step, and two more if the replicas differ.

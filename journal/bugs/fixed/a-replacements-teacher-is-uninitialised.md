# A replacement's teacher or reference model was uninitialised memory

Status: fixed

**How it showed.** With a frozen teacher under tensor parallelism, one kill made the student NaN on all replicas alike, and the job exited 0.

**Cause.** A replacement leaves out the scatter of `distribute_tensor`, since a heal brings the model. No heal brings the teacher.

**Fix.** It takes its own part of its own tensor. That is right if every process builds the same teacher. Otherwise the teacher must be in `state`, as docs/pytorch.md now says. If only one rank read its weights, the replacement can't have them.
So a heal carries digests of the donor's sharded parameters outside the model, and a replacement with others raises `ConfigError` when a body first calls their module, unless it has loaded them by then.
Plain tensors aren't compared, since no collective that was left out made them. Nor is a parameter that is used without a call of its module, or only in `on_commit`.

**Test.** `test_a_replacement_has_its_part_of_a_teacher_that_no_heal_brings` and `test_a_replacement_never_trains_with_another_teacher_than_the_jobs` in `tests/test_replica_places.py`.

**Cost.** It reads a local variable of PyTorch's `mesh_scatter`, since only the source passes its parts to the backend. Each heal searches Python's objects for modules, and reads such a teacher once.

**Attempts to break it.** An independent check had only the first shard read the teacher's weights. The replacement trained with its own in silence, which is why the digests were added.

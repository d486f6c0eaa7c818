# A replacement's teacher or reference model was uninitialised memory

Status: fixed

**How it showed.** With a frozen teacher under tensor parallelism, one kill made the student NaN on all replicas alike, and the job exited 0.

**Cause.** A replacement leaves out the scatter of `distribute_tensor`, since a heal brings the model. No heal brings the teacher.

**Fix.** It takes its own part of its own tensor. That is right if every process builds the same teacher. Otherwise the teacher must be in `state`, as docs/pytorch.md now says. Nothing checks that.

**Test.** `test_a_replacement_has_its_part_of_a_teacher_that_no_heal_brings` in `tests/test_replica_places.py`.

**Cost.** It reads a local variable of PyTorch's `mesh_scatter`, since only the source passes its parts to the backend.

# An abort averages a teacher twice

Status: open

**Found by** an independent check of the frameworks' adapters.

**How it shows.** A kill in a training step changes the weights, though max_missing is 0. The script is a mean teacher. Both models are prepared, so Accelerate's checkpoint holds both. The survivors run the line after the aborted optimizer.step(), and nothing undoes it.

**Test.** `tests/reproducers/frameworks/accelerate_teacher_is_updated_twice.py`, expected to fail.

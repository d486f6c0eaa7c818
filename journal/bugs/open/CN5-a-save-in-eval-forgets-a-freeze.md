# A checkpoint forgets a lasting freeze if the model is in `eval()`

Status: open

**Found by** an independent check of `Replica` and its checkpoints.

**How it shows.** A script calls `eval()`, freezes a layer for good, and saves. The resumed run trains that layer.

**Cause,** from reading: Y2's fix guesses that a freeze beside `eval()` is a passing one.

**Test.** `tests/reproducers/replicas/save_beside_an_evaluation_forgets_a_freeze.py`, expected to fail.

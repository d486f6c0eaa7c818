# `wait()` succeeded with no sum in the array, after a late callback

**Found by** a stress test: an independent checker met it in 5 of 32 runs, with two wrong results. A direct script showed it in 99 of 100 calls.

**How it showed.** A wait timed out, so the array was the program's again. A callback ran late and called `done()`, which wrote the result. The program overwrote that, and its next `wait()` succeeded with nothing left to write.

**Cause.** Any wait or poll counted as the program's word that it had finished with the array. But the library chooses when a callback runs, so the program can't order one against its own use of the array. Only a callback's `wait()` on its own handle was guarded.

**The same mistake elsewhere.** Guarding that `done()` too is one line, and leaves five of the six cases that we then found:

| in a callback | before |
|---|---|
| its own handle's `done()` | wrote the array |
| another handle's `done()` or `wait()`, as in `all(it.done() for it in handles)` | wrote the array, in Rust too |
| under PyTorch, `work.wait()`, `work.result()` or `error.handle.done()` in a future's callback | wrote the tensor |

C has no callbacks.

**Fix.** One rule: on a thread of the library's, a wait or a poll only looks at a call whose timeout the program knows of (`only_looks_at` in `session/background.rs`, and `Task.wait`). A call that a callback has made itself is exempt, since nobody else would wait for it again.

**Test.** `test_a_late_callback_leaves_the_array_to_a_program_that_has_it_back`, and its twin for tensors.

**Cost.** A callback that wants to wait again must add another callback. That used to run at once with the old error, and now starts a new wait.

# With Gloo inside each replica, a rank that exits just after a call in Gloo had failed could die of SIGABRT

Status: fixed

**How it showed.** An independent check attacked [the fix for calls that succeed](exit-just-after-gloo-aborts.md). One of two ranks died, and the other caught the error of `Replica`'s small call in Gloo, and exited with 0.
With Gloo's threads at the lowest priority, it died of SIGABRT instead in 6 runs of 10. No sum is wrong, and a script that doesn't catch the error has failed anyway.

**Cause.** The same: Gloo's thread frees the tensor as the interpreter ends. The exit didn't wait for the tensor of a failed call, since the error's traceback could hold it for good.

**Fix.** The exit waits for every tensor that was lent to Gloo. When a call fails, the variables of its frames are cleared, so only Gloo can still hold the tensor.
With real Gloo, its threads starved, and the error dropped or kept, 7 processes of 40 died of SIGABRT before the fix, and none of 60 after it.

**Test.** `test_the_exit_waits_until_gloo_has_let_go_after_a_call_that_failed` in `tests/test_exit_after_gloo.py`.

**Cost.** Those exits waited 0.18 s at most. A debugger finds no variables in PyTorch's frames of such an error. Its text and its lines are as before.

**Attempts to break it.** The check that found this ran its case 15 more times, and 18 with the error kept, uncaught, or raised from `check_in_step`. No process died of SIGABRT, and no exit waited over 2 s.

Another check failed calls in real Gloo, by a peer's death and by a timeout, with Gloo's threads at the lowest priority. It did so in `minimum` and `check_in_step`, with the error kept or uncaught,
and under the profiler, logging, `TORCH_DISTRIBUTED_DEBUG=DETAIL` and trace functions. None of the 11 processes aborted, and ten exits waited under 0.1 s. The other waited the full 5 s: its trace function
had read each frame's `f_locals`, as a debugger does, and Python 3.11 doesn't clear that copy.

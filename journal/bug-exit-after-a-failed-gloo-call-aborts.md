# With Gloo inside each replica, a rank that exits just after a call in Gloo has failed may die of SIGABRT

Status: open

**How it showed.** An independent check attacked [the fix for calls that succeed](bug-exit-just-after-gloo-aborts.md). One of two ranks died, and the other caught the error of `Replica`'s small call in Gloo, and exited with 0.
With Gloo's threads at the lowest priority, it died of SIGABRT instead in 6 runs of 10. No sum is wrong, and a script that doesn't catch the error has failed anyway.

**Cause.** The same: Gloo's thread frees the tensor as the interpreter ends. The exit doesn't wait for the tensor of a failed call, since the error's traceback may hold it for good.

**Fix.** None tried. It must tell Gloo's reference from the traceback's.

**Test.** `test_the_exit_waits_until_gloo_has_let_go_after_a_call_that_failed` in `tests/test_exit_after_gloo.py` is expected to fail.

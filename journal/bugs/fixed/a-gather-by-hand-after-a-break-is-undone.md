# After a `break`, gathering an inner FSDP2 module reshards the root

Status: fixed

**Fixed** by [deciding at the `break`](../../design/a-kill-at-a-break.md). No collective reshards anything. The test is in `tests/replica/test_after_a_break.py`.

**How it showed.** In an independent check with no fault, all ranks left a loop by `break` after a forward pass, and called `unshard` on the root and then on the inner module. Rank 0 then ran the model alone, and the job got `Timeout`.
At 64d2354 the script failed too, with `Aborted`.

**Cause.** The root was still gathered, so its `unshard` did nothing. The inner module's was the first collective, before which [all modules are resharded](a-heal-after-a-break-reshards-in-a-pass.md), a teacher too.

**Fix.** None tried. Without that resharding, a donor gathers another layer than the rest of its replica, with no error, which is worse. Call `replica.wait_for_all` after the `break`.

**Test.** `test_a_model_that_is_gathered_by_hand_after_a_break_is_whole` in `tests/test_replica_gathered_after_a_break.py` is expected to fail.

**Cost.** None, since nothing has changed.

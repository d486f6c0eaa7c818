# With Gloo inside, a pass after a `break` took away what one rank was about to use

Status: fixed

**How it showed.** In an independent check with no fault, all ranks left a loop by `break` after an FSDP2 forward pass, and gathered each module with `unshard`. Rank 0 then ran the model alone, and Gloo timed out.
So it did if all ranks evaluated the model, and rank 0 then ran a teacher that had stayed gathered. Both scripts were right at 64d2354. No release had this bug.

**Cause.** [The fix for a heal in a pass](a-heal-after-a-break-reshards-in-a-pass.md) reshards every module before the model's next pass, so that rank 0 had to gather again.

**Fix.** It does so only for a model whose gathers go through Driftsum. Another library's gather begins no empty iteration, so no heal comes with it.

**Test.** `test_with_gloo_inside_one_rank_may_run_what_is_gathered_after_a_break` in `tests/test_replica_gathered_after_a_break.py`. Both cases failed without the fix.

**Cost.** None known. With Driftsum inside, such scripts [still fail](a-gather-by-hand-after-a-break-is-undone.md), as they did at 64d2354.

**Attempts to break it.** After the `break`, an independent check killed one of two replicas with Gloo inside, or one rank under HSDP. The other replica evaluated its model, with and without a collective of its own in the pass.
All four jobs healed, and their ranks gave the same values. On PyTorch 2.11 so did the two without that collective, and the test above passed. NCCL was not tried.

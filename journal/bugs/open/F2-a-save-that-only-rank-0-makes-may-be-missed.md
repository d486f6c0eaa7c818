# Under Accelerate, with `max_missing` or after `break`, a save that only rank 0 makes may be missed

- **Found by** an independent check of the frameworks' adapters.
- **Seen.** Rank 0 is killed in an epoch's last lines, and that epoch's best model is never written. The job exits with 0. It concerns a save under `if is_main_process`, and an `accelerator.save` if no call has shown rank 0's loss before it.
- **Cause.** Elsewhere the step is made again with rank 0's replacement. With `max_missing` the others have trained on. After a `break` the step can't be made again, since the `break` may depend on a count of the pass's batches, and would come at another batch.
- **Why it is open.** No other rank runs the lines under `is_main_process`. Having all ranks meet in `accelerator.save` would close the second case, but deadlock a script in which each host's first rank calls it before `dist.barrier()`.
- **What to do.** Use `save_model` or `save_state` on all ranks, which another rank always takes over.
- **Test.** `tests/reproducers/frameworks/accelerate_save_of_rank_0_alone_is_missed.py`.

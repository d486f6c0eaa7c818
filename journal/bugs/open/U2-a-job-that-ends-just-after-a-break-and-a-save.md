# Under Accelerate, a job that ends just after a save that follows `break` resumes inside the finished epoch

- **Found by** an independent check of generated scripts. It is what [U2's fix](../fixed/U2-a-save-after-break-resumes-inside-the.md) leaves.
- **Seen.** A script ends its epochs by `break`, and saves. The job ends before the script asks for another epoch. The resume trains on in that epoch, and runs its last lines again. A save at the batch at which the same call's last epoch ended is right.
- **Why no fix is possible.** A script that pauses, at a signal or a limit of steps, makes the very same calls, and must go on inside its epoch. `test_a_save_between_two_breaks_resumes_inside_its_epoch` is that script. These were considered:
  - An error at the resume, as [for phases](../../design/phases-under-accelerate.md), would refuse every job that has paused for a pre-emption.
  - A scheduler's step between the `break` and the save looks like an epoch's end. But a script may read an epoch in several passes, and step and save after each.
  - Making the last step again would let the script decide, but the checkpoint has the weights from after it.
- **What to do.** Give the loader only the epoch's batches, as by a sampler's `num_samples`.
- **Test.** `tests/reproducers/scripts/accelerate_ends_between_a_save_and_the_next_epoch.py`.

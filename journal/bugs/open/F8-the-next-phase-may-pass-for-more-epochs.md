# Under Accelerate, a resumed script's next phase may pass for more epochs of the last

- **Found by** going through the readings of a resumed script, for [the design](../../design/phases-under-accelerate.md).
- **Seen.** The checkpoint is of a phase's end. The script leaves that call out too, and gives no `phase=`. If the next phase's data has the same length, it begins at the checkpoint's epoch: 9 steps for 15. The last release does the same.
- **Why no fix is possible.** A script with one call that asks for more epochs, or that is launched again after its end, makes the same call with the same checkpoint. An error would refuse those, which are the usual ways to resume. Pass `phase=`.
- **Test.** `tests/reproducers/adapters/accelerate_next_phase_passes_for_more_epochs.py`.

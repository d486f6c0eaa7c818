# Under Accelerate, a replacement that leaves out a phase is refused if a barrier follows that phase's last save

- **Found by** an independent check of GS8's fix. The last release fails too.
- **Seen.** The script gives `phase=`, and leaves out each phase whose last epoch has a checkpoint. Rank 0 is killed between that save and the end of the epoch's lines. Each replacement raises `ConfigError`, and the job waits.
- **Cause.** The job goes back to make that step again with rank 0's replacement, which has left the step's lines out.
- **What is fixed.** If the others have come to the phase's end, such a replacement votes that the step stands. The guess that this vote would come too late was wrong there: they go back only when rank 0 asks for that. Rank 0's lines after the save are then left out, as in any resume of that script.
- **What is left.** A barrier or a gather after the save takes the others back as soon as it misses rank 0, and ends their processes. No rank has the step's result then, and the new ones all leave its lines out. The script's own checkpoint has that result, so no saved work is lost.
- **What to do.** Make the checkpoint's own call even if it had ended, as the error says. It returns at once.
- **Test.** `tests/reproducers/scripts/accelerate_replacement_leaves_out_a_phase_that_ends_in_a_barrier.py`, expected to fail. `accelerate_replacement_leaves_out_a_phase_that_is_ending.py` passes, and so does `test_a_replacement_may_leave_out_a_phase_whose_last_epoch_is_saved`.

# Under Accelerate, a replacement that leaves out a phase whose last epoch is saved may be refused

- **Found by** an independent check of GS8's fix. The last release fails too.
- **Seen.** The script gives `phase=`, and leaves out each phase whose last epoch has a checkpoint. Rank 0 is killed between that save and the end of the epoch's lines. Each replacement raises `ConfigError`, and the job waits.
- **Cause.** The job goes back to make that step again with rank 0's replacement, which has left the step's lines out.
- **Why it is open.** There was no time to build and test a fix. A vote by the replacement that the step stands comes too late, since the others go back as soon as they miss rank 0. They would have to keep what the step had left, and return to that.
- **What to do.** Make the checkpoint's own call even if it had ended, as the error says. It returns at once.
- **Test.** `tests/reproducers/scripts/accelerate_replacement_leaves_out_a_phase_that_is_ending.py`.

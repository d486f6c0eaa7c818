# The Trainer may resume an older automatic checkpoint, and delete the one that it was given

Status: fixed

**Found by** an independent check of the launchers.

**How it shows.** A Trainer with DRIFTSUM_CHECKPOINTS is pre-empted near step 3, and later killed at step 42. It is then told to resume from its checkpoint-40. It takes the older automatic checkpoint instead, and deletes checkpoint-40 at its next save. With --control the automatic one is gone.

**Cause,** from reading: `torch/hf.py:63` skips the load for a rank that resumes, and line 182 rotates by mtime.

**Fix.** After an automatic checkpoint has been loaded, `Progress.resume_anew` lets the script overrule it. The Trainer then loads its own checkpoint if that is later, as `Replica.load` does. Lightning's `ckpt_path` and Accelerate's `load_state` had the same mistake, which `scripts/later_checkpoint_of_the_framework_is_ignored.py` shows.

**Cost, and what is left.** The hooks of the automatic checkpoint's epoch start once in vain.

**Test.** `tests/reproducers/launchers/trainer_deletes_the_checkpoint_it_was_to_resume.py`.

# A Trainer that had finished ignores a greater number of epochs

Status: fixed

**Found by** an independent check of other projects' bug reports.

**Fix.** The checkpoint of a finished training said that its loop had ended. Lightning and Accelerate had the same mistake. Now `Progress.resume_anew` opens that loop again, if it had run to its count and the script asks for more. An early stop still stands.

**Cost, and what is left.** None.

**Test.** `tests/reproducers/scripts/finished_training_ignores_more_epochs.py`.

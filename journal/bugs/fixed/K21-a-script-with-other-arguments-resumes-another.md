# A script with other arguments resumes another experiment's checkpoint

**Found by** an independent check of what the project admitted.

**When.** One `train.py` with other arguments resumes another experiment's checkpoint, whose settings override its own. It prints that it resumes.

**Cause.** A folder knew its program only by the file's name.

**Fix.** Each checkpoint keeps a digest of its writers' arguments (`checkpoints/arguments.rs`). A launch with others says so in `init`, before it joins the job, and says what follows.

**A fix that failed.** Such a launch was refused. But 0.1.0's manual offers it, as for a greater count. See [the decision](../../design/whose-checkpoint.md#may-a-launch-with-other-arguments-resume).

**Test.** `tests/checkpoint/test_experiments.py`.

**What is left, and why no fix is possible.** The second experiment still resumes. One user gives `train.py` another value and the same folder to go on, as the manual offers. Another does so to begin a new experiment. The two launches are the same in every byte, so whatever serves one fails the other. Only the folder's name can say which is meant. If the value is in a variable or a file, only the line that any resume prints shows it: `tests/reproducers/folders/second_experiment_resumes_the_first.py`, expected to fail.

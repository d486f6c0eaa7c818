# A script with other arguments resumes another experiment's checkpoint

**Found by** an independent check of what the project admitted.

**When.** One `train.py` with other arguments resumes another experiment's checkpoint, whose settings override its own. It prints that it resumes.

**Cause.** A folder knew its program only by the file's name.

**Fix.** It also keeps a digest of the arguments (`checkpoints/arguments.rs`), and a launch with others is refused. A replacement is not, since a wrapper may give it a new time stamp. Nor is a job whose ranks had different arguments.

**Test.** `tests/checkpoint/test_experiments.py`.

**Cost.** To resume with a greater count among the arguments, one deletes `.arguments-*` first. Five of our own tests needed that. Experiments that differ only in a variable or a file still look alike.

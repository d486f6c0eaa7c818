# A script with other arguments resumes another experiment's checkpoint

Status: open

**Found by** an independent check of what the project admitted.

**When.** One `train.py` with other arguments resumes another experiment's checkpoint, whose settings override its own. It prints that it resumes.

**Fix to try.** Record the arguments, and refuse a change unless allowed.

**Test.** None yet.

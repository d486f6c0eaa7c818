# With `SpikeDetection`, the first fault lost the job's state

**Found by** running each option of the two trainers beside the plain framework, and with kills.

**How it showed.** One rank was killed, and the others ended with `AttributeError`.

**Cause.** An abort loads each callback's state again, and Lightning 2.6 can't load this one's.

**Fix.** It is refused before training, in a job that heals or resumes. Its running mean is in no checkpoint, so a replacement could not decide as the others do.

**Test.** `tests/frameworks/test_options.py`.

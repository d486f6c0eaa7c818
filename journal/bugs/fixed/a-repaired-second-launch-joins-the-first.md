# A second launch that was started again joined the first, which it had stayed out of

Status: fixed

**How it showed.** An independent check ran a job on two hosts with three spares. It launched the same command with another variable on the spares, which rightly became a job of their own. It stopped those, and started them again in the same way.
They were then spares of the first job, and when one of that job's hosts was killed, the two launches were summed.

**Cause.** A launcher's note named only the last launch that had been in a job. The second had replaced the first there, though the first still ran.

**Fix.** The note also lists the earlier launchers whose jobs this one has stayed out of, and the next one stays out of those too.

**Test.** `test_a_second_launch_that_is_started_again_still_stays_out_of_the_first` in `tests/test_two_launches.py`.

**Cost.** The note has one more field, with up to 16 ids. Older notes are still read. To go back into the first job takes its `DRIFTSUM_JOB`, as the launcher says.

**Attempts to break it.** An independent check reran the test under load, and read the rest. A launch without `--restart` in between [forgot the list](a-launch-without-restarts-forgets-the-others.md). A host that was never in the first launch has no note, [as before](second-launch-looks-like-a-repair.md).

# A replaced machine's save outranked the next launch

**Found by** an independent check of the fixes to membership.

**How it showed.** A job started without its spare, and a host froze before the first save. The job was launched again with a new machine. The old host woke and saved, the job's saves failed, and commit 3 followed commit 77.

**Cause.** The first run had skipped to generation 10,000, and only a save would have told the folder. The next launch lacked nobody, and took generation 1.

**Fix.** Ranks note their run's generation in the folder: in `init`, and in the background when they enter a later run. A formation sees that as a checkpoint with no files, so the protocol is unchanged, and generations only grow. Not skipping under `--new` was turned down: it leaves Q8, and trusts a flag that may be mistaken. A note that the disk refuses, or that a freeze forestalls, leaves only the skip.

**Test.** The reproducer, and `test_a_launch_outranks_earlier_ones_that_never_saved`.

**Cost.** Two empty files in the folder, one more reading of it for each rank in each run and each listing, and one more lock of the session in each iteration.

# A corrupt rank that raised wrote the job's checkpoint

**Found by** an independent check of the fixes that keep the last copy. It was a regression.

**How it showed.** One of three replicas had corrupt weights, and its guard raised. The resumed job ended with 1044 for 20, and exit code 0.

**Cause.** A rank saved after any exception, with no vote, and the first file stands.

**Fix.** That save is undone, in the plain API and in `Replica`. Only a timeout of Driftsum's that cuts an attempt short still saves. See [the design](../../design/keeping-the-last-copy.md).

**Test.** Both reproducers, and the test of a failing program in `tests/launcher/test_last_copy.py`.

**Cost.** An exception in every holder of a shard again sends the job back to its last checkpoint. The two tests of that are expected to fail.

# Spares with a longer hostfile were let in, and split the job

Found by an independent check of the launcher.

**How it showed.** Two spares with two more lines took over from drained hosts, which returned with the old file. After a cut both sides committed about 270 iterations.

**Cause.** Hostfiles were compared only in a new job, and each root counted the absent by its own.

**Fix.** Every greeting carries the hostfile's digest. A launcher that differs from a job that has begun exits, and says why. A leftover of an earlier launch on other machines is only ignored.

**Test.** `test_a_spare_with_a_longer_hostfile_is_refused` in tests/launcher/test_one_history.py, and the reproducer.

**Cost.** A hostfile can't be edited while its job runs.

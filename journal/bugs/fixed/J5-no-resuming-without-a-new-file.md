# A disk that took no new file kept a job from resuming

**Found by** an independent check of the fixes to folders, settings and `--via`.

**How it showed.** `init` raised ENOSPC.

**Cause.** Each launch had to create its `.launch-*` file.

**Fix.** Without room, ranks agree on one fixed length, and the keepers of leases make the file once there is room.

**Test.** The reproducer, and `test_a_job_that_began_on_a_full_disk_saves_once_that_has_room` in tests/checkpoint/test_automatic_folders.py.

**Cost.** Such a launch can't tell copies of the folder apart. A rank that starts within half a second of the new room may get `Mismatch`.

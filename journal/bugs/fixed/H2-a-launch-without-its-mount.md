# A launch whose folder was not mounted started from 0

**Found by** an independent review of the design.

**How it showed.** A job saved 48 iterations, and was launched again below the bare mount point.

**Cause.** Nothing outside the folder said that there had been one.

**Fix.** A note in the home, or else on the host, names the folder's mount. While that is missing, `init` waits. See [the design](../../design/knowing-the-folder.md).

**Test.** `test_a_launch_waits_for_the_mount_that_has_its_checkpoints` in tests/checkpoint/test_automatic_folders.py, beside tests that a folder may be moved or emptied.

**Cost.** One small file for each folder. With a new home and new hosts, nothing can tell.

**Second fix.** A host also waits if its `/etc/fstab` puts the folder on a network file system that isn't mounted: `folders/new_host_takes_a_bare_mount_point_for_a_new_folder.py`. Without that line (`--unlisted`) the launch sees exactly what a first launch does, so no fix is possible.

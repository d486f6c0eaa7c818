# A launch whose folder was not mounted started from 0

**Found by** an independent review of the design.

**How it showed.** A job saved 48 iterations, and was launched again below the bare mount point.

**Cause.** Nothing outside the folder said that there had been one.

**Fix.** A note in the home, or else on the host, names the folder's mount. While that is missing, `init` waits. See [the design](../../design/knowing-the-folder.md).

**Test.** `test_a_launch_waits_for_the_mount_that_has_its_checkpoints` in tests/checkpoint/test_automatic_folders.py, beside tests that a folder may be moved or emptied.

**Cost.** One small file for each folder. With a new home and new hosts, nothing can tell.

**Second fix.** A host also waits if its `/etc/fstab` puts the folder on a network file system that isn't mounted: `folders/new_host_takes_a_bare_mount_point_for_a_new_folder.py`.

**What is left, and why no fix is possible.** Without that line, a new host with a new home sees an empty directory on its own disk, no note and no peer that remembers. So does the first launch of a job that is meant to save there, which must start. Refusing the root's file system would refuse every laptop, and a container's volume is a mount even where its host has only the bare point. `folders/unlisted_mount_passes_for_a_new_folder.py` shows it, and is expected to fail.

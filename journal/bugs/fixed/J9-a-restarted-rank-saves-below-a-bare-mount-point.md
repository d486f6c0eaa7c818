# A restarted rank saved below a bare mount point

**Found by** an independent check of the fixes to folders, settings and `--via`.

**How it showed.** `save_checkpoint` raised for a lost mount. The rank was restarted, and its saves were then confirmed on the host's own disk.

**Cause.** Only the process that the error ended knew of the mount.

**Fix.** Each check notes the mount and the launch in the host's temporary directory, where a restarted rank of that launch finds them.

**Test.** The reproducer.

**Cost.** One small local file is read for each save.

**Second fix.** Any rank that joins late heeds that note, also under a new launcher: `folders/new_launchers_rank_saves_below_a_bare_mount_point.py`. Each save also reads `/etc/fstab`, as for H2.

**Third fix.** A new launch heeds the note too, if nothing is mounted at that point: `folders/new_launch_saves_below_a_bare_mount_point.py`. The error names the note, for a user who has given the mount up.

**What is left, and why no fix is possible.** A host that has no such note and no such line sees just what it would if the folder were meant to be on its own disk, [as for H2](H2-a-launch-without-its-mount.md). Its peers can't tell it, since a folder on each host's disk is allowed too. `folders/new_host_saves_below_a_bare_mount_point.py` shows it, and is expected to fail.

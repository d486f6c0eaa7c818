# A restarted rank saved below a bare mount point

**Found by** an independent check of the fixes to folders, settings and `--via`.

**How it showed.** `save_checkpoint` raised for a lost mount. The rank was restarted, and its saves were then confirmed on the host's own disk.

**Cause.** Only the process that the error ended knew of the mount.

**Fix.** Each check notes the mount and the launch in the host's temporary directory, where a restarted rank of that launch finds them.

**Test.** The reproducer.

**Cost.** One small local file is read for each save. A host that has lost the mount before its rank starts, and has never tried to save in this launch, still can't tell. Nor can one whose launcher was started again.

**Second fix.** Any rank that joins late heeds that note, also under a new launcher: `folders/new_launchers_rank_saves_below_a_bare_mount_point.py`. Each save also reads `/etc/fstab`, as for H2. A new launch or host with no such line still can't tell.

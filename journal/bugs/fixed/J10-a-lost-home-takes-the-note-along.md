# A lost home took the folder's note along

**Found by** an independent check of the fixes to folders, settings and `--via`.

**How it showed.** The home and the folder were on one mount. A launch while that was away began at 0.

**Cause.** The only note was in the home.

**Fix.** If the home is on a mount, each host keeps a copy in its temporary directory. It counts only while the home has no folder of notes, or another host's note. Otherwise a user who wants to do without the mount would have to delete it on every host.

**Test.** The reproducer.

**Cost.** One more small file for each write. A launch on hosts that have never saved there has no copy.

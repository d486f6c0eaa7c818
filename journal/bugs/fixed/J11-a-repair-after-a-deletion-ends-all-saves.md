# A repair after the folder's deletion ended all saves

**Found by** an independent check of the fixes to folders, settings and `--via`.

**How it showed.** The repaired host made the folder anew. The live job could then not save, and SIGTERM lost everything.

**Cause.** A repair looks like a new launch of that name and token, which must start afresh, so it drew a new mark.

**Fix.** The live job puts its mark back, if the folder is on its mount, has no whole checkpoint, and has seen no other launch. To have the repair restore the mark was rejected, since it may have no note.

**Test.** The reproducer.

**Cost.** The repaired host gets `Mismatch` until the job's next save.

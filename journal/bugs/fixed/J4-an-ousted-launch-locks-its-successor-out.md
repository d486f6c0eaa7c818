# An ousted launch locked its successor out

**Found by** an independent check of the fixes to folders, settings and `--via`.

**How it showed.** A paused launch lost the folder, and woke. While its successor restarted a rank, it took a lease again. Then neither could save.

**Cause.** A lost lease was made again whenever no other launch had one.

**Fix.** If another launch has come since, only a confirmed save brings the lease back. The first try listed the launches after that save. A writer that was paused at the save's end then counted its successor as earlier, in two runs of four. They are now listed before it.

**Test.** The reproducer.

**Cost.** One more listing of the folder's top for each write. After a visitor that saved nothing, the job has no lease until its next save.

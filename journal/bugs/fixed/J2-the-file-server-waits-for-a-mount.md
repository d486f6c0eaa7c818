# A host that serves the folder waited for a mount

**Found by** an independent check of the fixes to folders, settings and `--via`.

**How it showed.** The newest checkpoint lost a file. The host with the folder on its own disk waited `timeout`, and raised.

**Cause.** It read a client's note in the shared home, and took the folder for an old copy, since its newest whole checkpoint had fewer iterations.

**Fix.** A checkpoint's subfolder counts there, whole or not.

**Test.** The reproducer.

**Cost.** If that whole subfolder is deleted, the host still waits. Its error names the note to delete.

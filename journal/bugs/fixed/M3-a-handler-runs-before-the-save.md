# A scheduler's SIGTERM ran the program's handler before the save

**Found by** an independent check of the operator's tools.

**How it showed.** A handler that calls `sys.exit` left nothing saved.

**Cause.** A rank put the signal off only if the program had no handler.

**Fix.** In a job with a folder, the handler that is installed at the first iteration is put off too. One that is installed later runs at once.

**Test.** Its reproducer.

**Cost.** A SIGTERM for one rank alone reaches its handler a second late.

# A named launch that was typed twice shared its folder

**Found by** an independent check of the fixes to folders, settings and `--via`.

**How it showed.** With the name and the token exported, `driftsum run -n 1` made two jobs in one folder, and the first one's saves failed.

**Cause.** Leases went by name and token, and these launches differ only in their ports.

**Fix.** In a job with no `host` whose only seed is `127.0.0.1`, the port is a part of the launch's identity.

**Test.** The reproducer.

**Cost.** None.

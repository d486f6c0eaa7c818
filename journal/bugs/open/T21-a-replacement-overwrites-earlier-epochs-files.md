# A replacement overwrites earlier epochs' files

Status: open

**Found by** an independent check of `Replica`.

**Test.** None yet.

# Another machine's scratch disk blocked a new job

**Found by** an independent check of the fixes to folders, settings and `--via`.

**How it showed.** Two machines shared a home, and each had its own `/scratch/run`. The second waited for the first one's mount, and raised.

**Cause.** Notes went by the path alone.

**Fix.** A note of a local kind of file system has its host's name. Other hosts heed it only within its launch, and otherwise read their own copy.

**Test.** The reproducer. Its first machine now has a name of its own. With one name for both, it was one machine that has lost a mount, which must wait (S1).

**Cost.** A container that gets a new host name for each launch no longer notices a missing local disk.

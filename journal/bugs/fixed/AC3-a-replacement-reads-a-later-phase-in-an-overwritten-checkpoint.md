# Under Accelerate, a replacement read a later phase in an overwritten checkpoint

- **Found by** an independent check of GS8's fix, which caused it. No release had it.
- **Seen.** A job resumed in the second of three phases from "last", and went on saving there. After a kill in the third, both ranks ended with 35 steps for 26, and exit 0.
- **Cause, fix and cost.** As for [AC1](AC1-a-replacement-reads-its-phase-from-a-deleted-checkpoint.md).
- **Test.** Its reproducer.

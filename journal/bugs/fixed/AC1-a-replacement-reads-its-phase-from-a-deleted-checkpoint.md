# Under Accelerate, a replacement read its phase from a checkpoint that had since been deleted

- **Found by** an independent check of GS8's fix, which caused it. No release had it.
- **Seen.** A script resumed in its second phase from a named checkpoint, and kept only its newest. After a kill the replacement ran the script's last lines at step 9 of 15, and never joined. A checkpoint that a later phase had overwritten misled it too, and so it did a launch that resumed by itself.
- **Cause.** Each process worked its first call's phase out from the file, which may change while the job runs.
- **Fix.** The job records its own reading, and [a process with the same first call follows that](../../design/phases-under-accelerate.md). The record comes with the heal in phase 0, which such a process goes through anyway. To fetch it beforehand, as for a broadcast in the set-up, would have cost another heal.
- **Cost.** A few bytes in each heal and automatic checkpoint. A replacement that leaves out more than the job did, and whose first call is just like the job's, needs `phase=`: see [GS8](../open/GS8-a-replacement-that-leaves-an-equal-phase-out.md).
- **Test.** Its two reproducers.

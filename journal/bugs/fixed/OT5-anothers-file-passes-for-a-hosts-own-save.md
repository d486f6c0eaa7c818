# A host that can't write took another's file for its own success

**Found by** an independent check of the operator's tools.

**How it showed.** The folder is read-only on one of two hosts, and the healthy one is pre-empted first. It left without saving, and the commits since the last periodic checkpoint were lost. P190.

**Cause.** After a failed save both hosts try again. The slower one found that the file existed, and so passed for able to write.

**Fix.** The second fix of [RJ3](RJ3-a-pre-empted-host-counts-on-one-that-cannot-save.md), which was found at the same time. It costs nothing more.

**Test.** `tests/reproducers/checkpoints/anothers_file_passes_for_a_hosts_own_save.py`.

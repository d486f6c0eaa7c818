# A lost mount restarted a job from 0, and its checkpoints were then deleted

**Found by** an independent check of backup and restore.

**How it showed.** A rank died while the folder was unmounted. The job began again at 0, and later deleted its checkpoint of 522 iterations. A host without the mount saved to its own disk, and a drain confirmed that. Copies of a folder passed for one folder.

**Cause.** Before each listing and write, a rank made a missing folder again, with the job's own mark. A copy has that mark too.

**Fix.** The folder is made again only on the mount that it began on, and the mark is checked after each listing and write too. A starting rank waits for the mount that its note names. Each launch adds a random number to the mark. A checkpoint stays until two newer ones have as many iterations. `save_checkpoint` raises if its folder's file system has been unmounted since `init`. See [the design](../../design/knowing-the-folder.md).

**Test.** The four reproducers, tests/checkpoint/test_automatic_folders.py, and `a_run_that_has_gone_back_deletes_only_what_it_has_caught_up_with`. One reproducer now kills its job 20 s after SIGTERM, as a scheduler would, since a host that can't save its last copy no longer ends by itself. Its verdict is the same.

**Cost.** A rank doesn't start while its mount is away. After going back, the folder holds two more checkpoints for a while. A copy still passes if it has been used under the same name and token.

**The test of copies** passed on any line about saving, and a later warning about other arguments was such a line. It now demands the refusal on both hosts, or no lost commit.
It fails as it should if the backup was made under the same name, token and hostfile: that job was pre-empted at 602 iterations, and resumed at 121.

# A save wrote over the last good checkpoint, even over one that was reported as written later

Status: fixed

**How it showed.** With one folder such as `latest`, a writer that was killed left a mixture of two iterations that loaded without an error, or nothing that loaded.
It needed no crash: a slow writer was dropped, another replica saved iteration 6, and the first then wrote iteration 3 into it. Nothing synced the folder either.

**Cause.** Every save wrote the same file names in place, under the old `.metadata`.

**Fix.** Each save writes to a subfolder of its own, syncs it, and publishes it by one rename of `.metadata`. A later save cancels the earlier ones before it publishes,
so a writer that wakes can't. `python/driftsum/torch/_checkpoint_folder.py` has the argument. `driftsum.torch.titan` publishes TorchTitan's saves in the same way, since two replicas may write
the last one. That is tested around PyTorch's `save` and `async_save`, and in TorchTitan itself by `./x frameworks`.

**Test.** In `tests/checkpoint/test_checkpoints.py`: the folder is read before every file operation of a real save; two writers are paused at every pair of their operations; a real
writer is stopped, overtaken and woken; and the calls of `fsync` are checked against the rename. No power was cut, and no NFS or object store was tried.

**Cost.** A folder that is used again needs room for two checkpoints. The data files are now in a subfolder, which PyTorch's own readers follow.

**Attempts to break it.** An independent check filled a real disk during the second save to a folder. The writer raised, the other replica warned, and the first checkpoint still loaded. In TorchTitan itself
the fix [deleted every plain save](torchtitans-checkpoints-are-deleted.md), which is fixed.

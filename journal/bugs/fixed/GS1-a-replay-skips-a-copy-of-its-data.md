# A replay leaves out the copy of its data, and trains on another file

**Found by** an independent check of ordinary scripts.

**How it showed.** Before each epoch a rank copies its data to a scratch file. After `load_checkpoint`, or one kill in a sharded replica, it trained on the first epoch's data, and ended with 0.

**Cause.** T21's fix skipped every copy and rename onto an existing file, whatever that moved.

**Fix.** Only what `torch.save` or safetensors has written in this replay is followed through copies and renames (`_replica/old_files.py`). A file that the replay has made itself may be replaced.

**Cost.** A state that another library writes to a draft, and renames, is no longer held back. See T21.

**Test.** Its reproducer.

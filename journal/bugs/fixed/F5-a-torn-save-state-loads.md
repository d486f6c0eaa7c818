# A torn `save_state` loaded

- **Found by** an independent check of the frameworks.
- **Seen.** Step 12's weights came with step 6's Adam.
- **Cause.** Files were moved into a folder one by one.
- **Fix.** The draft is synced and marked as whole, the old files are set aside, and then the new ones move in. A load or the next save finishes that.
- **Test.** Its reproducer and `test_files.py`.
- **Cost, and what is left.** An `fsync` for each file. Until the moves are finished, another program may find files missing.

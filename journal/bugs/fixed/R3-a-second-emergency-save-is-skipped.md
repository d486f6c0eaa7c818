# Lightning's second emergency save was skipped

- **Found by** an independent check of situations from other projects' bug reports.
- **Seen.** The file held step 5 for 21.
- **Cause.** A rank whose loop had raised could write only new names.
- **Fix.** It replaces a file unless another rank has written that since this one was last known to be in the job, by the file system's own times.
- **Test.** Its reproducer and `test_files.py`.
- **Cost, and what is left.** Each failing rank writes a draft. Where clients set a file's time, their clocks must agree to within `patience`.

# A resume on more ranks never ended

- **Found by** an independent check of situations from other projects' bug reports.
- **Seen.** Accelerate gave an empty epoch for ever.
- **Cause.** A place counts one rank's batches.
- **Fix.** It is stored with the number of ranks, and each adapter converts it. If the epoch now ends before it, an empty step commits there.
- **Test.** Its reproducer and `test_resumes.py`.
- **Cost, and what is left.** A few rows may come twice. Older checkpoints lack the number, and are not converted.

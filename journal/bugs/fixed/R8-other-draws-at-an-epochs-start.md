# Accelerate drew other numbers at an epoch's start after a resume

- **Found by** an independent check of situations from other projects' bug reports.
- **Seen.** Other weights than one run's.
- **Cause.** Those draws went on from the process's last body.
- **Fix.** Each epoch's start is seeded by its loop and number.
- **Test.** `test_resumes.py`.
- **Cost, and what is left.** Draws change once.

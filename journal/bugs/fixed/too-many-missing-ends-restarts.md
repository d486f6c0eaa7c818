# One `TooManyMissing` turned `--restart` off for good

Status: fixed

**How it showed.** The ranks entered again, and the job recovered. The next rank that died was not restarted, and the job stopped.

**Cause.** Any error on entering was recorded as the job's failure, and never taken back.

**Fix.** A departure is not recorded as a failure, and a commit takes back any failure that was recorded.

**Test.** `tests/test_launcher_verdicts.py`: `test_restarts_go_on_after_the_job_has_recovered_from_too_many_missing`.

**Cost.** If the missing rank is gone for good, the others are restarted once before the job ends.

**Attempts to break it.** An independent check read the fix and ran its tests again, and found nothing. It tried no new case.

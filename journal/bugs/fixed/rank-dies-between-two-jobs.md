# A rank that died between two jobs of one program was not restarted into the second

Status: fixed

**How it showed.** It had closed the first job. Its replacement skipped that one, and every rank got `StateLost` from the second. The launcher exited
with an error. A rank that dies inside the second job is restarted as usual.

**Cause.** Since [the launcher stopped training again from 0](launcher-trains-again-from-0.md), a replacement for a rank that had closed never
began a job.

**Fix.** The rank's record lists the jobs that it has been in, and says whether it has closed the last. If so, its replacement may begin a job of
another name. One that asks for an old job gets `StateLost`, as before. The launcher then exits with the code of the first failure. We found that this
was 0 if the replacement caught the error.

**Test.** `tests/test_launcher_limits.py`: `test_a_rank_that_dies_between_two_jobs_is_restarted_into_the_second`. `tests/test_launcher_verdicts.py`:
`test_ranks_go_on_to_their_second_job_after_one_has_died_before_it`, and the next, which checks that nothing is trained twice.

**Cost.** A program that makes up a new `job=` in each life trains again if it fails after closing. The program still ends with an error if the rank is
on a spare, whose earlier jobs are unknown; after 502 jobs; or if another rank was out as the first job finished.

**Attempts to break it.** An independent check read the change and ran its tests, and found nothing.

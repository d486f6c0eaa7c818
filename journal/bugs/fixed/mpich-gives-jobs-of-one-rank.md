# Under MPICH's `mpirun`, each process was a job of one rank

Status: fixed

**How it showed.** Three ranks summed their ones to 1, with no error.

**Cause.** Only Open MPI's variables were read, and a process with no known variable is taken to be alone.

**Fix.** `PMI_RANK` and `PMI_SIZE` are read. On one machine the job is named after the process that made the ranks' `PMI_FD` sockets; where nothing
names it, `init` asks for `DRIFTSUM_JOB`. A process that has another launcher's rank variable, and no world size, is refused.

**Test.** `tests/test_two_launches.py`: `test_ranks_of_mpich_on_one_machine_sum_with_each_other` and
`test_a_rank_whose_launcher_says_too_little_is_refused`. They stand in for the launcher.

**Cost.** A process that is meant to run alone under such a launcher must set `DRIFTSUM_WORLD_SIZE=1`.

**Attempts to break it.** An independent check read the fix and ran its tests again, and found nothing. It tried no new case.

# `driftsum status` could not ask a job of `deploy/slurm.sbatch`

Status: fixed

**How it showed.** The job's token was nowhere to be found.

**Cause.** The recipe made up a token, and kept it nowhere.

**Fix.** It keeps its settings in a private file in `~/.driftsum`, where `driftsum status` looks.

**Test.** `tests/test_launchers.py`: `test_status_finds_the_slurm_scripts_job_which_has_a_spare`.

**Cost.** The token is on the home file system while the job runs.

**Attempts to break it.** Read only. The file is made under `umask 077`, and a trap removes it. A batch script that is killed outright leaves it behind.

# `driftsum run --restart` trained again from iteration 0, with no word

Status: fixed

**How it showed.** One launcher began a job three times, which would overwrite its checkpoints. It happened if all ranks failed after closing, or if
the temporary directory was not writable. We then found that a spare did the same if it took over from a host whose agent had died, and that
`--restart-job` ran a finished job again.

**Cause.** A replacement refuses to begin a job only if its record says that it had been in one. The launcher wrote that only for a rank that was
still running, never for a spare's ranks, and not at all without its folder.

**Fix.** A rank that had closed is marked too, and so are a spare's ranks once the job has begun. The folder falls back to `/dev/shm`, and its files
are made in advance, so that a full disk loses nothing. A restarted rank that has no record assumes that it had been in the job. A launcher whose
ranks had all closed takes the job's absence for its end, and not for a loss.

**Test.** `tests/test_launcher_verdicts.py`: the four tests with `trained_again` or `begin_the_job_again` in their names.
`crates/cli/src/run/gossip/tests.rs`: `a_run_whose_ranks_had_all_closed_is_not_started_again`.

**Cost.** A rank that can't reach the folder, and fails before its first `init`, ends the job with `StateLost`. Under `--restart-job`, a job in which
all of one host's ranks close on an error, and whose state is lost before they commit again, ends instead of restarting.

**Attempts to break it.** An independent check ran `finally: close()` after an error on one rank and on all, with either option, and programs of two
jobs with a crash inside the second or before it. Nothing was trained again. But a rank that [dies between two
jobs](rank-dies-between-two-jobs.md) then always ended the program with an error, which is fixed.

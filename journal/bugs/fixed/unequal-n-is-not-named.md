# Hosts that were given different `-n` waited for `timeout`, and the error blamed `DRIFTSUM_JOB`

Status: fixed

**How it showed.** Two hosts with `-n 2` and `-n 3` never met.

**Cause.** The number of ranks was part of the job's name.

**Fix.** `-n` is left out of the name, so the hosts meet, and raise `Mismatch` at once.

**Test.** `tests/test_mistakes.py`: `test_hosts_with_unequal_n_say_so`.

**Cost.** None known.

**Attempts to break it.** Read only, by an independent check, which found nothing.

# A launcher that is cut off as the whole job starts again gives up after 30 s

Status: open

**How it showed.** In the launchers' simulation. At other times it waits for 10 minutes. If the job has no spare, the other hosts end too.

**Cause.** It hears no majority, and has no running job to wait for.

**Fix.** None is possible while a job that has lost half of its hosts must end within a minute, since the launcher sees the same in both cases. Raise
`--host-timeout`, which sets both times.

**Test.** `crates/cli/src/run/gossip/tests.rs`: `still_open_a_host_that_is_cut_off_for_a_minute_as_the_job_starts_again_ends`.

**Cost.** None.

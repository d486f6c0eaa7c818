# A launcher that is cut off as the whole job starts again gives up after 50 s

Status: fixed

**Fixed** by [formations](../../design/formations.md). A launcher has no limit of its own. One whose ranks hold no state waits for `timeout`.

**How it showed.** In the launchers' simulation. It finds the others silent after 20 s, and waits for 30 s more. At other times it waits for 10 minutes. If the job has no spare, the other hosts end too.

**Cause.** It hears no majority, and has no running job to wait for.

**Fix.** None is possible while a job that has lost half of its hosts must [end within 50 s](../../../docs/operate/launchers.md#when-the-whole-job-fails). Take two
executions, in which a new run has been agreed and has yet to begin. In the first, host 0 is cut off for a minute. In the second, all other hosts lose
power. For that minute host 0 hears nothing in both, and in the second it must have ended by then. The other hosts likewise can't tell the cut from host
0's death, after which they must end if they have no spare. So one time serves both cases, and `--host-timeout` sets it. Raise that.

So the wait already uses all of the 50 s. Waiting longer only when *nobody* is heard would break the promise for the last host of any job. Nor would it save
this job: by then the other hosts have given the place to a spare, or have ended.

**Test.** `crates/cli/src/run/gossip/tests.rs`: `still_open_a_host_that_is_cut_off_for_a_minute_as_the_job_starts_again_ends`.

**Cost.** None.

**Attempts to break it.** An independent check read the argument beside the code, and agreed. It rests on the promise of 50 s: a longer wait would close
this bug, and break that.

# A rank that was paused or cut off as the job ended waited for the whole `timeout`

Status: fixed

The fix has since been given up on purpose, since a host can't tell the end from a firewall. The wait lasts until `timeout`, and for a rank that has voted [it has no limit](../../checking/ordinary-scripts.md#the-earlier-reproducers).

**How it showed.** One of three hosts was away while the others finished. Back 5 s later, its rank waited on.

**Cause.** The other agents had gone, so nobody could tell it, and it drew no conclusion from their refusals.

**Fix.** Once too many agents are dead for a quorum, and the seeds know of no newer view, every wait that needs them raises `NoQuorum`. It is not
`Closed`, since the host can't tell an end from a crash. The independent check's case now ends 5 s after the host is back.

**Test.** `test_a_host_that_wakes_after_the_job_has_ended_does_not_wait_for_it` in `tests/test_departures.py`.

**Cost.** The error takes `patience`, and at least 5 s. If the other machines are silent, the wait still lasts until `timeout`.

**Attempts to break it.** None aimed at this fix. An independent check ran 37,500 fresh seeds across all families of the simulator, and none failed.

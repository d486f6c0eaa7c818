# A pipeline that evaluated between loops took no replacement

Status: fixed

**Found by** an independent check of replays and repeated steps.

**How it showed.** At every restart the replacement tried to allocate terabytes, or failed to unpickle.

**Cause.** The replay left `recv` out, so the stages' exchange of shapes read memory that nothing had written.

**Fix.** The job keeps the objects that a rank receives within its replica between loops, and a replay gets those of the same shard. Any other `recv` gives zeros. The replay still warns that what it computes there means nothing.

**What lost.** To skip `schedule.eval` leaves the script's list of losses empty. To refuse such messages in a healthy run would end it after its first epoch.

**Test.** Its reproducer.

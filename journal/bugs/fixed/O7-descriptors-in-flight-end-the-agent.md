# An ordinary user's agent ended when many shared arrays were in flight

Status: fixed. Found by an independent check of ordinary users and limits.

**How it showed.** Under `ulimit -n 1024`, eight ranks with 600 shared arrays each got `AgentLost`.

**Cause.** Linux limits the descriptors in flight for each user. The channel took that passing refusal for a broken connection.

**Fix.** `Sender::flush` takes `ETOOMANYREFS`, `ENOBUFS` and `ENOMEM` as it takes a full socket, with a nap of 0.1 ms, since `poll` can't tell when they end.

**Test.** `crates/ipc/tests/descriptors_in_flight.rs`. The original reproducer needs a Python that other users may run, and could not be run with this fix.

**Cost.** While the limit is reached, each waiting connection delays the agent's turn by that nap.

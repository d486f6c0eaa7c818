# Any user of the machine could freeze an agent, without the token

Status: fixed

**How it showed.** That user connected to the ranks' socket, and passed a TCP socket with unsent bytes and `SO_LINGER`. No step ran for as long as
they chose.

**Cause.** The agent turned the caller away on the loop's thread. That `close` was also the last one of the descriptor in the connection's queue, and
slept.

**Fix.** The loop never closes a socket to which another user could send. A thread does, from a queue of 16. When that is full, the loop interrupts
the thread's `close` with a signal, and leaves further callers in the backlog meanwhile. So neither threads nor descriptors pile up. The listener, and
a rank's connection to a socket that another user holds, are closed on a thread too. `SO_PASSRIGHTS` would be simpler, but needs Linux 6.16.

**Test.** `descriptors_that_are_slow_to_close_keep_out_neither_steps_nor_ranks` in `crates/cli/tests/agent/strangers.rs`, as root.

**Cost.** One more thread, once a stranger has called. A `close` that no signal interrupts, as on a hung file server, would still keep new ranks out
and the loop spinning, though steps go on.

**Attempts to break it.** In an independent check, three processes of another user flooded the socket without a pause, one of them with descriptors that were slow to close.
Meanwhile 200 steps took 0.5 s, a rank rejoined at once, and the agent held 31 descriptors and 3 threads.

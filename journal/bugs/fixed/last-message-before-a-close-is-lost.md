# The last message between a rank and its agent was sometimes lost, if the sender closed at once

Status: fixed

**How it showed.** In a start of 125 agents, one exited as if it had been given no options. That this was the cause is inferred. By reading, a rank's
`Close` could be lost likewise, so that it counted as crashed, and so could an agent's last notice.

**Cause.** A read of no bytes was taken for the end. But Linux first finds a seqpacket socket's queue empty, and then looks whether the peer has closed.
If the peer sends and closes in between, the read gives no bytes with the message still queued.

**Fix.** The receiver reads once more, and only then takes the connection to have ended.

**Test.** `a_message_that_is_sent_just_before_the_close_is_read` in `crates/ipc/src/channel.rs`.

**Cost.** One more system call for each connection.

**Attempts to break it.** Read only, by an independent check. No other code reads such a socket, a second empty read still ends the connection, and the test can't fail without the fault.

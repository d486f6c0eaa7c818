# The plugin for NCCL used memory that NCCL had taken back

**Found by** reading NCCL's source beside the plugin's, and then seen on loopback.

**How it showed.** In an abort NCCL deregisters a buffer, frees it, and only then closes the connection. The plugin's own TCP wrote 10 MB of a message of 16 MiB after `deregMr`. A sender had the same fault: its peer received 13 MB of what was in the buffer afterwards, as a whole message.

**Cause.** `deregMr` closed only a sender's lanes, and only for messages that had arrived.

**Fix.** If a message in that memory is unfinished, either end closes its connection, and `deregMr` returns once the lanes have closed. NCCL does that only in an abort, so no other lane need take the message over.

**Test.** `tests/reproducers/gpu/plugin_uses_memory_that_was_taken_back.py`.

**Cost.** None.

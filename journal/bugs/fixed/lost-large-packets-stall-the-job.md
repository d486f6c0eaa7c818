# A link that lost only large packets stalled the job for good

Status: fixed

**How it showed.** One host's link began to lose packets of over 1,200 bytes, as a switch port with the wrong MTU does. No step completed again,
although `max_missing` allowed going on without that host.

**Cause.** Each lane broke after 2 s and was dialled again. Handshakes and pings are small, so the host was heard, and was not silent. No frame moved,
so it was not slow either.

**Fix.** Both ends pad a lane's handshake to their TCP segment size. Such a path then gets no lane, and is simply dead: steps go round it, or drop the
host, which comes back after the repair.

**Test.** The two tests `a_path_that_loses_full_size_packets_*` in `crates/agent/src/net/connector/tests.rs`. The simulator has no such fault, and its
handshakes are as short as before.

**Cost.** A new wire version. A lane's handshake takes one full packet more each way, and an unproved caller can make the agent hold 16 KiB, not 2. A
job of tiny calls that happened to work over such a path no longer does. Padding ends at 9,216 bytes, so a path that loses only packets larger than
that, as IPoIB's connected mode might, is not noticed.

**Attempts to break it.** An independent check made this fault 27 times with the fix, and 26 of them cost 2.5 to 7.7 s with a `patience` of 2 s. **In one, no step completed until the repair, 12 s later.**
There the host's path to one peer led through a TCP proxy, which hides the loss from TCP. Only the [stall timeout](../../design/stalled-lanes.md) ends such a lane, and until then the host
can be heard on it. That delay [is still open](../open/lost-large-packets-behind-a-proxy.md), though [one part of it](stall-timeout-stays-doubled.md) is fixed. This page's `fixed` means only that the stall is no longer for good.

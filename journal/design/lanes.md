# Framing, and the loop

**The problem.** On slow links frames are 8 KiB and each is acknowledged, so the cost of a packet decides how many hosts fit
on one machine, and its framing counts against a budget of 4% over the ideal bytes.

**Tags and checksums.** Keyed BLAKE3 ran at 6 GB/s here and CRC-32C at 87, so a packet is tagged and a payload is only
checksummed, with the checksum under the tag. The price is in [security.md](../../docs/operate/security.md). The lengths have a check
of their own: the tag can be verified only once the packet is whole, so a damaged length would otherwise leave the
reader waiting for up to 16 MB that never come. That makes 16 bytes, or 20 with a payload. Varints would have saved about 5
bytes in 8,300, which was not worth a second way of parsing.

**Handshakes have a checksum too.** A refused dial can get a host evicted, and a wrong token ends a start, so a flipped bit
must look like neither. A test flips every bit of every message.

**epoll, not mio.** mio is edge-triggered and rounds timeouts up to a millisecond. The first needs an extra read to find a
datagram socket empty, and the second is as long as a fast link's round trip. Level-triggered epoll with a timerfd took
one small file. The timer is moved only when a deadline comes earlier.

**Measured.** 16 hosts, 4 rails of 25 Mbit/s, 8 MiB, one run under `perf` on a machine with a load of 110: 1.028 times the ideal
bytes, and 10 processor-seconds a GB. The two largest entries were the kernel's switching and waking of tasks (24%). None
of the agent's own functions was above 3%, and the tags took under 1%, so I left it there.

## Lanes and stripes in full

A lane starts as one TCP connection, with `TCP_NODELAY`, and CUBIC where that is allowed. A packet has 16 bytes of framing, or 20
with a payload (24 or 44 if encrypted). A connection is given up after 2 s without an acknowledgement, and dialled again.
So is a lane whose TCP is healthy, but whose peer has acknowledged none of its messages for 5 s, as when a proxy has lost some bytes. That time doubles until a frame gets through.
A lane's handshake fills a packet each way, which shows a path with the wrong MTU. Buffer sizes are left
to the kernel: where one lane's bandwidth-delay product is above a few MB, raise `net.ipv4.tcp_wmem` and `tcp_rmem`.

An agent that has [workers](../../docs/internals/agent.md#threads) sends a lane's large frames on **stripes**: more connections between the same two
addresses, each carrying bytes one way. The sender dials one for each 2.4 Gbit/s that the lane sends, up to one for each worker, and about two for each over all lanes.
Acks and messages without a payload stay on the first connection. The receiver acts on each frame
as it arrives, and acknowledges it by its number. So the protocol sees one lane with one window, and a stripe that lags holds up only its own frames.
If any of them breaks, the lane does. If a stripe can't be dialled, the lane goes on without it.

Unless the job is encrypted, finished sums and ranks' inputs go to stripes by `sendfile`, without a copy. An input's CRC follows from the rank's own checksums, so the
agent never reads those bytes. A frame that was also sent on another rail can still be on its way when its input changes. It then fails its CRC, and the receiver drops it if it has that slice's
result, or else *refuses* it. The sender repeats a refused frame from a checked copy.

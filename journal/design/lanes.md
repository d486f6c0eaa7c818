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

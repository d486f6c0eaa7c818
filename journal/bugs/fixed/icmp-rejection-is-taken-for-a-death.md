# A firewall that rejected by ICMP was taken for the agent's death

Status: fixed

**How it showed.** On real processes, one host of three had nftables' plain `reject` for 8 s, with a `patience` of 1 s. With one copy of the state, the other ranks got
`StateLost`. With `replacements` off, all got `TooManyMissing`. No rank had died.

**Cause.** Linux fails a connection with `ECONNREFUSED` both for a TCP reset and for ICMP's "port unreachable". The second is what iptables and nftables send unless told
otherwise, and a dead agent's machine sends only the first.

**Fix.** The agent asks the kernel whether any TCP segment came back. If none did, the host counts as silent, as it would behind a firewall that drops packets. Nothing
final follows from that. Firewalls that send resets remain open: [for the state](long-firewall-loses-the-state.md), and [without
replacements](firewall-ends-a-job-without-replacements.md).

**Test.** `tests/test_firewalls.py`. All three cases failed without the fix.

**Cost.** An agent that dies behind such a firewall is left out after `patience`, and not at once. If `max_missing` forbids that, steps wait for it as after a power cut, also with `replacements` off.
A kernel that counts no segments, such as Linux before 4.2, behaves as before.

**Attempts to break it.** An independent check killed an agent on an IPv6 network, and its host was still left out at once: in 0.2 s, with a `patience` of 20 s.
By reading, ICMP's "host unreachable", as for a deleted namespace, was never taken for a death, so nothing changes there.

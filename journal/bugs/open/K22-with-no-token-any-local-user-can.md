# With no token any local user can join, and a public NIC carries plain text

Status: open

**Found by** an independent check of what the project admitted.

**When.** By default someone on the path can read payloads, and change one with its CRC. With no token any local user can join. The plugin's notes can then be forged.

**Fix to try.** Tag payloads by default. Check the peer's user on loopback.

**Test.** None yet.

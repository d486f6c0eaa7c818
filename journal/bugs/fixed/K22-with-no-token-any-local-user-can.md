# With no token any local user can join, and a public NIC carries plain text

Status: fixed

**Found by** an independent check of what the project admitted.

**When.** By default someone on the path can read payloads, and change one with its CRC. With no token any local user can join. The plugin's notes can then be forged.

**Cause.** The key of a job without a token follows from its user's id. And a job uses every NIC that reaches its hosts, but encrypted only if it was told to.

**Fix.** Without a token, both sides of a connection ask the kernel who owns the other socket, and treat another user as a wrong token. A connection on which either side sees a public address is encrypted, unless both have `DRIFTSUM_ENCRYPT=off`. To leave such a NIC out was rejected, since it may be a job's only one. The plugin for NCCL can't encrypt, so its own TCP transport reaches another host by a public address only if `NCCL_SOCKET_IFNAME` is set.

**Test.** `tests/reproducers/operators/another_user_joins_a_job_without_a_token.py` and `tests/reproducers/edges/public_address_carries_plain_text.py`.

**Cost.** One netlink request for each handshake without a token. Lanes on public addresses, global IPv6 included, pay for [encryption](../../design/noise-and-encryption.md#what-it-costs). The handshake has one more field.

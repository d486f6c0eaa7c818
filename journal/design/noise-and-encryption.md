# Noise, and encryption

**The problem.** The handshake between agents was our own construction from keyed BLAKE3, which nobody had analysed. And a payload
had only a CRC-32C, so anyone on the path could read it, or change it and keep the CRC. The test
`without_encryption_the_same_attacker_succeeds` does that to real agents: 12 forgeries spoiled 4 and 6 of 60 results in two runs.

## The handshake

It is `Noise_NNpsk0_25519_AESGCM_SHA256`, through `snow`. Agents have no identity but the token, which rules out the patterns with
static keys.

| choice | why |
|---|---|
| `psk0`, not `psk2` | With `psk2` the listener would do a Diffie-Hellman for any stranger, and answer with something that lets a weak token be searched for offline. With `psk0` the dialler proves itself first, as it did before. |
| The listener still opens with a challenge in the clear | It carries the wire version in a form that every release can read, and the agent's id, by which a dialler knows that its peer has been replaced. As the prologue it is authenticated, and its nonce cures the known weakness of `psk0`, that the first message can be replayed. There are still three messages. |
| The job's name is in the payloads, not in the key or the prologue | There, a wrong job would look like a wrong token. In the payloads it is authenticated, both sides compare it before they use the keys, and the error can name the other job. `DRIFTSUM_ENCRYPT` is treated alike. |
| The CRC on each message stays | Otherwise corruption would be reported as a wrong token. |
| The listener makes its Noise state only once a whole message has come | An idle stranger takes no more memory than before. |

A rank's handshake with its agent stays a keyed hash. It runs over a Unix socket whose peer the kernel has already identified, and
makes no keys.

## The frames

`snow`'s transport mode was the obvious choice, but a Noise message holds at most 65,535 bytes and is not decrypted in place. So we
take the two keys from Noise's `Split()` and use `ring`'s AES-256-GCM directly. A head and its payload are encrypted separately,
so that a payload is still read straight into its final buffer. `net/cipher.rs` has the argument that no nonce repeats.

Clear frames are the same bytes as before, which the golden encodings show.

- **TLS under each connection** would have needed certificates or an external pre-shared key, and a copy through its record buffer.
- **Encrypting a payload once for all its receivers** would need a key for the whole job, and nonces agreed between hosts. With a key
  for each connection, a counter is enough. The price is that a result which goes to several peers is encrypted for each.
- **`encrypt` as one of the protocol's job-wide settings** would fail every host at once, but only after they had exchanged frames,
  in a format on which they disagree. So the handshake checks it. The dialler fails at once. The listener only warns, as it may
  belong to a healthy job that one misconfigured replacement is trying to join.
- **RDMA is refused, and does not fall back.** A user who names RDMA devices in `DRIFTSUM_NICS` would otherwise get whatever TCP
  interface is left, at a fraction of the speed, with only a line in a log to say so.

Under attack (`with_encryption_the_attacker_reads_nothing_and_spoils_no_result`), two runs had 146 and 147 forgeries, on first
connections and on stripes. No result was wrong and no read held plaintext, against about 20,000 such reads in the control.

## What it costs

**Encryption adds about 0.3 s of the agents' processor time for each GB. On unshaped links that made a step about a quarter to a third longer.**

All of this was measured on a busy machine (a load of 14 to 75 on 32 cores), and has not been repeated on a quiet one. Trust the
processor times more than the waits. The figures are medians of alternating runs:

```sh
python benchmarks/table.py -n 5 -l driftsum -l DRIFTSUM_ENCRYPT=1 open-2:10 moving:6
```

| scenario | runs | before Noise (058c4c4) | off (3dc4994) | on (3dc4994) |
|---|---|---|---|---|
| `open-2`: 2 hosts, 280 MB, unshaped | 5 | 129 ms, 1.19 s/GB | 61 ms, 1.20 s/GB | 76 ms, 1.48 s/GB |
| the same, earlier | 3 | | 73 ms, 1.22 s/GB | 100 ms, 1.50 s/GB |
| `moving` | 5 | 594 ms, 5.00 s/GB | 618 ms, 5.05 s/GB | 677 ms, 5.23 s/GB |
| the same, earlier | 3 | | 664 ms, 4.71 s/GB | 729 ms, 5.20 s/GB |
| `healthy` | 3 | | 538 ms, 4.98 s/GB | 532 ms, 5.57 s/GB |

- **On**, `healthy` waits no longer, and `moving` about 10% longer in both series. All hosts share one machine's cores here, which
  may be why, but that was not shown.
- **Off**, the processor time is within 1% of what it was. The waits are too noisy to confirm that: `moving` was 4% worse, and
  nothing in this change explains why `open-2` was twice as good. The two commits also differ by the split of `Node`.

**The handshake is slower for everybody**, as each side now does two X25519 operations. One handshake, both sides together, took
275 µs, and 167 µs with `curve25519-dalek`'s precomputed tables, which are now on. That shows in start-up when many agents share
a machine (`python benchmarks/scale.py 256x1 1000x1`):

| hosts, on 32 cores | seconds to the first view, before | after |
|---|---|---|
| 256 | 0.23, 0.31, 0.26 | 0.70, 0.44, 0.38 |
| 1,000 | 1.66, 2.21 | 2.28, 2.10 |

## Each threat and its defence

| against | how |
|---|---|
| a stranger who connects to an agent | Every connection begins with a [Noise](https://noiseprotocol.org) handshake, `Noise_NNpsk0_25519_AESGCM_SHA256`, whose pre-shared key is derived from the token. The dialler goes first. Until it has proved the token, nothing that it sends is decoded, it is sent nothing that depends on the token, and it costs the agent no Diffie-Hellman. |
| a recorded handshake | The listener opens with a fresh 128-bit nonce, its id and the wire version, and those are the Noise prologue. |
| another job, or a downgrade | Both sides state their job's name and their `DRIFTSUM_ENCRYPT` inside the handshake, where they cannot be altered, and hang up if either differs. |
| forged, repeated, dropped or reordered packets | Each carries a 64-bit tag over its bytes, its place in its connection, and its payload's length and checksum. The keys are new for each connection and direction. One wrong tag ends the connection, so tags cannot be tried in bulk. |
| damage on the way | Payloads have a CRC-32C, on top of TCP's checksum. Damage ends the lane, and logs a warning. The lane is dialled again and its frames are sent again. |
| idle strangers | At most 4,096 unproved callers are kept (fewer if descriptors are short), for 60 s and at most 16 KiB each. The oldest makes way for the newest, so a real peer needs its place for one round trip only. |
| another user of the machine | The ranks' socket checks the other side's user both ways, and then both prove the token. Shared memory has no name, and only travels over that socket. Another user's connection is closed on a thread of its own, since descriptors that were sent on it can make that sleep. A `driftsum` that lies near the package or the program is run as the agent only if it belongs to you, to root or to the owner of that package or program. |
| a broken rank | Its memory must be sealed against shrinking, so it cannot make the agent fault. Results are sealed against writing, or checked as they leave its array, so it cannot change what its neighbours read. Its messages, segments and unread answers are bounded. A rank that breaks a rule is sent away, and the others go on as if it had crashed. |

| fuzz target | input |
|---|---|
| `messages` | any bytes, as each kind of packet and local message |
| `frames` | a lane's stream, clear and encrypted, edited and cut anywhere |
| `coders` | any numbers, through each lossless coder, and then any edits of the coded form |
| `handshake` | anything that a stranger might say to either side, and real messages that were altered |
| `local` | any datagrams and descriptors from a rank |
| `node` | a running job of three real nodes, or of six in three rows whose top rows move, with edited packets, arbitrary requests, iterations, healing, crashes and cut lanes |

## Keys, and denial of service

- **Keys** come from the handshake's ephemeral X25519 exchange, so a token that leaks later does not decrypt recorded frames.
  Each connection and direction has its own, and replaces it after every 64 GiB. A nonce is the frame's position on its
  connection, and is never used twice.
- **Every rank must set it alike.** A host that finds its job with the other setting raises `ConfigError` at once, and so does a
  rank whose host's agent has the other setting. The host that was dialled logs a warning, and names the setting if it times out.

- **Availability.** A flood of thousands of connections in each round trip can keep new lanes from opening, though open
  ones go on. Somebody on the path can reset connections, or forge the refusal that makes a host look dead; within
  `max_missing` that host's ranks are then dropped, and every report says so. Another user who has seen the name of a job's
  local socket can take that name once the agent has gone, and ranks then fail with `AuthError`. By flooding that socket, they can
  also delay new ranks, and keep the agent busy.

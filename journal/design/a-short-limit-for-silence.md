# Can a silent host be left out after 2 s, without evicting live ones?

A silent host cost `patience`, which has to cover the slowest rank's checkpoint. But an agent answers whatever its ranks do. [safety.md](../../docs/internals/safety.md#what-silence-may-do) says what the shorter limit may do.

It is the default only in a transactional job that may lack ranks, where a wrong eviction costs a heal. Whatever can't be undone still takes `patience`: a claim to the host's place, a refusal that would end the run, and a stall,
which leads to a formation. A silent host that no step needs also keeps `patience`, since [a change for its sake aborts an attempt](../bugs/open/an-outsiders-wait-aborts-an-attempt.md).

`driftsum lab scenarios/peak.toml --set silence_s=2` cuts a host off 0.7 s into a step of 1.05 s. That step took 4.12, 4.15 and 4.17 s, or 3.9 to 4.0 healthy steps, on a busy machine and in a build with debug assertions.
That is the lost 0.7 s, 2.4 s until the next view, and the step again. At 2e0c33d it had taken 12.1 s, in other runs.
On a quiet machine, `peak-frozen` had gaps of 4.05, 4.16 and 4.30 s between steps, where 1.20 to 1.25 is usual.

## A clogged NIC

A prototype evicted a host whose NIC fell from 10 Gbit/s to 1 Mbit/s. Its probes and answers waited behind half a minute of frames. That was [a known fault](../bugs/fixed/very-slow-nic-is-taken-for-silent.md), now five times nearer.

| tried | result |
|---|---|
| part of a frame counts as a sign of its sender's life (earlier, twice) | No cure. If the way *in* is clogged, the host gets no whole message, so it has nothing to answer, and sends nothing. |
| a lane and a priority of their own for probes | Not built. The queue is the NIC's or the switch's, and is shared by all connections. |
| the kernel's count of received bytes is a sign of life, **and the receiver tells the sender that it has grown** | In the old test, 0 of 150 runs evict, against 16. |
| and that counts for `patience` - `silence` | Built with it. The simulated 8 s clog evicts nobody, though its lanes are hung up after 5 s. |
| and for twice as long as the trickle has lasted, up to 5 s | With a `patience` of 0.5 s, one run had still evicted the host just after its NIC recovered. By my reading, all its lanes were waiting for TCP to repeat what the full queue had dropped. |
| and a frame that takes 400 ms counts as a trickle; incoming stripes are counted | **Over real TCP the host had still been evicted**, after 4 s, in 2 of 2 runs. With both changes it stayed in 6 of 6, clogged inward, outward or both. I did not try them apart. |

The real case differs, I think, because frames there were small enough to arrive whole, until `TCP_USER_TIMEOUT` broke every connection at once, and no handshake got through.

The counts are polled eight times within the limit, and only for quiet peers. Events from the readers would not do: they wake only for a whole payload.

**What it costs.** A host that is clogged and then dies is left out after `patience`, or up to 5 s more. So is one that dies while the whole network is so overloaded that frames take 400 ms. Payloads that go by RDMA are not counted.

**The old test's standstills.** In 2 of its 150 runs, the check for standstills fires after the NIC has recovered. In both, two lanes had been waiting 4.5 s for the simulated TCP to repeat a segment that the full queue had dropped.
A lane is hung up after 5 s, which bounds that. The check allows for such waits only after cuts and losses, so in up to 7 runs the test lets it pass.

# The same bits in fewer bytes

**The problem.** A host whose only NIC is slow must still receive its result, so no scheduling gets under the floor. But the floor counts every byte,
and a gradient's exponent carries about 3 bits. Under mixed precision the low bytes are mostly zero too.

## The coders

A prototype compared coders on distilgpt2's gradients. `pco` gained as much as `planes`, at 0.1 GB/s. LZ4 and plain zstd gained less and were slower, and
`fastlanes` gained less. Bit packing with no bits set apart gained 1.40 on sums of four bfloat16 gradients, against 1.69 with. Two coders stayed.
Here are their gains on normal numbers, and GB/s to code and to decode: the best of 200 tries on one EPYC core, with 256 KiB in the cache.

| | `patched` | `planes` |
|---|---|---|
| float32 | 1.14, 12.2 / 18.8 | 1.21, 3.8 / 7.3 |
| bfloat16 held in float32 | 2.63, 13.0 / 19.1 | 3.04, 3.8 / 7.5 |
| the sum of 8 of those | 1.61, 7.6 / 13.1 | 1.87, 1.3 / 3.1 |
| bfloat16 | 1.32, 7.2 / 10.7 | 1.52, 2.5 / 2.3 |
| float64 | 1.12, 12.4 / 16.4 | 1.12, 3.8 / 8.7 |

The rates at which each is used are the prototype's: there, packing paid at 20 Gbit/s a host and not at 40, and `planes` lost to `patched` at 2 Gbit/s.

## In the lab

`python benchmarks/table.py -l driftsum -l driftsum,compress=true ROW`: one release build, off and on in turn, on 32 virtual cores. Other tenants took
much of those in the first two runs, and next to nothing in the third. The digest of the results was the same in every pair.

| row | off | on | bytes sent, over the ideal |
|---|---|---|---|
| `slow-host:6`, floors | 1.101, 1.100, 1.101 | 0.932, 0.929, 0.928 | 0.90 |
| `shards:8,data=mixed`, floors | 1.97, 1.61, 1.11 | 1.75, 1.49, 0.79 | 0.84, 0.85, 0.63 |
| `fast:8,data=mixed`, floors | 1.93, 1.36, 1.41 | 1.96, 1.26, 1.27 | 1.02, 0.88, 0.83 |
| `fast:6,data=mixed,DRIFTSUM_THREADS=1`, floors | 3.37, 2.45, 2.34 | 3.11, 2.53, 2.42 | 1.00, 1.01, 1.01 |
| `open-2:12,data=mixed`, ms | 95.0, 66.3, 69.5 | 96.0, 65.4, 72.9 | 1.003, as without |

**`shards` misses its goal of 0.60, which the prototype met.** That coded every frame, and sent 0.52 of the bytes. Here 128 ranks and 16 agents share
the cores, frames wait for threads, and so the policy rests for a part of the time. It is probably too shy there: an agent's processor time for a gigabyte
*fell* with coding, from 4.1 s to 3.0, since a byte costs the kernel more than it costs `patched`. The next thing to try is to go on coding whenever that
time has fallen, which a thread's clock can tell.

## When are processors the limit?

A rate can't say, since a busy processor looks like a slow link. The policy asks a socket instead how many of the bytes in flight TCP has yet to deliver.
The rest wait for a thread at one end or the other.

**A wrong guess:** that the share waiting for links would be near 0 where links have no queue. Its deciles were 0.08 to 0.29 on unshaped links, and 0.81 to 0.96 on `slow-host`.
The first policy began after one period above 0.5, and went on above 0.25. It coded a quarter of the bytes away on `fast` with one thread, and was 10% slower
for it, in one run. Now the average must pass 0.5 too, and coding goes on above 0.4. `shards` lies between the two kinds, at 0.10 to 0.44.

## Zeros hid a slow NIC

With no bound on the gain, a block of 1,024 zero bytes took 36, and the test of a NIC that is slow from the start failed: it sums zeros, and nothing
named the NIC. Counting such frames as larger than they are would have inflated every rate. So a payload is padded to a quarter of its length.
That also bounds the raw bytes behind a window, and the memory that a peer's frame can claim. Dense gradients gain at most about 3, so only sparse ones lose by it.

## Other decisions

- **Two CRCs.** The frame's is of the coded bytes, so the decoder sees no accidental damage. The one inside is the value's own from its making.
  A form that was damaged while it was coded would be refused for ever, so a broken lane has forms made again.
- **Backlogs stay in raw bytes.** Queues add and subtract sizes, which a changing estimate would unbalance. The transport converts at its edge.
- **Off by default with encryption**, since lengths show something of the data. **Off with RDMA**, which is chosen to spare the processors.
- **Not done.** The simulator charges nothing for coding, and its fault seeds run without it. Nothing was timed on ARM, for which `BitPacker8x` has no vector code.

## The gain through PyTorch, and the rules as shipped

`python benchmarks/compression.py --mbit N` sums one block of distilgpt2's gradients through PyTorch, on four of the lab's hosts. These are shares of the
figures without compression, from one run each of a development build on a busy 32-core AMD EPYC. Sums over more ranks have longer mantissas, so the second row then gains less.

| values | 500 Mbit/s: bytes | time | 2 Gbit/s: bytes | time |
|---|---|---|---|---|
| float32 | 0.87 | 0.86 | 0.87 | 0.95 |
| bfloat16 summed in float32 | 0.50 | 0.52 | 0.48 | 0.55 |
| bfloat16 | 0.76 | 0.75 | 0.76 | 0.84 |
| float16 | 0.95 | 0.99 | 0.96 | 0.99 |
| a broadcast of float32 weights | 0.84 | 0.86 | 0.91 | 0.98 |

The sender chooses for each frame, by the rate of the slower host's NICs together.

| rate | coder |
|---|---|
| under 0.64 Gbit/s | `planes`: a Huffman code for each byte of a number |
| under 24 Gbit/s | `patched`: each block of 256 numbers is packed to the bits that it needs |
| higher, or not known yet, as early in a job's first large call | none |

Nothing is compressed
- while frames wait for threads more than for links, unless that still moves more than the links could have carried;
- in a frame under 4 KiB, or one that would shrink by less than a 32nd;
- by a host that uses [RDMA](../../docs/operate/rdma.md).

Floats and integers of 2, 4 and 8 bytes are coded as such. Plain bytes, such as the state in a heal, are taken for float32 or bfloat16, whichever they look like.
No frame shrinks to less than a quarter, so even zeros show a slow NIC. A result is coded once for all its receivers, and a relay passes a frame on as it came. An agent keeps up to 32 MiB of values in coded form for that.
[The journal](lossless.md) has the reasons, and the lab's scenarios with and without it.

The simulator shrinks each frame by the factor that real gradients have for its coder and its number of terms. It charges no processor time for that.

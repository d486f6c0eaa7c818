# An RDMA transport, without RDMA hardware

**The problem.** TCP would take about 50 cores to fill 8 x 100 Gbit/s, and on InfiniBand it may not reach the fast NICs at all. We had no
such NIC. Soft-RoCE (rxe) in QEMU runs real verbs and a real RC state machine, so it can show that a lane is correct. It can't show
speed: a sum of 1 MiB takes 0.3 to 0.8 s there, on a busy machine. **So no choice below was made by measuring speed.** Each is an argument, which hardware
may yet refute. [The manual](../../docs/operate/rdma.md) says how to use and test the result.

## How bytes get across

| option | receive memory | what a peer can reach | why not |
|---|---|---|---|
| WRITE into a ring for each peer, as NCCL does | grows with peers | the ring, at any time | One held payload blocks its ring. A late write must be fenced before the ring is reused. |
| the receiver READs what a head announces | exact | all of a sender's registered memory, unless each frame binds a memory window | One more round trip, which the protocol would take for a queue. |
| the receiver posts a buffer for each announced frame | exact | that buffer | The same, and by TCP. |
| a shared receive queue for each class of size | bounded | a posted buffer | Three to five pairs for each lane and direction. It is the next thing to try if copying shows on hardware. |
| **SEND into one shared receive queue for each port** | **64 + 192 buffers of 1 MiB** | **a posted buffer** | Chosen. |

With SEND no key leaves a host, so the two demands on safety follow from ownership: posting moves a block into its queue, and only its
completion or the queue's end gives it back. The price is that a payload of 100 KiB holds 1 MiB until it is summed. A late rank can
leave a whole step's leaves waiting, so beyond 192 held buffers payloads are copied out.

The transport sits behind the interface that TCP's stripes already had: numbered frames in, numbered frames out, in any order. So acks
and small messages could stay on TCP, where they don't each take a buffer of 1 MiB, and a lane can start on TCP and change over in
mid-step. Falling back is then no separate mechanism: it is a lane that has not changed over. The cost is that tiny calls gain nothing.

There is a pair for each direction, set up by its sender. One for both would need a rule for who leads, and most lanes that only gossip
would get one too. Setting up is blocking code on a short-lived thread, since on RoCE connecting a pair waits for ARP.

## Sending a rank's input without a copy

TCP copies inputs into the socket, because a frame that was hedged on another rail can outlive its call. A device reads the input when
it sends, and again for each retransmission. By then the rank may have written its next gradients there.

| option | why not |
|---|---|
| copy inputs | With one rank a host in each group, that is half of all bytes sent. |
| hold the rank's answer until the device is done | The slow rail would hold up the step, which is what hedging is there to prevent. |
| trust the fabric's own CRC, and argue that nobody uses such a frame | A receiver that lags in an old view might. The argument would have to be made again for each new collective. |
| checksum when posting, and break the lane on a mismatch | Safe, but it would reset a slow lane again and again. |
| **the same, but let the receiver drop the frame if its step is committed** | Chosen. The node has one method for it, which says nothing of RDMA. |

It does happen. While a rail dropped out for 1.2 s at a time, 14 frames arrived garbled, all were of committed steps, and no lane broke.
On a rail at a tenth there was none, against our guess: rxe reads a small frame at once, and the packets then wait in the queue.

## Receives that never complete

A pair that ends in mid-message has taken a receive from the shared queue, and nothing says which. The specification has an asynchronous
event for draining such a pair, but as far as we know rxe doesn't return the receive even then. Guessing from the order of completions
took three special rules. Instead each port counts ended pairs. After 32, which could have taken half of the queue, it makes a new queue
and breaks the old one's lanes, which are dialled again. Safety doesn't depend on the count.

An independent reading found the memory argument sound, and **a livelock here**: the pairs that a replacement ended were counted against
the next queue. With 32 or more peers on a port, which takes hundreds of hosts, every lane would have broken twice a second for ever.
Four guests could never have shown it. A test now opens 76 lanes from a port to itself. The same reading noticed that a frame without a
payload is a well-formed empty leaf, so a garbled one is now turned into a ping before the node routes it.

## The ack timeout

It was 268 ms, so that a pair would give up after 2 s, as a TCP lane does. We knew that a rail at a tenth queued for longer than that, and
**wrongly took it for harmless**, until that rail's test failed on a busy machine. TCP's timer follows the round trip. A device's is fixed,
and when it fires, all that is unacknowledged is sent again, into the same full queue.

Host 1's rails at 10 and 1 Mbit/s, over 12 or 13 steps, one run each, at a load that fell from about 220 to 110 on 32 cores:

| timeout | packets that the slow rail received twice | its retries | its packets sent, over the other rail's |
|---|---|---|---|
| 268 ms | 930 | 140 | 0.52 |
| **1.07 s** | 2 | 1 | 0.25 |
| 4.3 s | 0 | 0 | 0.17 |

The repeats are gone at 1.07 s. The last column also follows the load, since the slow rail is kept full however long a step takes. At 4.3 s
a pair would get one retry before the rule of 5 s ends it, which is too few for a RoCE fabric that loses packets. The price is that
a dead path takes a pair down after 5 s and not 2. No step waits for that, since its frames are hedged.

## Smaller things

- **Bindings are written by hand**, for 20 calls, and checked once against `verbs.h` with a C compiler. Every crate that we looked at needs
  libclang to build, and the one that we tried, `sideway`, wraps neither shared receive queues nor completion events.
- **Ports are found in sysfs**, not by verbs. That needs no `unsafe`, and a made-up tree is the only way to test InfiniBand here.
- **A registration is attached to its block or segment**, not cached by address. So it can't go stale when an address is reused.
- **Segments are registered in windows of 8 MiB.** Arenas are mostly addresses without pages, and registering one whole would claim them.

## What to look at first on hardware

1. Time spent registering in the first steps. Every block is registered by itself, with each device that it meets.
2. `rnr_nak_retry_err` and `out_of_buffer`. 64 buffers last 0.6 ms at 100 Gbit/s, with payloads of 110 KiB.
3. The CRC, which reads each payload once at each end. The receiver's pass also brings the bytes into the cache for the sum.
4. Relaxed PCIe ordering, which matters on AMD hosts, and needs `ibv_reg_mr_iova2`. And a setting for the traffic class.
5. The loop. It still handles every frame's head, and every ack by TCP.

## What GPUDirect would take

Registering device memory is the small part: the rank exports a dma-buf and passes its descriptor as it passes a segment, and the agent
calls `ibv_reg_dmabuf_mr`. Then leaves could leave straight from the GPU, where a group has one rank a host. But:

- The agent could not checksum them, so garbled late reads would go unnoticed. The rank would have to keep an input unchanged until the
  device is done with it, which means double buffers, or a kernel would have to work out the CRCs.
- Sums are made on the processor, in host memory. That suits receiving into a shared queue, and only results would be copied to the GPU.
  Summing on the GPU needs a CUDA context in the agent, kernels with the same bits, and a flush before they read what a NIC has written.
- Receiving results in place needs WRITE, and so keys that are revoked before the buffer is handed back: memory windows of type 2.

So the first step is sending from the GPU, which saves one of two staging copies.

## What EFA would take

EFA has no reliable connections. Its SRD pairs (`efadv_create_qp_ex`) are reliable datagrams of at most 8 KiB or so, in any order, with one
pair for all peers and an address handle for each. Lanes already reorder frames, but the transport would have to cut frames into
datagrams and put them together, with a copy, or else use EFA's READ and WRITE, with keys. Tags would count by frame number and not
by arrival. No error would take a lane down, so it would need a timer. libfabric's `efa` provider does the cutting, and would be the sensible
base: a third `Transport`, about as large as this one. Nothing emulates EFA, so it has to be written on AWS.

## Memory, and the tests

- **Sending copies nothing.** Ranks' inputs, partial sums and results are sent from where they lie.
- **Receiving takes 64 buffers of 1 MiB for each port,** however many peers there are. A payload of 256 KiB or more is summed or passed on
  right where it arrived. Up to 192 more buffers may be held that way. Beyond that, and if they are smaller, payloads are copied out.
- **A peer can reach nothing but a buffer that was posted for it.** Only SEND is used, and no memory has any remote right.
- **No late write can land in reused memory.** A buffer leaves its queue only with its completion, or after the queue and all its
  pairs have been destroyed. [`verbs.rs`](../../crates/agent/src/net/rdma/verbs.rs) has the argument, and all the `unsafe` code.
- **A late read changes no sum.** On a slow rail, a device may read an input after its rank has taken it back. The payload then fails
  its checksum and is dropped. If its step is not over at the receiver, the frame is refused, and sent again.

Four emulated hosts with two rails each never stop summing, and check every byte. Meanwhile a rail drops to a tenth, dies, or drops out
for a moment; a host is killed, paused or loses its power; lanes are cut again and again; and hosts lack a device, the library, lockable
memory or IP addresses on their rails.

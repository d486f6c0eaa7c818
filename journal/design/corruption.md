# How can a flipped bit become a crash, and what does that cost?

## The problem

Only the hop between two agents had a CRC. An independent check flipped bits in operands that waited in an agent for a late rank, and every
rank got the same wrong sum, with no error. Comparing the replicas' states can't find that, since they all agree.

## The decision

Every value has a CRC-32C from its making, which is compared after its last use. [The manual](../../docs/internals/agent.md#corrupt-memory) has the rules and what
they leave out. The arithmetic is in `crates/ipc/src/checksum.rs`, and the agent's part in `crates/agent/src/memory/corruption.rs`.

| question | chosen | not chosen, and why |
|---|---|---|
| A rank doesn't know where its input will be sliced | It sends the CRC of every *prefix* that ends on a 4 KiB block. The agent reads at most two part blocks more for a slice, and the same reading gives the frame's CRC | One CRC of the whole input, compared at the end: other hosts may have committed by then. A table in shared memory: a call on a shared array would need a descriptor and memory, and could fail for lack of them |
| A rank copies its result in other pieces than the agent stored | Each side shifts each piece's CRC to its place in the whole and XORs them, in any order and on any thread. One number crosses the socket | `crc_fast::checksum_combine` builds matrices at each call. Ours is a few multiplications from a table, and a test compares the two |
| A frame is sent from damaged memory | The receiver's check is the check after use, which covers `sendfile`, RDMA and the kernel's buffers at no cost. When any lane breaks, the sender checks each value once more before sending it | Checking at every send reads a result once for each peer. Never checking sends the same bad frame for ever |
| GCM's tag vouches for whatever was in memory | Encrypted frames carry the CRC too: 4 bytes more | A check before encrypting, and a new CRC after decrypting, leave a window at each end |
| A frame is sent again after its call has ended, from an input that the rank has reused | An input's checksums stop counting just before its `Done` is sent | |
| A bad result has overwritten an input of which there is no copy | The rank checks before it copies, and again after. If only the second check fails, it aborts | One pass is about 10 ms quicker (below), but an error would leave an array that is neither input nor result, and a retry would sum it |
| A heal's pieces wait in shared memory before and after their calls | One CRC of the whole state, in the first broadcast | |

## Wrong guesses

- **That an input's CRC could be taken from the caller's array, just after the copy.** Programs do put one array into several calls at once, if they only measure time. Then a result
  lands between the copy and the CRC, and a healthy host would be blamed. The CRC must be of the very bytes that were copied.
- **That going through a buffer in the L1 cache would be free.** Reading and writing no longer overlapped, and a call of 280 MB took 92 to 109 ms. Taking the
  CRC from the caller's array took 77 to 85. Storing each cache line twice, to shared memory and to that buffer, takes 81 to 84, and is what we do.
- **That a failed call can always restore its array from the copy of the input.** The flip that failed the call may be in that copy. Now only the parts that
  early results overwrote are restored, and they are checked.
- **That a flip in an input fails its call on every rank.** The first test said so, and failed once. A host may acknowledge a slice that only it needs before it has
  computed and checked it. Its peers then complete a `reduce_scatter` or a `gather` with their own parts, as if its agent had died just after the commit.

A write to a shared array in flight can't be told from a flip there. It is by far the likelier, so it has its own message and exit code, and no host is blamed.

## The cost

On a quiet 32-core EPYC, with release builds of the commits just before and after the change, in five alternating runs: `driftsum bench` with 4 ranks on 2 hosts over
loopback, where processors are the only limit.

| call | before | after | medians |
|---|---|---|---|
| 4 KiB | 107 to 132 µs | 126 to 133 µs | 1.01 times |
| 1 MiB | 1.69 to 1.90 ms | 2.03 to 2.47 ms | 1.26 times |
| 280 MB | 110 to 122 ms | 128 to 139 ms | 1.22 times |
| 280 MB, shared | 79 to 82 ms | 123 to 124 ms | 1.53 times |

So a shared array has lost most of its lead over an ordinary one. [One pass](one-pass.md) has since put every CRC into the loop that adds or copies its bytes.

The rest of this section has ranges of three alternating runs, on a busy 32-core EPYC with AVX-512, with the development profile (`opt-level = 2`). They show sizes, and not small differences.

`driftsum bench`, with 4 ranks on 2 hosts over loopback, so that processors are the only limit:

| call | before | after |
|---|---|---|
| 4 KiB | 73 to 105 µs | 76 to 81 µs |
| 4 KiB, shared | 79 to 102 µs | 85 to 104 µs |
| 280 MB | 61 to 84 ms | 81 to 84 ms |
| 280 MB, shared | 44 to 72 ms | 70 to 97 ms |

In the quietest runs the large calls took about 15 and 25 ms more. A shared array pays most: nobody read it before, and its whole result is copied after the
commit. Without the check before that copy it took 60 to 61 ms, against 65 to 76 with it and 43 to 51 before. An asynchronous call on a shared array now returns only once
it has read the array, though the network starts after the first 256 KiB.

`cargo bench -p driftsum-agent --bench sums`, one thread, float32, for each slice of 256 KiB:

| operands | in the cache, before | after | from memory, before | after |
|---|---|---|---|---|
| 2 | 9 to 11 µs | 26 to 46 µs | 48 to 56 µs | 70 to 82 µs |
| 4 | 20 to 24 µs | 48 to 84 µs | 55 to 90 µs | 137 to 151 µs |
| 8 | 44 to 52 µs | 92 to 161 µs | 123 to 134 µs | 165 to 292 µs |

At best that is the CRC's own speed in the cache, 50 GB/s, over the operands and the sum. The table overstates the loss for a sum that is sent, whose CRC used to be a pass of its own.
To do better, the CRC would have to be folded in the registers that hold the operands.

## How we know that it works

`tests/api/test_corruption.py` flips bits in real processes: in the copy of an input for each collective, in operands and partial sums that wait, in sums that wait to be
sent, in results, and at random during training. `memory/corruption/tests.rs` does so for each kind of value and each use. No test flips a bit under RDMA, whose frames get
their CRC from the same function, and are checked by the same one.

## Each check, and what follows it

| bytes | get their CRC | are checked |
|---|---|---|
| a rank's input | as the rank copies it, or at the call if it is a shared array | by the agent, each time that it adds, sends or stores a slice |
| a sum | from the registers that hold it | as it is added to another |
| a frame, also if relayed, compressed, encrypted or sent by RDMA | with the value that it carries | by its receiver, who refuses it or hangs up if it is wrong. The sender then checks its own copy |
| a result | from those of its slices | by the rank, as it copies it, or before it is [borrowed](../../docs/reference/api.md#borrowed-results). If an error must leave the array as it was, and no copy of the input could restore it, also once before that |
| a result in place | the same | by the agent, as it stores it in the array |
| the state in a heal | when `save` returns | before `load` is called. If it is wrong, the attempt is aborted |

| what was found | the agent's log says | its exit code | its ranks get |
|---|---|---|---|
| corrupt memory | `memory is corrupt`, and where | 86 | `AgentLost`. Outside an iteration their arrays are as they were |
| a shared array that changed during its call, by a write or by a flip | `a shared array changed` | 87 | the same. That call's error says so, unless its result is in place |

A rank prints `memory is corrupt` and aborts if its array has been partly overwritten and can't be put right: if a bit flips in a result between the rank's two checks,
or in the part of an input's copy that must restore the array of a failed call.

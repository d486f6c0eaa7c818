# How few times can a sum touch its bytes, with every CRC kept?

## The problem

A profile of `open-2` gave sums 21% of an agent's time and CRCs 20%, and each waited for memory in turn. Then [the check for corruption](corruption.md) added a CRC
after each operand's last use, and calls that processors limit became 1.2 to 1.5 times slower.

## The decision

A sum is one loop ([`arithmetic.rs`](../../crates/agent/src/memory/arithmetic.rs)). It loads 256 bytes of each operand, prefetches 4 KiB ahead, folds the registers into that operand's CRC,
adds them, folds the sum into its own CRC, and streams it past the cache. The tree is a postfix program whose top stays in registers. The same loop can write over an operand,
and save that operand elsewhere. Copies and bare CRCs are built from the same parts ([`pass/`](../../crates/ipc/src/pass/mod.rs)), in the ranks too.

The loop is generic over a *form*, which supplies only loads, stores and the fold. The arithmetic is plain Rust on arrays, which the compiler vectorises for each form. In the
AVX-512 form for float32 the disassembly keeps two operands and their sum in registers throughout.

One thread of a busy Zen 5 EPYC, in µs for 256 KiB of float32. The first row is from [the earlier page](corruption.md#the-cost), in another sitting and at `opt-level = 2`, so it shows only the size of the gain.

| operands | 2, in the cache | 4 | 8 | 2, from memory | 4 | 8 |
|---|---|---|---|---|---|---|
| before | 26 to 46 | 48 to 84 | 92 to 161 | 70 to 82 | 137 to 151 | 165 to 292 |
| **AVX-512** | 21 | 44 | 93 | **29** | **67** | **129** |
| AVX2 with VPCLMULQDQ | 31 | 57 | 139 | 37 | 72 | 179 |
| AVX2 with PCLMULQDQ | 84 | 156 | 295 | 113 | 194 | 365 |
| portable | 129 | 236 | 506 | 219 | 450 | 584 |

A bare CRC takes 4.8 in the cache, so two operands and their sum can't take under 14. A copy with its CRC takes 5.0 in the cache, and 15 from memory. The carry-less multiplier
is the limit: this processor takes two cycles for one of any width, which is why the narrow forms look so bad here. They have not been timed on the processors that need them, and
nothing has run on ARM.

## What failed

**Strips through the L1 cache.** The first version kept the old kernels. It summed 4 KiB into scratch space, took the operands' CRCs, and then streamed the strip with its CRC
([the patch](one-pass-strips.patch)). `test_training_stays_right_while_bits_flip_at_random` got a wrong sum from it in its first run. A strip had no CRC while its thread waited for
memory, which was most of the time, and scratch space is always at the same address, so a flip there is the likely cause. In registers there is no such place. Only the sums of subtrees
that wait for a sibling lie on the stack, 256 or 512 bytes each, for nanoseconds.

**The library's CRC.** `crc-fast` can't take bytes from registers, or store them. So the fold is ours on x86, and a test compares every form with the library at every alignment.
The portable form still uses it.

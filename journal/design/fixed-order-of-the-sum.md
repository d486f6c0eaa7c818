# Why the order of the sum is fixed

**The problem.** Floating-point addition isn't associative. If hosts added contributions as they arrived, a partial sum's
bits would depend on who was late, and on which host did the adding. Then a slice couldn't be computed twice, or handed to
another owner in mid-step, without hosts first agreeing on whose copy counts. Rerouting would need agreement, and no run
could be repeated.

It is no small effect. We summed 4,096 ranks of 20,000 standard normal float32 values in NumPy, in rank order, and again
with rank 100 moved to the end, as if it were late. **91% of the elements changed.**

**The options**, with their relative RMS error against float64 on that data:

| order | error | same bits whoever is late | can hosts add in parallel |
|---|---|---|---|
| as they arrive, one by one | about 1.2e-6 | no | yes |
| by rank, one by one | 1.2e-6 | yes | no: a late rank holds up every addition after it |
| pairwise by index, within hosts and then over hosts | 9.5e-8 | yes | yes: a late rank holds up one addition on each level |

We did not try exact accumulators, which give the same bits in any order, because their partial sums are several times wider
on the wire.

**The choice** is pairwise. Every aligned block of 2^k hosts is a subtree, so a flat exchange and one in rows give the same
bits. A missing rank keeps its position and its sibling moves up, so a result depends only on the layout and the members.
`driftsum.reference_sum` is the definition, and `tests/test_sum.py` holds every type and operation to it.

**16-bit floats**, on the same data in float16:

| rounding | error |
|---|---|
| one by one, in float16 | 9.4e-3 |
| pairwise, at every node | 7.8e-4 |
| pairwise in float32, once at the end | 2.1e-4 |

We round once. The price is that partial sums of 16-bit floats take twice the bytes of the inputs.

**What an order alone doesn't fix.** Which NaN comes out of an addition depends on the processor and on the order of its
operands, and NumPy leaves open which of 0 and -0 is the least. So every NaN in a result is one canonical NaN, and -0 is
below +0.

**A limit.** The tree follows the layout. The same ranks, spread differently over hosts, give other bits.

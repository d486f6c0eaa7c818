# `Replica` trained wrongly under sequence parallelism, and with `channels_last` and a fused optimizer

Status: fixed

**How it showed.** With no fault, 293 of 296 weights differed from one process's in the first case, and all 514 in the second.

**Cause.** A gradient's placements and strides were lost in its bucket. A partial sum was taken for a whole one, and a fused optimizer walked two layouts side
by side.

**Fix.** In 7aff0b9: a gradient is redistributed to its parameter's placements, and handed back with its parameter's strides.

**Test.** The layout *tp* and the cases *channels_last* of `tests/test_one_process.py`.

**Cost.** None known.

**Attempts to break it.** An independent check read the fix, and found nothing. It had no GPU.
A later check converted a model to `channels_last` after making the `Replica`, and to it, from it or to float64 between loops. It also went back to a checkpoint with fused Adam. On the CPU, all six cases gave one process's bits.

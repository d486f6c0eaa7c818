# Accelerate trained the second phase from the first phase's automatic checkpoint

- **Found by** an independent check with generated scripts.
- **Seen.** 9 steps for 15, other weights, and exit 0. The script had left out the phase that its own checkpoint had behind it, and `DRIFTSUM_CHECKPOINTS` had an older one. The last release did the same.
- **Cause.** The two were compared only within one call of `epochs`, and a call was known by its number in the process.
- **Fix.** They are compared by phase, step and epoch, and [a phase is the same `Replica` in every launch](../../design/phases-under-accelerate.md).
- **Cost.** A few empty attempts for each call that is left out.
- **Test.** Its reproducer.

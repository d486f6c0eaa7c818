# Under Accelerate, calls of `epochs` with equal counts were not told apart

- **Found by** an independent check of the adapters' fixes.
- **Seen.** A script that resumed by making all its calls again went on in the first, if that had the count of the checkpoint's. After a `break` and `load_state`, a new phase of the same count began at the checkpoint's epoch. Both were as in the last release.
- **Cause.** A script that leaves its finished rounds out, or rolls back, makes the same calls.
- **Fix.** The datasets' lengths tell calls apart too. If a doubt remains, the call raises before it trains, and asks for `phase=`. See [the design](../../design/phases-under-accelerate.md).
- **Cost.** The scripts of W2 and W11, which the last release ran, now need `phase=`.
- **Test.** Its reproducer, and `tests/frameworks/test_phases.py`.
- **What is left:** [the phase after a finished one](../open/F8-the-next-phase-may-pass-for-more-epochs.md).

# Under Accelerate, a replacement that left a phase out never joined

- **Found by** an independent check with generated scripts.
- **Seen.** It ran the script's last lines with the first phase's weights, and failed at every restart. The last release did the same.
- **Cause.** A call of `epochs` was known by its number in the process.
- **Fix.** A replacement's `load_state` reads the checkpoint's place, and [the calls that it leaves out are made as empty ones](../../design/phases-under-accelerate.md).
- **Cost.** A replacement reads one small file.
- **Test.** Its reproducer, and `tests/frameworks/test_phases.py`.
- **What is left:** [equal phases without `phase=`](../open/GS8-a-replacement-that-leaves-an-equal-phase-out.md).

# Each `fit`, `train` or `epochs` keeps another copy of the weights

- **Found by** an independent check of the adapters' fixes.
- **Seen.** 441 to 1107 MiB in 16 rounds of a 36 MiB model. Heals and automatic checkpoints grow alike.
- **Cause.** A replacement runs the lines after each finished loop again, and needs that loop's weights.

**Fix.** The last two stages' states are kept, and older ones within 128 MiB. See [the design](../../design/replays-and-hooks.md).

**Cost.** They include the optimizer's state. For older stages see T21.

**Test.** Its reproducer.

# Each `fit`, `train` or `epochs` keeps another copy of the weights

- **Found by** an independent check of the adapters' fixes.
- **Seen.** 441 to 1107 MiB in 16 rounds of a 36 MiB model. Heals and automatic checkpoints grow alike.
- **Cause.** A replacement runs the lines after each finished loop again, and needs that loop's weights.
- **Why it is open.** Dropping any copy brings F1 back, in which a finished model is overwritten in silence. Files would only move the growth to each host's disk. Neither was built. Train many rounds as the epochs of one call.
- **Test.** Its reproducer.

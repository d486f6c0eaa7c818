# A callback's plain state starts again in a replacement

Status: open

**Found by** an independent check of what the project admitted.

**How it shows.** A callback counts batches, to warm a loss's weight up. In a replacement it counts from 0, and the weights change in silence. P200.

**When.** One kill. A callback's plain variable starts again in the replacement only. Other weights, exit 0, no warning.

**Fix to try.** Compare plain attributes of the script's own callbacks and module between donor and replacement. Carry those on which all ranks agreed, or refuse.

**Test.** `tests/reproducers/known/callbacks_state_starts_again.py`, expected to fail.

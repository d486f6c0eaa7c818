# A broadcast gives a replacement its own value

Status: open

**Found by** an independent check of what the project admitted.

**How it shows.** Rank 0 works a class weight out in `setup`, and broadcasts it. Rank 1's replacement gets its own placeholder. P200, P14.

**When.** One kill, defaults. A framework's `broadcast` in `setup` or at an epoch's start gives the replacement its own placeholder: 1.0 for 2.556. Other weights, exit 0, no warning.

**Fix to try.** Keep those broadcasts' results in the history, as `record` does, and give them to a replacement before it sets up. One that has no record must raise. A call must never return a rank's own input as a result.

**Test.** `tests/reproducers/known/replacement_gets_its_own_broadcast_in_setup.py`, `tests/reproducers/known/replacement_gets_its_own_broadcast_at_an_epochs_start.py`, expected to fail.

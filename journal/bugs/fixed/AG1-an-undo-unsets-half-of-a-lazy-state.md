# An abort set half of a callback's lazy state back to None

Status: fixed

**Found by** an independent check of the repairs to the adapters.

**How it showed.** A callback set a tensor and a number, both None before, in the step of a kill. The survivor then failed with `TypeError`, and so did each rank in turn. d2df974d was right.

**Cause.** The undo of plain numbers put None back for the number, and left the tensor.

**Fix.** An owner's public attributes that were None go back together, or not at all (`_frameworks/numbers.py`).

**What is left.** A neighbour that is private or didn't exist is not looked at. That counts with K9.

**Test.** `tests/reproducers/scripts/lightning_undo_sets_half_of_a_lazy_state_to_none.py`.

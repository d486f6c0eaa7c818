# An abort set a lazy cache back to None, and left the flag that guards it

**Found by** an independent check of the repairs to the adapters. The fix of US4 caused it. d2df974d was right.

**How it showed.** A module made a tensor and a number in the step of a kill, and set a flag. The repeated step raised `TypeError`, and so did each replacement in turn.

**Cause.** The undo put None back for both. It never puts a flag back, since that may stand for an open file or a hook.

**Fix.** Data that were None stay, with their numbers, if the owner's flags, its private attributes that were None, or the lengths of its dicts and sets have changed too (`_guards` in `_frameworks/numbers.py`).

**Cost.** Such an owner keeps what the aborted step has set, as it did before the fix of US4.

**What is left.** A number that was None, with no data beside it, still goes back whatever guards it. That counts with K9.

**Test.** `tests/reproducers/scripts/lightning_undo_unsets_a_cache_that_a_flag_guards.py`.

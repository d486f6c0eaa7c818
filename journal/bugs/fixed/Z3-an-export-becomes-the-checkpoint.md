# A state that is changed after training may become the checkpoint

At first: weights that an export had scaled became the last commit's checkpoint.

**Found by** an independent check of the fixes that keep the last copy. It was a regression.

**How it showed.** After an exception or SIGTERM in the export, the next launch exported 0.05 for 1.0.

**Cause.** A rank saved after an error, and as the interpreter ended on a host that leaves. By then a program may have put its state to another use.

**Fix.** Both saves are undone, and so is that of a Rust drop. Only `close()` saves after SIGTERM, as in the last release. It would still save a state that was changed before it.

**Test.** Both reproducers.

**Cost.** [B7](B7-only-close-saves-after-sigterm.md) was open again, until its second fix.

**Second fix.** If the notice came before the last commit, `close()` compares the state with that commit's CRC, and leaves a changed one unsaved (`tests/launcher/test_notice_saves.py`).

**What was left.** If it comes later there is no CRC: `copies/close_after_an_export_saves_the_exported_state.py`. That program makes the same calls as one that leaves its state alone, whose last copy must be saved. Only a pass over the state at every commit could tell them apart.

So no rule serves both without that cost. The program breaks the API's rule that only `update` and `load` change the state. To export a copy, or to close first, is safe.

**Tried.** A build whose `close()` saves only with a CRC passed the reproducer. The same program without the scaling then made all its 20 commits again. To skip the save only where the launcher would exit with 0 is no better: it exits with 143 if the ranks work on for 10 s after `close()`, which nobody knows yet.

**Third fix.** That build's rule after all: `close()` saves only a state that has its commit's CRC. A program that wants its last commits kept calls `save_now()` after its loop. See [the decision](../../design/which-state-is-saved.md).

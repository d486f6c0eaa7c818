# Weights that an export had scaled became the last commit's checkpoint

**Found by** an independent check of the fixes that keep the last copy. It was a regression.

**How it showed.** After an exception or SIGTERM in the export, the next launch exported 0.05 for 1.0.

**Cause.** A rank saved after an error, and as the interpreter ended on a host that leaves. By then a program may have put its state to another use.

**Fix.** Both saves are undone, and so is that of a Rust drop. Only `close()` saves after SIGTERM, as in the last release. It would still save a state that was changed before it.

**Test.** Both reproducers.

**Cost.** [B7](B7-only-close-saves-after-sigterm.md) is open again. It loses a commit that can be computed again.

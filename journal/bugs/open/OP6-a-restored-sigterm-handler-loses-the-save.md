# A script that puts its SIGTERM handler back loses the save

Status: open

**Found by** an independent check of the operator's tools.

**How it shows.** After `old = signal.signal(SIGTERM, x)` and `signal.signal(SIGTERM, old)`, a scheduler's signal ends the ranks at once.

**Cause.** Python doesn't know of the native handler, so it puts the default back. Only `init` installed ours.

**Test.** `tests/reproducers/checkpoints/restored_sigterm_handler_loses_the_save.py`, expected to fail.

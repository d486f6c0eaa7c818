# A script that puts its SIGTERM handler back loses the save

**Found by** an independent check of the operator's tools.

**How it showed.** After `old = signal.signal(SIGTERM, x)` and `signal.signal(SIGTERM, old)`, a scheduler's signal ends the ranks at once.

**Cause.** Python doesn't know of the native handler, so it puts the default back. Only `init` installed ours.

**Fix.** A rank that finds the default installs the handler again, at each entry and about once a second.

**Test.** `tests/reproducers/checkpoints/restored_sigterm_handler_loses_the_save.py`.

**Cost.** A few system calls in an iteration. A signal that comes within that second still ends the rank at once.

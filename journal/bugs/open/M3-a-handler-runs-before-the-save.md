# In long work between iterations, a SIGTERM handler that exits may run before the save

Partly fixed. At first: a scheduler's SIGTERM ran the program's handler before the save.

**Found by** an independent check of the operator's tools.

**How it showed.** A handler that calls `sys.exit` left nothing saved.

**Cause.** A rank put the signal off only if the program had no handler.

**Fix.** In a job with a folder, the handler that is installed at the first iteration is put off too. One that is installed later runs at once.

**Test.** Its reproducer.

**Cost.** A SIGTERM for one rank alone reaches its handler a second late.

**Second fix.** Each entry puts the present handler off, at the cost of one system call (`tests/launcher/test_notice_saves.py`).

**What is left.** A handler still runs after `patience` between iterations, for [Z5](Z5-a-rank-waits-for-its-deferred-handler.md)'s sake: `copies/handler_exits_in_a_long_evaluation.py`, expected to fail. From outside, an evaluation looks like a wait for that handler.

A build with no such limit kept all 20 commits here, and 0 of 20 in Z5's reproducer. Three ways to tell the two apart were thought through: each can save a wrong state, or hangs a program that works today. See [the design](../../design/which-state-is-saved.md). It takes a signal to the rank itself, as Slurm sends.

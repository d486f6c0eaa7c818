# A fork server's child ignored an early `terminate()`

**Found by** an independent check of the latest fixes. It was a regression.

**How it showed.** `join()` hung after `start()` and `terminate()`, in a rank that had imported `driftsum.torch`.

**Cause.** The child had the server's handler, which does nothing, until its hook had run.

**Fix.** The server blocks SIGTERM while it forks, and the child unblocks it once its handler is restored.

**Cost.** None.

**Test.** `tests/reproducers/folders/fork_servers_child_ignores_an_early_terminate.py`.

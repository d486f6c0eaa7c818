# A drain ended the whole training, with 0 everywhere

**Found by** an independent check of the operator's tools.

**How it showed.** The script called `replica.stop()` on SIGTERM.

**Cause.** A drained host's ranks could train on after their signal, so their `stop()` counted for all.

**Fix.** They never enter again. One that tries gets `ConfigError`.

**Test.** Its reproducer.

**Cost.** A drained program that handles SIGTERM by training on ends with a traceback.

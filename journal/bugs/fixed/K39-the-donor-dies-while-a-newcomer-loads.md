# The donor died while a newcomer loaded, and the state was given up

**Found by** an independent check of the known bugs.

**How it showed.** The newcomer had the whole state, finished loading, and got `StateLost`.

**Cause.** The formation did not wait for its `Loaded`.

**Fix.** A rank that may have been sent the whole state keeps its agent unsettled until it says how that has ended. A first version counted it from its entry, and seed 28000000037 hung: the transfer waited for the formation, and that for the transfer.

**Test.** Its reproducer.

**Cost.** A formation waits for a slow `load`.

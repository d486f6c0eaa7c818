# A save after a forward pass of FSDP2 could not be loaded

**Found by** an independent check of the fixes to `Replica`.

**How it showed.** The save returned true, and the load said that it was of another optimizer.

**Cause.** The modules held their gathered parameters, so the optimizer's got no names.

**Fix.** The names come from the parameters that last.

**Test.** The reproducer.

**Cost.** None. A file that was written so is still refused.

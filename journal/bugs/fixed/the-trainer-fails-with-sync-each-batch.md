# The Trainer failed with `sync_each_batch`

**Found by** running each option of the two trainers beside the plain framework, and with kills.

**How it showed.** The first training step raised "wrap every backward() of an iteration but its last in no_sync()".

**Cause.** That option averages after each batch, and `Replica` averages once in a step.

**Fix.** The adapter drops the option, which changes no result.

**Test.** `tests/frameworks/test_options.py`.

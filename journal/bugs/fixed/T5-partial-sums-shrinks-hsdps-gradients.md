# `partial_sums` shrank HSDP's gradients

**Found by** an independent check of `Replica`.

**How it showed.** With float16 and a replica out, the mean was 0.5 for 1.0.

**Cause.** The wrapper of HSDP's all-reduce took the user's setting for a sign that another wrapper had rescaled.

**Fix.** It always rescales, and is never installed twice.

**Test.** The reproducer.

**Cost.** None.

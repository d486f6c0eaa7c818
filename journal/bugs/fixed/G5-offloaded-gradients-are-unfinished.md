# Under HSDP with offloading, `backward()` returned before the gradients were on the CPU

Status: fixed

**Found by** an independent check of the code for CUDA.

**How it showed.** By reading. On a CPU, nobody had waited for 72 of 72 copies, against none on Gloo.

**Cause.** FSDP2 waits for its copies in its own last callback. Ours, which starts them, runs after that.

**Fix.** Our callback waits for the copies that it has started.

**Test.** `tests/reproducers/gpu/hsdp_offload_leaves_copies_unawaited.py` shows the cause on a CPU. Its twin for a GPU has not run.

**Cost.** With offloading, each layer's copy ends before the next begins.

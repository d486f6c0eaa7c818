# `nccl-check` passed a plugin whose closed lanes still write

Status: fixed. Found by an independent check of the plugin for NCCL.

**How it showed.** With writes 0.5 ms after the close, 15 of 15 checks said that every byte was right.

**Cause.** A late write has its message's own bytes, and the drill never used a slot for anything else.

**Fix.** After each move, the drill waits until the lanes have closed, fills the open receives' slots with a guard, waits for 1 to 32 ms, and checks the guard.

**Test.** `tests/reproducers/gpu/nccl_check_passes_a_late_writer.py`: 0 of 5 checks pass, and 5 of 5 with a sound plugin.

**Cost.** The drill makes fewer moves in its second.

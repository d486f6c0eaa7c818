# A later communicator took fused NICs for physical ones

**Found by** reading NCCL's source beside the plugin's, and then seen on loopback.

**How it showed.** Three communicators in turn found 2, 3 and 4 physical NICs, so their rings could differ from a new process's.

**Cause.** NCCL unloads a plugin with its last communicator, and counts all devices that it then finds as physical. The wrapped plugin stays loaded, and keeps its fused devices.

**Fix.** NCCL sees only the fused devices that it has made since it last loaded the plugin (`fused.rs`). One that the wrapped plugin has already is used again.

**Test.** `tests/reproducers/gpu/plugin_passes_fused_nics_for_physical_ones.py`.

**Cost.** None.

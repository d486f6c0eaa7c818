"""Finds the modules that FSDP2 has sharded, with no need to import it, which takes a second."""

import contextlib
import sys

_modules_seen = 0


def notice_modules() -> None:
    """Lets new ones overlap their sums, and take their CPU buffers from our shared memory."""
    global _modules_seen
    registry = sys.modules.get("torch.distributed._composable_state")
    states = getattr(registry, "_module_state_mapping", {})
    if len(states) == _modules_seen:
        return
    _modules_seen = len(states)
    from driftsum.torch._backend import overlap
    from driftsum.torch._backend.device_backend import ours

    overlap.install()
    for state in list(states.values()):
        # PyTorch 2.11 has one group of parameters for each module.
        several = getattr(state(), "_fsdp_param_groups", None)
        for it in several or filter(None, [getattr(state(), "_fsdp_param_group", None)]):
            # It refuses if it has custom collectives, or if it shards nothing.
            with contextlib.suppress(AssertionError):
                if it.device.type == "cpu" and None not in ours(it._reduce_scatter_process_group):
                    it.set_allocate_memory_from_process_group(True)

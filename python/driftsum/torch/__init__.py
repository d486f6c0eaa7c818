"""Driftsum for PyTorch: a `torch.distributed` backend, and training that survives lost ranks.

`dist.init_process_group("driftsum")` is all that a DDP or FSDP2 script needs. PyTorch 2.16 finds
the backend by itself; with an older one, import this module first.
"""

from driftsum.torch._backend.hook import average_hook
from driftsum.torch._backend.registration import communicator, init_process_group, register
from driftsum.torch._replica.batches import Batches
from driftsum.torch._replica.replica import Replica
from driftsum.torch._replica.training import Commit

__all__ = [
    "Batches",
    "Commit",
    "Replica",
    "average_hook",
    "communicator",
    "init_process_group",
]

register()

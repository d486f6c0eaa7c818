"""Driftsum for PyTorch: a `torch.distributed` backend, and training that survives lost ranks.

`dist.init_process_group("driftsum")` is all that a DDP or FSDP2 script needs. PyTorch 2.16 finds
the backend by itself; with an older one, import this module first.
"""

import importlib
from typing import TYPE_CHECKING

from driftsum.torch._backend import loader_workers as _loader_workers
from driftsum.torch._backend.hook import average_hook
from driftsum.torch._backend.registration import communicator, init_process_group, register

if TYPE_CHECKING:
    from driftsum.torch._replica.batches import Batches
    from driftsum.torch._replica.replica import Replica
    from driftsum.torch._replica.training import Commit
else:
    # These need parts of PyTorch that take seconds to import, and that the backend does without.
    _MODULES = {"Batches": "batches", "Commit": "training", "Replica": "replica"}

    def __getattr__(name: str) -> object:
        if name not in _MODULES:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        return getattr(importlib.import_module(f"{__name__}._replica.{_MODULES[name]}"), name)

    def __dir__() -> list[str]:
        return [*globals(), *_MODULES]


__all__ = [
    "Batches",
    "Commit",
    "Replica",
    "average_hook",
    "communicator",
    "init_process_group",
]

register()
_loader_workers.protect()

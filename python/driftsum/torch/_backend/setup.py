"""The collectives with which PyTorch sets a model up, and which a replacement must leave out.

The rest of the job made them long ago. They only draw and spread initial weights, and a replacement
loads the job's own before it uses any. But no heal brings a second model that is never trained,
such as a teacher, so each call leaves what it would if every rank had built the same tensor.
"""

import math
import sys

from torch import Tensor

from driftsum.torch._backend import callers
from driftsum.torch._backend.stand_ins import StandIn, copied, filled

# A DTensor communicates in many of its operations: `nn.init.trunc_normal_`, for one, asks all
# shards whether any must draw again.
_MODULES = ("torch.distributed.tensor.", "torch.distributed.fsdp.", "torch.nn.parallel.")


def is_under_way() -> bool:
    """Whether the caller is DDP, FSDP2 or a DTensor, and not the script itself."""
    return callers.include(*_MODULES)


def ddp_being_built() -> object:
    frames = (it for at, it in callers.frames() if at == "torch.nn.parallel.distributed")
    return next((it.f_locals["self"] for it in frames if it.f_code.co_name == "__init__"), None)


class SeedBroadcast:
    """A process's first random operation on a DTensor on a GPU broadcasts a seed to the world.

    That may be as late as a dropout in a body. The job makes the call once, so a replacement must
    know whether it has. Its own generator then gets the seed from the heal.
    """

    _MODULE = "torch.distributed.tensor._random"

    def __init__(self) -> None:
        self.is_past = False
        """Whether the rank that healed this one was past the call."""

    def is_under_way(self) -> bool:
        return callers.include(self._MODULE)

    def state_dict(self) -> bool:
        return self.is_past or bool(getattr(sys.modules.get(self._MODULE), "_rng_tracker", None))

    def load_state_dict(self, is_past: bool) -> None:
        self.is_past = is_past


def own_part(output: Tensor, rank: int) -> StandIn:
    """For the scatter of `distribute_tensor`: this rank's part of its own tensor.

    Every rank has made the parts, but only the source passes them down to the backend.
    """
    if not (parts := callers.variable("tensor._collective_utils", "scatter_list")):
        return filled([output], math.nan if output.is_floating_point() else 0)
    return copied([output], [parts[rank]])

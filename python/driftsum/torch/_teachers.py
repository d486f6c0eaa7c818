"""Sharded models that no heal brings, such as a teacher that is never trained.

A replacement has left out the collectives that spread their weights, so it holds what it has built
itself. If that is not what its donor holds, it must not train with it.
"""

import gc
from collections.abc import Callable, Iterator

from torch import Tensor, nn
from torch.distributed.tensor import DTensor

import driftsum
from driftsum.torch._digest import digest
from driftsum.torch._state import has_values, local


def digests(model: nn.Module) -> list[str]:
    """Of this rank's parts of all sharded parameters that aren't the model's."""
    return [digest(parameter) for _, _, parameter in _outside(model)]


def watch(model: nn.Module, donors: list[str], is_training: Callable[[], bool]) -> None:
    """Refuses a parameter only at its use, since the script may yet load it, or never need it."""

    def check_at_first_use(module: nn.Module, name: str, parameter: Tensor, built: str) -> None:
        def check(*_: object) -> None:
            if not is_training():
                return
            if digest(parameter) == built:
                raise driftsum.ConfigError(
                    f"this replacement has built another {name} than the job has, and no heal "
                    "brings that model. Have every process build the same, or pass it in `state`"
                )
            hook.remove()

        hook = module.register_forward_pre_hook(check)

    known = set(donors)
    for module, name, parameter in _outside(model):
        if (built := digest(parameter)) not in known:
            check_at_first_use(module, name, parameter, built)


def _outside(model: nn.Module) -> Iterator[tuple[nn.Module, str, Tensor]]:
    own = {id(it) for it in model.parameters()}
    for module in [it for it in gc.get_objects() if issubclass(type(it), nn.Module)]:
        for name, it in vars(module).get("_parameters", {}).items():
            if isinstance(it, DTensor) and id(it) not in own and has_values(local(it)):
                yield module, f"{type(module).__name__}.{name}", it

"""Tells a moving average of the model from a parameter that is trained, by how an update moves it.

An average that the script calls without `no_grad` gets gradients, but nothing applies those.
"""

from collections.abc import Iterable, Sequence

import torch
from torch import Tensor, nn

from driftsum.torch._state import has_values, local

# How many of a tensor's first values are compared. Fewer than this in all could fit by chance.
_HEAD = 8
# The rounding that is allowed, in units of a type's `eps`.
_ROUNDING = 4


class Averages:
    """Make it before an update, of the outside parameters that are watched."""

    def __init__(self, model: nn.Module, watched: Iterable[Tensor]) -> None:
        self._before = {id(it): _head(it) for it in watched if _is_readable(it)}
        shapes = {shape for shape, _ in self._before.values()}
        weights = filter(_is_readable, model.parameters()) if shapes else ()
        self._weights = [it for it in weights if local(it).shape in shapes]
        self._weights_before = list(map(_head, self._weights))

    def among(self, changed: Sequence[Tensor]) -> set[int]:
        """The ids of those that have moved straight towards a weight, as it was or as it is now."""
        if not (changed := [it for it in changed if id(it) in self._before and _is_readable(it)]):
            return set()
        by_shape: dict[torch.Size, list[Tensor]] = {}
        for shape, head in (
            *self._weights_before,
            *map(_head, filter(_is_readable, self._weights)),
        ):
            by_shape.setdefault(shape, []).append(head.cpu())
        goals = {shape: torch.stack(heads) for shape, heads in by_shape.items()}
        evidence = {}
        for it in changed:
            (old_shape, old), (shape, new) = self._before[id(it)], _head(it)
            if shape == old_shape and shape in goals:
                evidence[id(it)] = _values_that_follow(goals[shape], old.cpu(), new.cpu())
        is_enough = sum(evidence.values()) >= _HEAD
        return {key for key, count in evidence.items() if count and is_enough}


def _values_that_follow(goals: Tensor, old: Tensor, new: Tensor) -> int:
    """How many have moved or arrived, if `new = old + rate * (goal - old)` for a row of `goals`."""
    eps = max(torch.finfo(it.dtype).eps for it in (goals, new))
    goals, old, new = goals.double(), old.double(), new.double()
    way, step, size = goals - old, new - old, goals.abs() + old.abs()
    rate = ((way * step).sum(1) / way.square().sum(1)).nan_to_num(0)[:, None]
    is_straight = (step - rate * way).norm(dim=1) <= _ROUNDING * eps * size.norm(dim=1)
    # In a narrow type, any small step would pass for rounding. So this allows only float32's.
    beyond = step.abs() + (goals - new).abs() - way.abs()
    is_between = (beyond <= _ROUNDING * torch.finfo(torch.float32).eps * size).all(1)
    return int((((step != 0) | (goals == new)).sum(1) * (is_straight & is_between)).max())


def _is_readable(tensor: Tensor) -> bool:
    if nn.parameter.is_lazy(tensor) or torch.is_inference(tensor):
        return False
    kinds = torch.float64, torch.float32, torch.float16, torch.bfloat16
    return tensor.dtype in kinds and has_values(local(tensor))


def _head(tensor: Tensor) -> tuple[torch.Size, Tensor]:
    """The values stay on their device, so that a script with no average doesn't wait for a GPU."""
    return local(tensor).shape, local(tensor).flatten()[:_HEAD].clone()

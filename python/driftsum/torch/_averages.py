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
        fits = {}
        for it in changed:
            (old_shape, old), (shape, new) = self._before[id(it)], _head(it)
            if shape == old_shape and shape in goals:
                fits[id(it)] = len(old), *_fit(goals[shape], old.cpu(), new.cpu())
        # Any step of a single value is straight. So its rate must be one that a longer tensor has.
        longer = [rates[counts > 1] for _, counts, rates in fits.values()]
        known = torch.cat(longer) if longer else torch.empty(0, 2)
        evidence = {
            key: int((counts if size > 1 else counts * _overlap(rates, known)).max())
            for key, (size, counts, rates) in fits.items()
        }
        is_enough = sum(evidence.values()) >= _HEAD
        return {key for key, count in evidence.items() if count and is_enough}


def _fit(goals: Tensor, old: Tensor, new: Tensor) -> tuple[Tensor, Tensor]:
    """Tries `new = old + rate * (goal - old)` for each row of `goals`.

    For each it gives how many values have moved or arrived, or 0 if that doesn't hold, and the
    lowest and highest rate that rounding allows.
    """
    eps = max(torch.finfo(it.dtype).eps for it in (goals, new))
    goals, old, new = goals.double(), old.double(), new.double()
    way, step, size = goals - old, new - old, goals.abs() + old.abs()
    rate = ((way * step).sum(1) / way.square().sum(1)).nan_to_num(0)[:, None]
    is_straight = (step - rate * way).norm(dim=1) <= (
        rounding := _ROUNDING * eps * size.norm(dim=1)
    )
    # In a narrow type, any small step would pass for rounding. So this allows only float32's.
    beyond = step.abs() + (goals - new).abs() - way.abs()
    is_between = (beyond <= _ROUNDING * torch.finfo(torch.float32).eps * size).all(1)
    counts = ((step != 0) | (goals == new)).sum(1) * (is_straight & is_between)
    doubt = (rounding / way.norm(dim=1)).nan_to_num(torch.inf)[:, None]
    return counts, torch.cat([rate - doubt, rate + doubt], dim=1)


def _overlap(ranges: Tensor, others: Tensor) -> Tensor:
    """For each row of a lowest and a highest value, whether it meets a row of `others`."""
    return ((ranges[:, :1] <= others[:, 1]) & (others[:, 0] <= ranges[:, 1:])).any(1)


def _is_readable(tensor: Tensor) -> bool:
    if nn.parameter.is_lazy(tensor) or torch.is_inference(tensor):
        return False
    kinds = torch.float64, torch.float32, torch.float16, torch.bfloat16
    return tensor.dtype in kinds and has_values(local(tensor))


def _head(tensor: Tensor) -> tuple[torch.Size, Tensor]:
    """The values stay on their device, so that a script with no average doesn't wait for a GPU."""
    return local(tensor).shape, local(tensor).flatten()[:_HEAD].clone()

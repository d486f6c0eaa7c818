"""Keeps the state of torchmetrics metrics from being lost with a rank.

Before each training step commits, every rank gets a copy of every other's. So a replacement gets
its own back, and the survivors can compute a metric without it.
"""

import contextlib
import functools
import io
import warnings
from typing import Any

import torch
from torch import Tensor, nn
from torchmetrics import Metric
from torchmetrics.utilities.distributed import gather_all_tensors

from driftsum.torch._frameworks.patching import patched
from driftsum.torch._frameworks.team import Team
from driftsum.torch._state.carried import unpickle

# Enough for the counts of a thousand classes.
_MOST_BYTES = 32 << 10


def metrics_of(module: nn.Module) -> dict[str, Any]:
    return {name: it for name, it in module.named_modules() if isinstance(it, Metric)}


class Metrics:
    def __init__(self, module: nn.Module, team: Team) -> None:
        self._module, self._team = module, team
        self.copies: dict[int, bytes] = {}
        """By rank: for each metric in use, its states, or None if they are too large."""

    def share(self) -> None:
        if metrics := metrics_of(self._module):
            own = {name: _states(it) for name, it in metrics.items() if it._update_count}
            torch.save(own, file := io.BytesIO())
            answers = self._team.exchange("the metrics", file.getvalue())
            self.copies = dict(zip(self._team.ranks, answers, strict=True))

    def gathering(self) -> contextlib.AbstractContextManager[None]:
        """Has metrics gather on the team. It leaves the instances alone, which scripts pickle."""
        sync = Metric._sync_dist

        def sync_on_team(metric: Any, gather: Any, process_group: Any = None) -> None:
            if gather is gather_all_tensors and not (process_group or metric.process_group):
                gather = functools.partial(self._gather, metric)
            sync(metric, gather, process_group)

        return patched(Metric, _sync_dist=sync_on_team)

    def _gather(self, metric: Any, tensor: Tensor, group: object = None) -> list[Tensor]:
        """`tensor` is one of the metric's states."""
        team, parts = self._team, self._team.gather(tensor)
        name = next((name for name, it in metrics_of(self._module).items() if it is metric), "")
        if not (team.lost and name in self._copy(team.rank)):
            return team.for_script(parts)
        if not self._is_copied(name):
            _warn(name)
            return parts
        state = next(it for it in self._copy(team.rank)[name] if getattr(metric, it) is tensor)
        return [self._copy(it)[name][state].to(tensor.device) for it in self.copies]

    def save(self) -> Any:
        metrics = metrics_of(self._module).items()
        return self.copies, {
            name: self._is_copied(name) for name, it in metrics if it._update_count
        }

    def load(self, saved: Any) -> None:
        self.copies, is_copied = saved
        own = self._copy(self._team.rank)
        for name, metric in metrics_of(self._module).items():
            metric.reset()
            if is_copied.get(name) and own.get(name):
                for state, it in own[name].items():
                    setattr(metric, state, it.to(metric.device) if isinstance(it, Tensor) else it)
            elif name in is_copied:
                _warn(name)

    def _copy(self, rank: int) -> Any:
        return unpickle(self.copies[rank]) if rank in self.copies else {}

    def _is_copied(self, name: str) -> bool:
        """A hook may have reset or updated it since the commit."""
        then, now = self._copy(self._team.rank).get(name), _states(self._module.get_submodule(name))
        return bool(then and now) and all(
            torch.equal(torch.as_tensor(it), torch.as_tensor(now[state]))
            for state, it in then.items()
        )


def _states(metric: Any) -> Any:
    states = {name: getattr(metric, name) for name in metric._defaults}
    if not all(isinstance(it, Tensor) for it in states.values()):
        return None
    if sum(it.nbytes for it in states.values()) > _MOST_BYTES:
        return None
    copies = {name: it.detach().to("cpu", copy=True) for name, it in states.items()}
    return copies | {"_update_count": metric._update_count}


def _warn(name: str) -> None:
    warnings.warn(
        f'the metric "{name}" lacks a lost rank\'s part until it is reset. It keeps lists or over '
        f"{_MOST_BYTES} bytes, or is updated after the optimizer's step, or the rank was out",
        stacklevel=1,
    )

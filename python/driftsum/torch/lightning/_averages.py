"""Keeps `WeightAveraging`'s averages of the buffers that differ by rank from being lost with one.

After a step's hooks every rank gets a copy of every other's, so a replacement gets its own back.
"""

import io
import json
from collections.abc import Callable
from typing import Any

import torch
from lightning.pytorch import callbacks
from torch import Tensor
from torch.nn.modules.batchnorm import _NormBase

from driftsum.torch._frameworks.team import Team
from driftsum.torch._state.carried import unpickle
from driftsum.torch._state.digest import digest, number_of

# For all ranks' copies. Over that only rank 0 has one, whose average a checkpoint gets.
_MOST_BYTES = 16 << 20


class Averages:
    def __init__(self, trainer: Any, team: Team) -> None:
        kind = getattr(callbacks, "WeightAveraging", ())
        self._owners = [it for it in trainer.callbacks if isinstance(it, kind)]
        self._team = team
        self._copies: dict[int, bytes] = {}
        # This rank's buffers as the ranks last met, and whether all have had that change alike.
        self._mark, self._is_alike = number_of(self._digests()), False

    def buffers(self) -> dict[str, Tensor]:
        """Without running statistics, which all ranks have alike."""
        return {
            f"{number} {path} {name}": it
            for number, owner in enumerate(self._owners)
            if owner._average_model is not None
            for path, module in owner._average_model.module.named_modules()
            if not isinstance(module, _NormBase)
            for name, it in module.named_buffers(recurse=False)
        }

    def share(self, compare: Callable[[int], bool]) -> None:
        """All ranks call it. `compare` is an exchange that says whether their numbers differ."""
        team, mark = self._team, number_of(digests := self._digests())
        copies = self._gather(digests) if compare(mark) else {}
        has_changed = mark != self._mark
        if has_changed and team.lost and not self._is_alike:
            team.repeat_step()
        if has_changed:
            self._mark, self._is_alike = mark, not (copies or team.lost)
        are_outdated = has_changed or len(team.ranks) == team.world_size
        self._copies = copies if are_outdated else self._copies | copies

    def note(self) -> Callable[[], None]:
        fields = dict(vars(self))
        return lambda: vars(self).update(fields)

    def save(self) -> Any:
        is_current = self._copies and self._mark == number_of(self._digests())
        return self._copies if is_current else {}, self._is_alike

    def load(self, saved: Any) -> None:
        """After the callbacks have loaded another rank's averages."""
        self._copies, self._is_alike = saved
        buffers, own = self.buffers(), self._copies.get(self._team.rank)
        for name, it in (unpickle(own) if own else {}).items():
            if name in buffers and buffers[name].shape == it.shape:
                buffers[name].detach().copy_(it)
        self._mark = number_of(self._digests())

    def _digests(self) -> dict[str, str]:
        return {name: digest(it) for name, it in self.buffers().items()}

    def _gather(self, digests: dict[str, str]) -> dict[int, bytes]:
        team, file = self._team, io.BytesIO()
        answers = team.exchange("the averages' digests", json.dumps(digests).encode())
        tables = [json.loads(it) for it in set(answers)]
        own = {
            name: it
            for name, it in self.buffers().items()
            if any(table.get(name, digests[name]) != digests[name] for table in tables)
        }
        fits = sum(it.nbytes for it in own.values()) * team.world_size <= _MOST_BYTES
        if own and (fits or team.rank == 0):
            torch.save({name: it.detach().to("cpu", copy=True) for name, it in own.items()}, file)
        answers = team.exchange("the averaged buffers", file.getvalue())
        return {rank: it for rank, it in zip(team.ranks, answers, strict=True) if it}

"""The plain form of `Replica` and `Batches`: the loop that they replace, on Gloo."""

import contextlib
import itertools
import json
import os
from collections.abc import Callable, Iterator, Sequence
from types import SimpleNamespace
from typing import Any

import torch
import torch.distributed as dist
from torch import nn
from torch.amp.grad_scaler import GradScaler
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau


class Batches:
    def __init__(self, loader: Any) -> None:
        self._loader = loader

    def __getitem__(self, number: int) -> Any:
        epoch, index = divmod(number, len(self._loader))
        self._loader.sampler.set_epoch(epoch)
        return next(itertools.islice(self._loader, index, None))


class Replica:
    """`SCRIPT_MEMBERS` names the ranks whose gradients count, in iterations that lacked some."""

    def __init__(
        self,
        model: nn.Module,
        optimizer: torch.optim.Optimizer,
        state: Sequence[object] = (),
        update: Callable[[], object] | None = None,
        on_commit: Callable[[Any], object] = lambda _: None,
        **_: object,
    ) -> None:
        self._model, self._optimizer, self._state = model, optimizer, state
        self._update, self._on_commit = update or self._step, on_commit
        self._members: dict[str, list[int]] = json.loads(os.environ.get("SCRIPT_MEMBERS", "{}"))
        self.iteration, self._stops = 0, False
        self.no_sync = contextlib.nullcontext

    def iterations(self, count: int) -> Iterator[int]:
        self._stops = False
        while self.iteration < count and not self._stops:
            if self.iteration == 0:
                for it in (*self._model.parameters(), *self._model.buffers()):
                    it.detach().copy_(_gather(it.detach())[0])
            self._model.zero_grad()
            yield self.iteration
            present = self._present()
            for module in self._model.modules():
                if isinstance(module, nn.modules.batchnorm._NormBase):
                    for buffer in module.buffers():
                        dist.broadcast(buffer, present[0])
            self._update()
            self.iteration += 1
            self._on_commit(SimpleNamespace(iteration=self.iteration - 1, replicas=present))
        self._model.zero_grad()

    def run(self, count: int, body: Callable[[int], object]) -> None:
        for it in self.iterations(count):
            body(it)

    def average_gradients(self) -> None:
        everyones, present = _gather([it.grad for it in self._model.parameters()]), self._present()
        for index, parameter in enumerate(self._model.parameters()):
            parts = [it for rank in present if (it := everyones[rank][index]) is not None]
            parameter.grad = sum(parts[1:], parts[0]) / len(present) if parts else None

    def stop(self) -> None:
        self._stops = True

    def record(self, function: Callable[[], object]) -> object:
        return next((it for it in _gather(function()) if it is not None), None)

    def wait_for_all(self, seconds: float) -> list[int]:
        _gather(None)
        return []

    def _present(self) -> list[int]:
        return self._members.get(str(self.iteration), list(range(dist.get_world_size())))

    def _step(self) -> None:
        if scaler := next((it for it in self._state if isinstance(it, GradScaler)), None):
            scaler.step(self._optimizer)
            scaler.update()
        else:
            self._optimizer.step()
        for it in self._state:
            if isinstance(it, LRScheduler) and not isinstance(it, ReduceLROnPlateau):
                it.step()


def _gather(own: object) -> list[Any]:
    everyones: list[Any] = [None] * dist.get_world_size()
    dist.all_gather_object(everyones, own)
    return everyones

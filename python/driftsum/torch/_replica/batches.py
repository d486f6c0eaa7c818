"""Data that follows the iteration's number."""

import contextlib
import copy
import dataclasses
import itertools
from collections import UserDict
from collections.abc import Iterable, Iterator, Sized
from typing import Any

import numpy as np
import torch
from torch.utils.data import DataLoader, IterableDataset

import driftsum
from driftsum.torch._replica import batch_seeds


@dataclasses.dataclass(frozen=True)
class _Read:
    """An iteration's batches as they were read, and the generators before and after that."""

    iteration: int
    batches: list[Any]
    before: batch_seeds.States
    after: batch_seeds.States


class Batches:
    """A loader's batches by the iteration's number, epoch after epoch::

        batches = Batches(loader)
        for i in replica.iterations(100_000):
            loss(model(batches[i])).backward()

    An attempt that is made again gets the same batch again, and a rank that was away goes on where
    it would have been. A `DataLoader` over an indexed dataset gets there without loading anything.
    Any other loader is read up to there, so it must give the same batches in every process.

    It calls the sampler's `set_epoch`, and seeds shuffling and random transforms from the seeds
    that the script has set by now. But without workers, what a transform draws from NumPy or Python
    is part of the body's own randomness. The body may change its batch.

    Args:
        per_iteration: makes `batches[i]` a list of so many batches, to accumulate gradients over.
    """

    _requests = 0
    """How many batches the process has asked for in this way."""

    def __init__(self, loader: Iterable[Any], per_iteration: int | None = None) -> None:
        self._loader, self._per_iteration = loader, per_iteration
        self._seeds = batch_seeds.of_script()
        if generator := getattr(loader, "generator", None):
            self._seeds = self._seeds._replace(of_torch=batch_seeds.of_generator(generator))
        found = (getattr(it, "generator", None) for it in (loader, *_samplers(loader)))
        self._generators = [
            (it, batch_seeds.of_generator(it)) for it in found if type(it) is torch.Generator
        ]
        self._source: Iterator[Any] | None = None
        self._epoch = self._position = 0
        self._last: _Read | None = None

    def __getitem__(self, iteration: int) -> Any:
        Batches._requests += 1
        if self._last and self._last.iteration == iteration:
            batches = _copy(self._last.batches)
            # An abort has undone the transforms' draws, which a replacement is making now.
            if batch_seeds.are_current(self._last.before):
                batch_seeds.set_states(self._last.after)
        else:
            count = self._per_iteration or 1
            self._seek(iteration * count)
            before = batch_seeds.states()
            batches = [self._read() for _ in range(count)]
            self._last = _Read(iteration, _copy(batches), before, batch_seeds.states())
        return batches if self._per_iteration else batches[0]

    def _seek(self, position: int) -> None:
        if self._source is None or position != self._position:
            if _is_indexed(self._loader):
                loader: Any = self._loader
                epoch, number = divmod(position, max(len(loader), 1))
                # Workers take turns, and each batch must go to the one that it would have.
                early = number % max(loader.num_workers, 1)
                self._position = position - early
                self._open(epoch, number - early)
            elif self._source is None or position < self._position:
                self._position = 0
                self._open(0)
        while self._position < position:
            self._read()

    def _read(self) -> Any:
        for is_fresh in (False, True):
            if is_fresh:
                self._open(self._epoch + 1)
            assert self._source is not None
            with self._seeded(self._position), contextlib.suppress(StopIteration):
                batch = next(self._source)
                self._position += 1
                return batch
        raise driftsum.ConfigError(f"the loader has run out after {self._position} batches")

    def _open(self, epoch: int, skipped: int = 0) -> None:
        loader: Any = self._loader
        if isinstance(loader, Iterator) and self._source is not None and not epoch:
            raise driftsum.ConfigError("an iterator can't go back. Give Batches the loader itself")
        self._epoch = epoch
        for generator, seed in self._generators:
            batch_seeds.seed_for_epoch(generator, seed, epoch)
        if _is_indexed(loader):
            stream = batch_seeds.Stream(self._seeds, -1 - epoch)
            with stream.drawing():
                _set_epoch(loader, epoch)
                rest = stream.each(itertools.islice(loader.batch_sampler, skipped, None))
            rest = batch_seeds.undisturbed(rest, [it for it, _ in self._generators])
            if loader.num_workers:
                rest = map(batch_seeds.SeedingIndices, rest, itertools.count(self._position))
            loader = copy.copy(loader)
            vars(loader).update(batch_sampler=rest, _iterator=None, in_order=True)
        else:
            _set_epoch(loader, epoch)
        with self._seeded(-1 - epoch):
            self._source = iter(loader)

    @contextlib.contextmanager
    def _seeded(self, place: int) -> Iterator[None]:
        """Batches have the places from 0 up, and epochs those below."""
        with torch.random.fork_rng(devices=[]):
            torch.default_generator.manual_seed(self._seeds.at(place).of_torch)
            yield


def _set_epoch(loader: object, epoch: int) -> None:
    for part in (*_samplers(loader), getattr(loader, "dataset", None)):
        if set_epoch := getattr(part, "set_epoch", None):
            set_epoch(epoch)


def _samplers(loader: object) -> list[object]:
    """Those of a loader, and those that they wrap in turn."""
    found = [loader]
    for outer in found:
        for name in ("batch_sampler", "sampler"):
            inner = getattr(outer, name, None)
            if inner is not None and all(inner is not it for it in found):
                found.append(inner)
    return found[1:]


def _copy(item: Any) -> Any:
    """Unlike `deepcopy`, it copies only a view's own part of a dataset, and no unknown object."""
    if isinstance(item, torch.Tensor):
        return item.clone()
    if isinstance(item, np.ndarray):
        return item.copy("K")
    if type(item) in (tuple, list):
        return type(item)(map(_copy, item))
    if isinstance(item, tuple) and hasattr(item, "_make"):
        return item._make(map(_copy, item))
    if isinstance(item, dict | UserDict):
        result = copy.copy(item)
        for key, value in item.items():
            result[key] = _copy(value)
        return result
    if dataclasses.is_dataclass(item) and not isinstance(item, type):
        record = copy.copy(item)
        for field in dataclasses.fields(item):
            if hasattr(item, field.name):
                object.__setattr__(record, field.name, _copy(getattr(item, field.name)))
        return record
    return item


def _is_indexed(loader: object) -> bool:
    if type(loader) is not DataLoader or isinstance(loader.dataset, IterableDataset):
        return False
    return isinstance(loader.batch_sampler, Sized)

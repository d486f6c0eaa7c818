"""Data that follows the iteration's number."""

import contextlib
import copy
import functools
import itertools
from collections.abc import Iterable, Iterator, Sized
from typing import Any

import torch
from torch.utils.data import DataLoader, IterableDataset

import driftsum
from driftsum.torch._replica import batch_seeds
from driftsum.torch._replica.batch_copies import Kept
from driftsum.torch._replica.reading import opened, parts_of


class Batches:
    """A loader's batches by the iteration's number, epoch after epoch::

        batches = Batches(loader)
        for i in replica.iterations(100_000):
            loss(model(batches[i])).backward()

    An attempt that is made again gets the same batch again, and a rank that was away goes on where
    it would have been. A `DataLoader` over an indexed dataset gets there without loading anything.
    Any other loader is read up to there, so it must give the same batches in every process.

    It calls the sampler's `set_epoch`, and seeds shuffling and random transforms from the seeds
    that the script has set by now. Loaders of one length that are wrapped before the same loop get
    other numbers, so wrap those in the same order in every process. The body may change its batch.

    Args:
        per_iteration: makes `batches[i]` a list of so many batches, to accumulate gradients over.
    """

    _requests = 0
    """How many batches the process has asked for in this way."""
    _is_scripts = True
    """A framework wraps its loaders whenever it needs them, and counts their epochs by `len`."""

    def __init__(self, loader: Iterable[Any], per_iteration: int | None = None) -> None:
        self._loader, self._per_iteration = loader, per_iteration
        self._of_script = batch_seeds.of_script()
        self._number = batch_seeds.number_for(loader) if self._is_scripts else None
        generator = getattr(loader, "generator", None)
        self._own_seed = batch_seeds.of_generator(generator) if generator else None
        found = (getattr(it, "generator", None) for it in (loader, *_samplers(loader)))
        self._generators = [
            (it, batch_seeds.of_generator(it)) for it in found if type(it) is torch.Generator
        ]
        self._source: Iterator[Any] | None = None
        # The open epoch, the position of its first batch, and that of the next.
        self._epoch = self._start = self._position = 0
        self._last: tuple[int, Kept] | None = None
        self._shuffles = False

    @functools.cached_property
    def _seeds(self) -> batch_seeds.Seeds:
        seeds = self._of_script
        if self._number and (number := self._number.value()):
            seeds = batch_seeds.Seeds(*(hash((it, number)) for it in seeds))
        return seeds if self._own_seed is None else seeds._replace(of_torch=self._own_seed)

    def __getitem__(self, iteration: int) -> Any:
        Batches._requests += 1
        if self._last and self._last[0] == iteration:
            batches = self._last[1].again()
        else:
            count = self._per_iteration or 1
            self._seek(iteration * count)
            batches = [self._read() for _ in range(count)]
            self._last = iteration, Kept(batches)
        if self._number and self._shuffles:
            self._number.check_distinct(self._seeds, iteration)
        return batches if self._per_iteration else batches[0]

    def _seek(self, position: int) -> None:
        if self._source is None or position != self._position:
            if _is_indexed(self._loader):
                self._skip_to_about(position)
            elif self._source is None or position < self._position:
                self._position = 0
                self._open(0)
        while self._position < position:
            self._read()

    def _skip_to_about(self, position: int) -> None:
        """It loads nothing. Where epochs may differ in length, it goes through their indices."""
        loader: Any = self._loader
        epoch, start = (self._epoch, self._start) if position >= self._start else (0, 0)
        if _has_equal_epochs(loader) or not self._is_scripts:
            epoch = position // (length := max(len(loader), 1))
            start = epoch * length
        while True:
            # Workers take turns, and each batch must go to the one that it would have.
            wanted = position - start - (position - start) % max(loader.num_workers, 1)
            self._position = start
            self._open(epoch, wanted)
            if self._position in (start, start + wanted):
                return
            epoch, start = epoch + 1, self._position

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
        """Begins an epoch at the present position, and skips up to `skipped` of its batches."""
        loader: Any = self._loader
        is_spent = any(isinstance(it, Iterator) for it in parts_of(loader))
        if is_spent and self._source is not None and not epoch:
            raise driftsum.ConfigError("an iterator can't go back. Give Batches the loader itself")
        self._epoch, self._start = epoch, self._position
        for generator, seed in self._generators:
            batch_seeds.seed_for_epoch(generator, seed, epoch)
        if _is_indexed(loader):
            return self._open_indexed(loader, epoch, skipped)
        _set_epoch(loader, epoch)
        with self._seeded(-1 - epoch):
            self._source = opened(loader)

    def _open_indexed(self, loader: Any, epoch: int, skipped: int) -> None:
        passed = 0

        def after_skipping(indices: Iterator[Any]) -> Iterator[Any]:
            # A reference to `self` would keep the workers alive until a garbage collection.
            nonlocal passed
            passed = sum(1 for _ in itertools.islice(indices, skipped))
            yield from indices

        with (stream := batch_seeds.Stream(self._seeds, -1 - epoch)).drawing():
            _set_epoch(loader, epoch)
            rest = stream.each(after_skipping(opened(loader.batch_sampler)))
        rest = batch_seeds.undisturbed(rest, [it for it, _ in self._generators])
        rest, ahead = itertools.tee(rest)
        if loader.num_workers:
            rest = map(batch_seeds.SeedingIndices, rest, itertools.count(self._start + skipped))
        loader = copy.copy(loader)
        vars(loader).update(batch_sampler=rest, _iterator=None, in_order=True)
        if shared := loader.generator:
            # A loader draws its workers' seed before its sampler draws.
            loader.generator = torch.Generator(shared.device).set_state(shared.get_state())
            torch.empty((), dtype=torch.int64, device=shared.device).random_(generator=shared)
        # An epoch that is skipped whole needs no workers.
        has_more = bool(list(itertools.islice(ahead, 1)))
        self._position += passed
        self._shuffles = stream.has_drawn()
        with self._seeded(-1 - epoch):
            self._source = iter(loader if has_more else ())

    def _seeded(self, place: int) -> contextlib.AbstractContextManager[None]:
        """Batches have the places from 0 up, and epochs those below."""
        return batch_seeds.Stream(self._seeds, place).drawing()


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


def _has_equal_epochs(loader: DataLoader[Any]) -> bool:
    """That is known only of PyTorch's own samplers. A budget of tokens, for one, has none."""
    are_own = all(type(it).__module__.startswith("torch.utils.data") for it in _samplers(loader))
    return are_own and not hasattr(loader.dataset, "set_epoch")


def _is_indexed(loader: object) -> bool:
    if type(loader) is not DataLoader or isinstance(loader.dataset, IterableDataset):
        return False
    return isinstance(loader.batch_sampler, Sized)

"""The random numbers behind a batch, which must not depend on what a process has read before."""

import contextlib
import functools
import hashlib
import itertools
import random
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch


class Seeds(NamedTuple):
    """What the script has made of the global generators. It may have seeded each in its own way."""

    of_torch: int
    of_numpy: int
    of_python: int

    def at(self, place: int) -> "Seeds":
        """For a batch, from place 0 up, or for an epoch, from -1 down."""
        return Seeds(*(hash((it, place < 0, abs(place))) for it in self))

    def apply(self) -> None:
        torch.default_generator.manual_seed(self.of_torch)
        np.random.seed(self.of_numpy % (1 << 32))
        random.seed(self.of_python)


# While a loop runs, the script's own seeds.
_before_loop: Seeds | None = None


def of_script() -> Seeds:
    return _before_loop or _current()


# For each seed that a loader's or a sampler's own generator has had for an epoch, the script's.
_scripts_seeds: dict[int, int] = {}


def of_generator(generator: torch.Generator) -> int:
    """The seed that the script has given it, even if an earlier `Batches` has set another."""
    return _scripts_seeds.get(seed := generator.initial_seed(), seed)


def seed_for_epoch(generator: torch.Generator, seed: int, epoch: int) -> None:
    _scripts_seeds[generator.manual_seed(hash((seed, epoch))).initial_seed()] = seed


@contextlib.contextmanager
def set_aside() -> Iterator[Seeds]:
    """Gives the script's seeds, and then leaves the CPU's generators as it found them."""
    global _before_loop
    of_torch, others = torch.get_rng_state(), states()
    _before_loop = _current()
    try:
        yield _before_loop
    finally:
        _before_loop = None
        torch.set_rng_state(of_torch)
        set_states(others)


def _current() -> Seeds:
    digests = (
        hashlib.sha1(repr(it).encode(), usedforsecurity=False) for it in map(_plain, states())
    )
    return Seeds(torch.initial_seed(), *(int(it.hexdigest()[:15], 16) for it in digests))


States = tuple[Any, Any]
"""Of NumPy's and Python's global generators."""


def states() -> States:
    return np.random.get_state(legacy=False), random.getstate()


def set_states(both: States) -> None:
    np.random.set_state(both[0])
    random.setstate(both[1])


def are_current(both: States) -> bool:
    return all(_plain(it) == _plain(now) for it, now in zip(both, states(), strict=True))


def _plain(item: Any) -> Any:
    if isinstance(item, dict):
        return [_plain(it) for it in item.values()]
    return item.tolist() if isinstance(item, np.ndarray) else item


class Stream:
    """The global generators as a sampler sees them during one epoch, apart from all other draws."""

    def __init__(self, seeds: Seeds, place: int) -> None:
        self._seeds = seeds.at(place)
        self._left: tuple[torch.Tensor, States] | None = None

    @contextlib.contextmanager
    def drawing(self) -> Iterator[None]:
        of_torch, of_others = torch.get_rng_state(), states()
        if self._left:
            torch.set_rng_state(self._left[0])
            set_states(self._left[1])
        else:
            self._seeds.apply()
        try:
            yield
        finally:
            self._left = torch.get_rng_state(), states()
            torch.set_rng_state(of_torch)
            set_states(of_others)

    def each(self, source: Iterator[Any]) -> Iterator[Any]:
        while True:
            with self.drawing():
                items = list(itertools.islice(source, 1))
            if not items:
                return
            yield items[0]


def undisturbed(source: Iterator[Any], generators: Sequence[torch.Generator]) -> Iterator[Any]:
    """Lets a sampler go on where it left its generators, even if others have drawn from them."""
    left = [(it, it.get_state()) for it in generators]
    while True:
        moved = [(it, own, now) for it, own in left if not torch.equal(now := it.get_state(), own)]
        for generator, own, _ in moved:
            generator.set_state(own)
        items = list(itertools.islice(source, 1))
        left = [(it, it.get_state()) for it in generators]
        for generator, _, theirs in moved:
            generator.set_state(theirs)
        if not items:
            return
        yield items[0]


class SeedingIndices(NamedTuple):
    """A batch's indices on their way to a worker, which unpickles them just before it loads them.

    That seeds the worker for this batch. A wrapper of the dataset could do so too, but the script's
    `worker_init_fn` would then get the wrapper.
    """

    indices: Any
    place: int

    def __reduce__(self) -> tuple[Any, ...]:
        return _arrive, tuple(self)


def _arrive(indices: Any, place: int) -> Any:
    _of_worker().at(place).apply()
    return indices


@functools.cache
def _of_worker() -> Seeds:
    """As PyTorch and `worker_init_fn` have left them. Each epoch has new workers."""
    return _current()

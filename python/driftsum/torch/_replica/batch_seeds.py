"""The random numbers behind a batch, which must not depend on what a process has read before."""

import contextlib
import copy
import functools
import hashlib
import itertools
import random
import sys
import weakref
from collections.abc import Hashable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch

from driftsum import ConfigError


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


# A Mersenne Twister never reads the low 31 bits of its first word again. So a change there, in
# `torch.get_rng_state()`, alters no draw, and lasts until the next seeding or 624 draws.
_IDLE_BYTE = 24 if sys.byteorder == "little" else 31
# By PyTorch's seed and a dataset's length: the states of the generator at which loaders have been
# wrapped since the last training loop, and the numbers that those have got so far.
_wrapped: dict[tuple[int, int | None], tuple[list[bytes], dict[bytes, int]]] = {}
_number_of = weakref.WeakKeyDictionary[object, "Number"]()
# Apart from those, since a replacement may never make a wrapping that is in a loop.
_number_in_loop_of = weakref.WeakKeyDictionary[object, "Number"]()
# While a body runs: the `key` of each shuffled batch that it has read, by what decides its rows.
_read: dict[tuple[Seeds, int | None, int], bytes] | None = None


class Number(NamedTuple):
    key: bytes
    """The generator's state at the wrapping."""
    keys: list[bytes]
    numbers: dict[bytes, int]
    length: int | None

    def value(self) -> int:
        for it in reversed(self.keys):
            self.numbers.setdefault(it, len(self.numbers))
        return self.numbers[self.key]

    def check_distinct(self, seeds: Seeds, batch: int) -> None:
        """Only for loaders that are wrapped before one loop can every process repeat a count."""
        if (
            _read is not None
            and _read.setdefault((seeds, self.length, batch), self.key) != self.key
        ):
            raise ConfigError(
                "the body reads two loaders of one length that would shuffle alike, as they were "
                "not wrapped in Batches before the same loop. Wrap them there, or give one a "
                "generator=torch.Generator().manual_seed(...)"
            )


@contextlib.contextmanager
def body() -> Iterator[None]:
    global _read
    _read = {}
    try:
        yield
    finally:
        _read = None


def number_for(loader: object) -> Number | None:
    """Tells a loader from others that would shuffle alike, unless the script has seeded them so.

    A resumed script may leave out the loaders of past epochs, or their loops. So the count goes
    back from the next training loop, and is asked for at the first batch. While a loop runs they
    all get 0, since a replacement can't know how many came before.
    """
    # Lists and the like, which draw nothing, can't be keys.
    if not (isinstance(loader, Hashable) and type(loader).__weakrefoffset__):
        return None
    known = _number_in_loop_of if _before_loop and loader not in _number_of else _number_of
    if loader not in known:
        counts = {} if _before_loop else _wrapped
        keys, numbers = counts.setdefault((torch.initial_seed(), _length(loader)), ([], {}))
        state = torch.get_rng_state()
        keys.append(key := hashlib.sha1(state.numpy().data, usedforsecurity=False).digest())
        state[_IDLE_BYTE] += 1
        torch.set_rng_state(state)
        known[loader] = Number(key, keys, numbers, _length(loader))
    return known[loader]


def count_loaders_anew() -> None:
    _wrapped.clear()


def _length(loader: Any) -> int | None:
    try:
        return len(loader.dataset)
    except Exception:  # A stream may refuse in any way.
        return None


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

    def has_drawn(self) -> bool:
        (fresh := copy.copy(self))._left = None
        with fresh.drawing():
            pass
        assert self._left and fresh._left
        return not torch.equal(self._left[0], fresh._left[0]) or any(
            _plain(one) != _plain(other)
            for one, other in zip(self._left[1], fresh._left[1], strict=True)
        )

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

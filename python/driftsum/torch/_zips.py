"""Notices data that is zipped with a loop, and so follows its attempts instead of its numbers."""

import contextlib
import gc
import inspect
import io
import itertools
import operator
import sys
from collections.abc import Generator, Iterator, Sequence
from types import FrameType, GeneratorType
from typing import Any

from torch.utils.data.dataloader import DataLoader, _BaseDataLoaderIter

from driftsum import ConfigError
from driftsum.torch._batches import DEPTH, Batches, place_of

_ZIPS = (zip, itertools.zip_longest, map)
# What may lie between the loop and a zip. A zip keeps its iterators in a tuple.
_WRAPPERS = (*_ZIPS, tuple, enumerate, itertools.islice)
# A very long range has an iterator of another type.
_RANGES = (range, type(iter(range(0))), type(iter(range(1 << 64))))
_COUNTERS = (*_RANGES, itertools.count, itertools.repeat)
_BY_INDEX = type(iter(type("Indexed", (), {"__getitem__": None})()))
_Loop = Generator[int, None, None]


class ZipWatch:
    """Compares where the loop's partners stand after its first body, and after its second.

    A partner that has not moved, such as an endless source of random batches, has no place to lose.
    One that has is refused before the second body commits, which is the first that may be a retry.
    """

    def __init__(self, exempt: Sequence[object]) -> None:
        """The `exempt` are part of the job's state, so their places travel with it."""
        self._exempt = exempt
        self._checked: set[object] = set()

    def watching(self, loop: _Loop, count: int, caller: FrameType) -> Iterator[int]:
        """The search goes through all of the process's objects, so each line is checked once."""
        line = caller.f_code, caller.f_lineno
        return loop if line in self._checked else self._watch(loop, count, line)

    def _watch(self, loop: _Loop, count: int, line: object) -> Iterator[int]:
        partners: list[Any] = []
        before: list[object] = []
        with contextlib.closing(loop):
            for iteration in loop:
                yield iteration
                if line in self._checked:
                    continue
                is_first = not partners
                if is_first:
                    generators = _running_generators()
                    # A generator around the loop may yield only once the whole loop is over.
                    partners, is_direct = self._partners(generators), len(generators) == 1
                    del generators  # It holds this one, which `break` must be able to close.
                    before = [_place(it) for it in partners]
                    if partners and iteration < count - 1:
                        continue
                has_moved = [_place(it) for it in partners] != before
                if has_moved or (is_direct and any(map(_is_data, partners))):
                    raise ConfigError(
                        "the loop is zipped with data. After an abort it would skip some, and a "
                        "replacement would start again from the beginning. Read data[i] or "
                        "driftsum.torch.Batches(loader)[i] instead, or pass check_loader=False if "
                        "the script keeps its own place"
                    )
                if not (is_first and partners):
                    self._checked.add(line)

    def _partners(self, holders: list[Any]) -> list[Any]:
        """Follows the references back from the running loop, to each zip that is reading it."""
        partners, found = [], {id(it): it for it in holders}
        while holders:
            referrers = gc.get_referrers(*holders)
            holders = [it for it in referrers if type(it) in _WRAPPERS and id(it) not in found]
            # A tuple of anything else belongs to no zip.
            holders = [it for it in holders if type(it) is not tuple or _are_iterators(it)]
            found |= {id(it): it for it in holders}
        for holder in (it for it in found.values() if type(it) in _ZIPS):
            for iterators in (it for it in gc.get_referents(holder) if id(it) in found):
                is_in_attempt = False
                for it in iterators:
                    is_in_attempt |= id(it) in found
                    # An abort puts `state` back only to where it was as the attempt began.
                    if id(it) not in found and not (is_in_attempt and self._is_shared(it, DEPTH)):
                        partners.append(it)
        return [it for it in partners if not _holds_no_data(it)]

    def _is_shared(self, item: object, depth: int) -> bool:
        if any(item is it for it in self._exempt):
            return True
        if not (depth and issubclass(type(item), Iterator | tuple)):
            return False
        frame = getattr(item, "gi_frame", None)
        fields = frame.f_locals if frame else getattr(item, "__dict__", {})
        inner = (*gc.get_referents(item), *fields.values())
        return any(self._is_shared(it, depth - 1) for it in inner)


def _running_generators() -> list[Any]:
    """The caller, and those that are reading from it, such as a progress bar."""
    frames, frame = [], sys._getframe().f_back
    while frame and frame.f_code.co_flags & inspect.CO_GENERATOR:
        frames.append(frame)
        frame = frame.f_back
    return [it for it in gc.get_referrers(*frames) if type(it) is GeneratorType]


def _are_iterators(items: tuple[Any, ...]) -> bool:
    return all(issubclass(type(it), Iterator) for it in items)


def _holds_no_data(iterator: Any) -> bool:
    """A counter, a progress bar over one, or a generator that asks for `replica.iteration`."""
    if frame := getattr(iterator, "gi_frame", None):
        return type(_under_bar(iterator)) in _COUNTERS or "iteration" in frame.f_code.co_names
    return type(iterator) in _COUNTERS


def _under_bar(iterator: Any) -> object:
    """What it reads from, if it is a progress bar."""
    frame = getattr(iterator, "gi_frame", None)
    is_bar = frame and frame.f_globals.get("__name__", "").startswith("tqdm.")
    return frame.f_locals.get("iterable") if frame and is_bar else None


def _is_data(iterator: Any) -> bool:
    """Whether its kind tells, as it must if it hides its place, or the loop has no second body."""
    if (inner := _under_bar(iterator)) is not None:
        return _is_data(inner)
    if type(iterator) is enumerate or type(iterator) is _BY_INDEX:
        return any(_is_data(it) for it in gc.get_referents(iterator) if type(it) is not tuple)
    if issubclass(type(iterator), DataLoader | _BaseDataLoaderIter | Batches):
        return True
    if type(iterator) is map:
        sources = (it for its in gc.get_referents(iterator) if type(its) is tuple for it in its)
        return any(type(it) is itertools.count or _is_data(it) for it in sources)
    is_builtin = type(iterator).__module__ == "builtins" and type(iterator) not in _COUNTERS
    return isinstance(iterator, io.IOBase) or (
        is_builtin and operator.length_hint(iterator, -1) >= 0
    )


def _place(iterator: Any) -> object:
    # Python reads an object that has only `__getitem__`, as `Batches` does, by a hidden index.
    return iterator.__reduce__()[2:] if type(iterator) is _BY_INDEX else place_of(iterator, DEPTH)

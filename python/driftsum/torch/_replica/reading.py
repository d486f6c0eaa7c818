"""A pass over a loader or a sampler of the script's, which may be read in pieces."""

import contextlib
from collections.abc import Iterable, Iterator
from typing import Any


def opened(loader: Iterable[Any]) -> Iterator[Any]:
    """As `iter(loader)`, but a second `iter()` leaves the result where it is.

    `islice`, `for` and `yield from` all call `iter()`. That would start a loader again if it is its
    own iterator, as Lightning's `CombinedLoader` is.
    """
    return _rest_of(iter(loader))


def _rest_of(source: Iterator[Any]) -> Iterator[Any]:
    with contextlib.suppress(StopIteration):
        while True:
            yield next(source)


def parts_of(loader: object) -> list[Any]:
    """The loader itself, or those that Lightning's `CombinedLoader` reads."""
    return list(getattr(loader, "flattened", [loader]))

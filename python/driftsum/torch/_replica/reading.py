"""A pass over a loader or a sampler of the script's, which may be read in pieces."""

from collections.abc import Iterable, Iterator
from typing import Any


def opened(loader: Iterable[Any]) -> Iterator[Any]:
    """As `iter(loader)`, but a second `iter()` leaves the result where it is.

    `islice`, `for` and `yield from` all call `iter()`. That would start a loader again if it is its
    own iterator, as Lightning's `CombinedLoader` is.
    """
    return _Pass(iter(loader))


class _Pass(Iterator[Any]):
    """A generator would end for good at the loader's first error, which a script may catch."""

    def __init__(self, source: Iterator[Any]) -> None:
        self._source = source

    def __next__(self) -> Any:
        try:
            return next(self._source)
        except StopIteration:
            self._source = iter(())
            raise


def parts_of(loader: object) -> list[Any]:
    """The loader itself, or those that Lightning's `CombinedLoader` reads."""
    return list(getattr(loader, "flattened", [loader]))

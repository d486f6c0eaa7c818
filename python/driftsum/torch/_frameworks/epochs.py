"""Training data by its place, so that a framework's loop can be entered at any batch."""

import itertools
import math
from collections.abc import Iterable, Iterator
from typing import Any

from torch.utils.data import DataLoader

from driftsum.torch._replica.batch_copies import Kept
from driftsum.torch._replica.batch_seeds import Seeds, Stream
from driftsum.torch._replica.batches import Batches, _is_indexed
from driftsum.torch._replica.reading import parts_of


def batch_size_of(loader: object) -> int:
    """1 if it doesn't say."""
    owners = loader, getattr(loader, "batch_sampler", None)
    return int(next(filter(None, (getattr(it, "batch_size", None) for it in owners)), 1))


def restart_workers(loader: object) -> None:
    """Persistent ones draw their seed only once, and go on from where the last pass left them."""
    for it in parts_of(loader):
        if isinstance(it, DataLoader):
            it._iterator = None


class Epochs(Batches):
    """All that a loader draws follows from the script's seeds and the place, whenever it is read.

    A loader that isn't indexed is read from the epoch's start, and one batch ahead to see its end.
    """

    _is_scripts = False

    def __init__(
        self, loader: Iterable[Any], limit: float = math.inf, seed: int | None = None
    ) -> None:
        """`limit` cuts each epoch short. `seed` takes the place of the script's seeds."""
        super().__init__(loader)
        if seed is not None:
            self._seeds = Seeds(seed, seed, seed)
        self._length = len(loader) if _is_indexed(loader) else None  # type: ignore[arg-type]
        self._limit = limit
        self._reader: Iterator[Any] = iter(())
        # The batches that have been read from this place on.
        self._first = (-1, 0)
        self._kept: list[Kept] = []

    def has(self, epoch: int, index: int) -> bool:
        if index >= self._limit:
            return False
        return self._reach(epoch, index) if self._length is None else index < self._length

    def get(self, epoch: int, index: int, begins_step: bool) -> Any:
        """A training step's batches are kept until the next step, since it may be made again."""
        if not self._reach(epoch, index):
            raise IndexError(f"the loader has fewer than {index + 1} batches in epoch {epoch}")
        if begins_step:
            del self._kept[: index - self._first[1]]
            self._first = epoch, index
        return self._kept[index - self._first[1]].again()

    def _reach(self, epoch: int, index: int) -> bool:
        if epoch != self._first[0] or not 0 <= index - self._first[1] <= len(self._kept):
            self._first, self._kept = (epoch, index), []
            self._reader = self._read_from(epoch, index)
        if index - self._first[1] == len(self._kept):
            self._kept += map(Kept, itertools.islice(self._reader, 1))
        return index - self._first[1] < len(self._kept)

    def _read_from(self, epoch: int, index: int) -> Iterator[Any]:
        if self._length is not None:
            self._seek(first := epoch * self._length + index)
            for position in range(first, (epoch + 1) * self._length):
                with Stream(self._seeds, position).drawing():
                    batch = self._read()
                yield batch
            return
        restart_workers(self._loader)
        with (stream := Stream(self._seeds, -1 - epoch)).drawing():
            self._open(epoch)
        assert self._source is not None
        yield from itertools.islice(stream.each(self._source), index, None)

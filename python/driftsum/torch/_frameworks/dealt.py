"""The batches that Accelerate's dispatcher would send a rank, found without any communication."""

import itertools
from collections.abc import Iterator
from typing import Any

from accelerate.utils import operations
from torch.utils.data import DataLoader

from driftsum.torch._replica.reading import opened


class Dealt:
    """Every rank reads the whole stream, from the same seeds, and keeps its part of each round."""

    def __init__(self, whole: DataLoader[Any], rank: int, world: int, is_split: bool) -> None:
        self.dataset, self.flattened = whole.dataset, [whole]
        self._whole, self._rank, self._world = whole, rank, world
        self._per_round = 1 if is_split else world

    def __len__(self) -> int:
        rounds, rest = divmod(len(self._whole), self._per_round)
        return rounds + bool(rest and not self._whole.drop_last)

    def __iter__(self) -> Iterator[Any]:
        source = opened(self._whole)
        first = batches = list(itertools.islice(source, self._per_round))
        while len(batches) >= (self._per_round if self._whole.drop_last else 1):
            following = list(itertools.islice(source, self._per_round))
            if len(batches) == self._world and (following or self._whole.drop_last):
                yield batches[self._rank]
            else:
                yield self._slice(batches, first)
            batches = following

    def _slice(self, batches: list[Any], first: list[Any]) -> Any:
        """Equal parts, for which the `first` round's rows fill the last round up."""
        try:
            rows = sum(map(operations.find_batch_size, batches))
            joined = operations.concatenate(batches + first * bool(rows % self._world))
            size = -(-rows // self._world)
            start = self._rank * size % operations.find_batch_size(joined)
            return operations.slice_tensors(joined, slice(start, start + size))
        except (RuntimeError, TypeError):
            if self._per_round == 1:
                raise
            # Batches of several shapes, or with other things than tensors, can't be joined.
            return (batches + first * self._world)[self._rank]

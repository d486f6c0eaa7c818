"""The memory that a line's operations write, so that a later one doesn't read it too early.

The library sees only copies of tensors that are staged or strided, and so can't tell.
"""

import bisect
from collections.abc import Iterator, Sequence

import torch


class Written:
    def __init__(self) -> None:
        self._spans: list[tuple[int, int, int]] = []
        """Disjoint and ascending: a start, an end, and the `number` of the last to write there."""

    def add(
        self, number: int, outputs: Sequence[torch.Tensor], inputs: Sequence[torch.Tensor]
    ) -> set[int]:
        """Notes a new operation. Gives the numbers of those that write any of its tensors."""
        spans, earlier = self._spans, set[int]()
        for tensors in inputs, outputs:
            for start, end in _spans_of(tensors):
                first = last = bisect.bisect(spans, (end,))
                while first and spans[first - 1][1] > start:
                    first -= 1
                    earlier.add(spans[first][2])
                if tensors is outputs:
                    # Whatever this tensor leaves of a span stays the earlier operation's.
                    low, high = (spans[first], spans[last - 1]) if first < last else (None, None)
                    before = [(low[0], start, low[2])] if low and low[0] < start else []
                    after = [(end, high[1], high[2])] if high and high[1] > end else []
                    spans[first:last] = [*before, (start, end, number), *after]
        return earlier - {number}


def _spans_of(tensors: Sequence[torch.Tensor]) -> Iterator[tuple[int, int]]:
    for it in tensors:
        if it.layout is not torch.strided:
            yield id(it), id(it) + 1
        elif it.is_contiguous() and it.nbytes:
            yield (start := it.data_ptr()), start + it.nbytes
        elif it.nbytes:
            last = sum((size - 1) * step for size, step in zip(it.shape, it.stride(), strict=True))
            yield (start := it.data_ptr()), start + (last + 1) * it.itemsize

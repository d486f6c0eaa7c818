"""Describes the library's calls, for contiguous tensors and PyTorch's numbering of ranks."""

import functools
import zlib
from collections.abc import Callable, Generator, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

import torch
from torch import Tensor

import driftsum
from driftsum import Op, Report, _arrays, _native
from driftsum.torch._backend.memory import PinnedPool, borrowed

if TYPE_CHECKING:
    from driftsum._native import Argument, Type

_REDUCIBLE = {
    getattr(torch, name): name
    for name in (
        *("float16", "bfloat16", "float32", "float64"),
        *("int8", "int16", "int32", "int64", "uint8", "uint16", "uint32", "uint64"),
    )
}
_REDUCIBLE |= {torch.complex32: "float16", torch.complex64: "float32", torch.complex128: "float64"}
_REDUCIBLE[torch.bool] = "uint8"

NOTHING = torch.empty(0, device="cpu")
"""The input of a rank that only receives, or the output of one that only sends."""

RECENT_ROUTES = 16
"""Messages keep what they have set up for this many directions and tags, since most recur."""


class Call(NamedTuple):
    """A call that has yet to be made."""

    group: _native.Group
    arguments: "_native.Call"
    is_last: bool = True
    """False if its operation may make another call, depending on this one's outcome."""


Operation = Generator[Sequence[Call], list[Report], Any]
"""Yields its calls, is sent their reports or thrown their error, and then writes its outputs.

It returns True if those are only stand-ins. The profiler shows it under the name of its function.
"""

Step = Generator[Sequence[Call], list[Report], Report]
"""A part of an operation that ends with one report."""


class Channel:
    """One group of the library. `ranks` are the job's, in PyTorch's order, which may be any.

    A call's `out` is on the CPU. If it is None, the call borrows its result, as `report.result`.
    """

    def __init__(
        self,
        open_group: Callable[[Sequence[int]], driftsum.Group],
        ranks: Sequence[int],
        pool: PinnedPool,
    ) -> None:
        """`open_group` makes the library's group of `ranks`, or of some of them."""
        self.timeout_s: float | None = None
        """How long a call waits, if not for as long as the job's `timeout`."""
        self._open_group, self._pool = open_group, pool
        self._group = open_group(ranks)._native
        self.ranks = list(ranks)
        self.size = len(ranks)
        position = {rank: index for index, rank in enumerate(sorted(ranks))}
        self._positions = [position[rank] for rank in ranks]
        self.in_order = self.ranks == sorted(ranks)
        self.position = self._group.rank()
        """This rank's number in the library's group, whose ranks ascend."""
        self.rank = self._positions.index(self.position)
        self._message_group = functools.lru_cache(RECENT_ROUTES)(self._group.message_group)

    def all_reduce(self, out: Tensor | None, data: Tensor, op: Op) -> Step:
        """Fails if the result lacks a rank, since PyTorch would mistake it for the full sum."""
        (report,) = yield [self.all_reduce_members(out, data, op)]
        if report.missing:
            raise self._incomplete(report)
        return report

    def barrier(self) -> Step:
        (report,) = yield [self.barrier_of_members()]
        if report.missing:
            raise self._incomplete(report)
        return report

    def all_reduce_members(self, out: Tensor | None, data: Tensor, op: Op) -> Call:
        """Reduces over the members of the step."""
        return self._call("all_reduce", out, data, op, _reducible(data))

    def barrier_of_members(self) -> Call:
        return Call(self._group, _arrays.BARRIER)

    def reduce_scatter(self, out: Tensor | None, data: Tensor, op: Op) -> Call:
        dtype = _reducible(data)
        if not self.in_order:
            parts = self.arranged(data.view(self.size, data.numel() // self.size).unbind())
            data = torch.cat(list(parts), out=data.new_empty(data.numel()))
        return self._call("reduce_scatter", out, data, op, dtype)

    def arranged(self, parts: Sequence[Tensor]) -> Sequence[Tensor]:
        """Reorders one part for each rank into the order that the next four methods use."""
        if self.in_order:
            return parts
        return [parts[rank] for rank in sorted(range(self.size), key=self.ranks.__getitem__)]

    def all_gather(self, out: Tensor | None, data: Tensor, sizes: list[int] | None) -> Call:
        """Here and below, sizes are in bytes. Equal parts need none."""
        splits: Argument = ([], sizes) if sizes else None
        return self._call("all_gather", out, data, splits, _carried(data.dtype))

    def all_to_all(
        self, out: Tensor | None, data: Tensor, out_sizes: list[int], sizes: list[int]
    ) -> Call:
        return self._call("all_to_all", out, data, (sizes, out_sizes), _carried(data.dtype))

    def gather(self, out: Tensor | None, data: Tensor, root: int) -> Call:
        return self._call("gather", out, data, self._positions[root], _carried(data.dtype))

    def scatter(self, out: Tensor, data: Tensor, root: int) -> Call:
        return self._call("scatter", out, data, self._positions[root], _carried(out.dtype))

    def broadcast(self, out: Tensor | None, data: Tensor, root: int) -> Call:
        """Only the root's `data` is read. The others' gives the type and the size."""
        return self._call("broadcast", out, data, self._positions[root], _carried(data.dtype))

    def message(self, out: Tensor, data: Tensor, source: int, to: int, tag: int) -> Call:
        """A message is a step of a group of two, which numbers them in ascending order."""
        dtype = (data if source == self.rank else out).dtype
        source, to = self._positions[source], self._positions[to]
        call = self._call("send", out, data, (int(source > to), int(to > source)), _carried(dtype))
        return Call(self._message_group(source, to, tag), call.arguments)

    def have_sent(self, senders: Sequence[int], tag: int, is_waiting: bool) -> list[int]:
        """Those whose next message to this rank lacks a receive, in the same order."""
        positions = [self._positions[it] for it in senders]
        return [
            self._positions.index(it) for it in self._group.have_sent(positions, tag, is_waiting)
        ]

    def is_in_block(self) -> bool:
        return self._group.is_in_block()

    def abort_attempt(self, cause: BaseException) -> None:
        """If all ranks caught a failed operation's error, they would commit without its result."""
        self._group.note_failed_call(f"{type(cause).__name__}: {cause}")

    def _call(
        self, name: str, out: Tensor | None, data: Tensor, argument: "Argument", dtype: "Type"
    ) -> Call:
        if data.is_cuda:
            data = self._pool.empty(data.numel(), data.dtype).copy_(data.view(-1))
        source = data.data_ptr(), data.nbytes
        target = (
            borrowed if out is None else source if out is data else (out.data_ptr(), out.nbytes)
        )
        return Call(self._group, (name, argument, dtype, source, target, (out, data)))  # type: ignore[arg-type]

    def _incomplete(self, report: Report) -> driftsum.Incomplete:
        remedy = "Train with driftsum.torch.Replica or average_hook, or set DRIFTSUM_MAX_MISSING=0"
        return self._lacking(report, "step", report.step, remedy)

    def _lacking(self, report: Report, place: str, step: int, remedy: str) -> driftsum.Incomplete:
        ascending = sorted(self.ranks)
        missing = [ascending[index] for index in report.missing]
        text = f"{place} {step} lacks ranks {missing}, and torch.distributed cannot report that"
        return driftsum.Incomplete(f"{text}. {remedy}", step, missing)


@functools.cache
def _carried(dtype: torch.dtype) -> "Type":
    """Calls that add nothing carry any type as bytes. The ranks compare its name."""
    return 1, zlib.crc32(str(dtype).encode())


def _reducible(tensor: Tensor) -> str:
    if (name := _REDUCIBLE.get(tensor.dtype)) is None:
        raise NotImplementedError(f"driftsum cannot reduce tensors of {tensor.dtype}")
    return name

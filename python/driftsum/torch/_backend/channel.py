"""The library's collectives, for flat tensors on any device, with PyTorch's numbering of ranks."""

import warnings
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from functools import cache, partial
from typing import Any

import numpy as np
import numpy.typing as npt
import torch

import driftsum
from driftsum import Op, _arrays
from driftsum.torch._backend.policy import Phase, Policy
from driftsum.torch._backend.staging import PinnedPool, finish_copies
from driftsum.torch._backend.task import running

Wait = Callable[[], driftsum.Report]
"""Waits for a call, and puts its result in place.

If the call's output is on the `meta` device, the result is borrowed instead: see `result_of`.
"""

_PARTIAL_SUM = "a replica is out, so a SUM across replicas lacks it. Use AVG for a mean"
_Bytes = npt.NDArray[np.uint8]
_REDUCIBLE = {
    getattr(torch, name): name
    for name in (
        *("float16", "bfloat16", "float32", "float64"),
        *("int8", "int16", "int32", "int64", "uint8", "uint16", "uint32", "uint64"),
    )
}


class Channel:
    """One group of the library. `ranks` are the job's, in PyTorch's order, which may be any."""

    def __init__(
        self,
        open_group: Callable[[Sequence[int]], driftsum.Group],
        ranks: Sequence[int],
        pool: PinnedPool,
        policy: Policy,
    ) -> None:
        """`open_group` makes the library's group of `ranks`, or of some of them."""
        self.timeout_s: float | None = None
        """How long a call waits, if not for as long as the job's `timeout`."""
        self._open_group, self._group = open_group, open_group(ranks)
        self._narrowed: dict[tuple[int, ...], Channel] = {}
        self.spans_replicas = policy.spans_replicas(ranks)
        self._pool, self._policy = pool, policy
        self.ranks = list(ranks)
        self.size = len(ranks)
        position = {rank: index for index, rank in enumerate(sorted(ranks))}
        self._positions = [position[rank] for rank in ranks]
        self.in_order = self.ranks == sorted(ranks)
        self.position = self._group.rank
        """This rank's number in the library's group, whose ranks ascend."""
        self.rank = self._positions.index(self.position)

    def all_reduce(self, flat: torch.Tensor, op: Op, out: torch.Tensor | None = None) -> Wait:
        """Fails if the result lacks a rank and PyTorch would mistake it for the full sum."""
        policy = self._policy
        if policy.phase in (Phase.BARE, Phase.SET_UP):
            wait = self.all_reduce_members(flat, op, out)
            return wait if policy.transactional and op != "sum" else lambda: self._whole(wait())

        def call(channel: Channel) -> Wait:
            if op == "sum" and channel is not self and not policy.partial_sums:
                warnings.warn(_PARTIAL_SUM, stacklevel=1)
            # The steps of an attempt leave its absent replicas out by themselves.
            channel = self if policy.phase is Phase.BODY else channel
            return channel.all_reduce_members(flat, op, out)

        return self._among_present(call)

    def all_reduce_members(
        self, flat: torch.Tensor, op: Op, out: torch.Tensor | None = None
    ) -> Wait:
        """Reduces over the members of the step: in place, unless `out` is on `meta`."""
        call = partial(self._group.all_reduce_async, op=op, dtype=_dtype_name(flat))
        out = flat if out is None else out
        return self._call(out, flat, lambda to, data: call(data, borrow=to is None))

    def reduce_scatter(self, out: torch.Tensor, flat: torch.Tensor, op: Op) -> Wait:
        dtype = _dtype_name(flat)
        if not self.in_order:
            flat = torch.cat(self.arranged(flat.view(self.size, out.numel()).unbind()))
        return self._call(
            out,
            flat.view(-1),
            lambda to, data: self._group.reduce_scatter_async(to, data, op=op, dtype=dtype),
        )

    def arranged(self, parts: Sequence[torch.Tensor]) -> list[torch.Tensor]:
        """Reorders one part for each rank into the order that the next four methods use."""
        return [parts[rank] for rank in sorted(range(self.size), key=self.ranks.__getitem__)]

    def all_gather(self, out: torch.Tensor, flat: torch.Tensor, sizes: list[int] | None) -> Wait:
        """Here and below, sizes are in bytes. Equal parts need none."""
        return self._call(out, flat, partial(self._group.all_gather_async, sizes=sizes))

    def all_to_all(
        self, out: torch.Tensor, flat: torch.Tensor, out_sizes: list[int], sizes: list[int]
    ) -> Wait:
        call = partial(self._group.all_to_all_async, out_sizes=out_sizes, sizes=sizes)
        return self._call(out, flat, call)

    def gather(self, out: torch.Tensor, flat: torch.Tensor, root: int) -> Wait:
        return self._call(out, flat, partial(self._group.gather_async, root=self._positions[root]))

    def scatter(self, out: torch.Tensor, flat: torch.Tensor | None, root: int) -> Wait:
        return self._call(out, flat, partial(self._group.scatter_async, root=self._positions[root]))

    def send(self, flat: torch.Tensor, destination: int, tag: int, awaited: Future[None]) -> Wait:
        position = self._positions[destination]
        send = partial(self._group.send_async, destination=position, tag=tag)
        return self._call(flat.new_empty(0), flat, lambda _, data: _posted(send(data), awaited))

    def recv(self, flat: torch.Tensor, source: int, tag: int, awaited: Future[None]) -> Wait:
        position = self._positions[source]
        recv = partial(self._group.recv_async, source=position, tag=tag)
        return self._call(flat, None, lambda data, _: _posted(recv(data), awaited))

    def broadcast(self, flat: torch.Tensor, root: int) -> Wait:
        call = partial(self._group.broadcast_async, root=self._positions[root])
        if root != self.rank:
            return self._call(flat, None, lambda data, _: call(data))
        # The root borrows, so that its tensor is only read. That may be a read-only mapping.
        return self._call(flat.new_empty(0), flat, lambda _, data: call(data, borrow=True))

    def barrier(self) -> Wait:
        def call(channel: Channel) -> Wait:
            return partial(channel._wait, _noted(channel._group.barrier_async()))

        wait = self._among_present(call)
        return wait if self._policy.transactional else lambda: self._whole(wait())

    def _among_present(self, call: Callable[["Channel"], Wait]) -> Wait:
        """Under `Replica`, makes the call in the group of those ranks whose replicas are present.

        Between iterations a call needs its whole group. If a replica is lost meanwhile, the call
        fails for all, with their buffers untouched, and all make it again without that replica. So
        it is waited for here, or else two calls' second tries could swap places on one rank.
        """
        policy = self._policy
        if policy.phase in (Phase.BARE, Phase.SET_UP) or not self.spans_replicas:
            return call(self)
        if policy.phase is Phase.BODY:
            return call(self._without(policy.absent))
        absent = policy.absent
        while True:
            try:
                report = call(self._without(absent))()
                break
            except driftsum.Incomplete as error:
                lost = policy.whole_replicas(error.ranks)
                if self.ranks[self.rank] in lost or lost <= absent:
                    raise
                absent, policy.disturbed = absent | lost, True
        return lambda: report

    def present(self) -> "Channel":
        """The group of those of its ranks that take part in the open attempt."""
        return self._without(self._policy.absent)

    def _without(self, absent: frozenset[int]) -> "Channel":
        if not absent or absent.isdisjoint(self.ranks):
            return self
        ranks = tuple(rank for rank in self.ranks if rank not in absent)
        if ranks not in self._narrowed:
            self._narrowed[ranks] = Channel(self._open_group, ranks, self._pool, self._policy)
        self._narrowed[ranks].timeout_s = self.timeout_s
        return self._narrowed[ranks]

    def _call(
        self,
        target: torch.Tensor,
        source: torch.Tensor | None,
        call: Callable[[Any, Any], driftsum.Handle],
    ) -> Wait:
        """Makes `call(target, source)` on the tensors' bytes, or on copies in pinned memory."""
        carried = _bytes_of((target if source is None else source).dtype)
        if not target.is_cuda:
            to = None if target.is_meta else as_bytes(target).view(carried)
            handle = _noted(call(to, None if source is None else as_bytes(source).view(carried)))
            return lambda: self._wait(handle)

        tensors = [target] if source is None or source is target else [target, source]
        buffers = [self._pool.take(tensor.nbytes) for tensor in tensors]
        staged = [buffer.tensor(it.nbytes) for buffer, it in zip(buffers, tensors, strict=True)]
        if source is not None:
            staged[-1].copy_(_raw(source), non_blocking=True)
            finish_copies()
        handle = _noted(call(staged[0].numpy().view(carried), staged[-1].numpy().view(carried)))

        def wait() -> driftsum.Report:
            report = self._wait(handle)
            for buffer in buffers:
                self._pool.check(buffer)
            _raw(target).copy_(staged[0], non_blocking=True)
            finish_copies()
            for buffer in buffers:
                self._pool.give_back(buffer)
            return report

        return wait

    def _wait(self, handle: driftsum.Handle) -> driftsum.Report:
        def wait(timeout_s: float | None) -> driftsum.Report:
            try:
                return handle.wait(self.timeout_s if timeout_s is None else timeout_s)
            except driftsum.Timeout as error:
                if self.timeout_s is not None:
                    note = f"This process group's own timeout of {self.timeout_s:g} s replaces that"
                    error.args = (f"{error}. {note}",)
                raise

        return running.task.wait_for(handle, wait) if running.task else wait(None)

    def _whole(self, report: driftsum.Report) -> driftsum.Report:
        if report.missing:
            missing = [self._group.ranks[index] for index in report.missing]
            remedy = (
                "Use ReduceOp.AVG, or train with driftsum.torch.Replica"
                if self._policy.transactional
                else "Train with driftsum.torch.Replica or average_hook, or set "
                "DRIFTSUM_MAX_MISSING=0"
            )
            # In a transactional job only a call inside an iteration can lack ranks.
            step = self._group._native.committed() if self._policy.transactional else report.step
            place = f"a call in iteration {step}" if self._policy.transactional else f"step {step}"
            raise driftsum.Incomplete(
                f"{place} lacks ranks {missing}, "
                f"and torch.distributed cannot report that. {remedy}",
                step,
                missing,
            )
        return report


def as_bytes(flat: torch.Tensor) -> _Bytes:
    """A contiguous CPU tensor's memory. After `numpy()`, PyTorch would never let it be resized."""
    if not flat.numel():
        return np.empty(0, np.uint8)
    return _arrays.at_address(flat.data_ptr(), flat.nbytes, flat.untyped_storage())


def result_of(out: torch.Tensor, report: driftsum.Report) -> torch.Tensor:
    """`out`, or the result that was borrowed in its place. Writing to that would crash."""
    if report.result is None:
        return out
    # PyTorch has no read-only tensors, and warns of a read-only array.
    array = _arrays.at_address(report.result.ctypes.data, report.result.nbytes, report.result)
    return torch.from_numpy(array).view(out.dtype)


@cache
def _bytes_of(dtype: torch.dtype) -> np.dtype[np.uint8]:
    return _arrays.bytes_of(str(dtype))


def _raw(flat: torch.Tensor) -> torch.Tensor:
    # A tensor of one element, or of none, counts as contiguous whatever its stride.
    return flat.as_strided((flat.numel(),), (1,)).view(torch.uint8)


def _dtype_name(tensor: torch.Tensor) -> str:
    if tensor.dtype not in _REDUCIBLE:
        raise NotImplementedError(f"driftsum cannot reduce tensors of {tensor.dtype}")
    return _REDUCIBLE[tensor.dtype]


def _noted(handle: driftsum.Handle) -> driftsum.Handle:
    if running.task:
        running.task.note_call(handle)
    return handle


def _posted(handle: driftsum.Handle, awaited: Future[None]) -> driftsum.Handle:
    """A pipeline posts its messages long before it needs them, and our worker waits at once.

    If that counted as the program's waiting, a rank that then hung would never be dropped.
    """
    handle._native.set_awaited(False)
    awaited.add_done_callback(lambda _: handle._native.set_awaited(True))
    return handle

"""The `ProcessGroup` that `torch.distributed` calls. The names of its methods are PyTorch's."""

# Each method of the base class has overloads for convenience, which only C++ resolves.
# mypy: disable-error-code="override, assignment"

import math
import re
import threading
import warnings
import weakref
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from datetime import timedelta
from typing import Any, NoReturn

import torch
import torch.distributed as dist
from torch import Tensor
from torch.distributed.constants import default_pg_timeout
from torch.distributed.distributed_c10d import _world

import driftsum
from driftsum.torch._backend import callers, collectives, setup, stand_ins
from driftsum.torch._backend.channel import Channel
from driftsum.torch._backend.context import Context
from driftsum.torch._backend.line import Line
from driftsum.torch._backend.observer import Observer
from driftsum.torch._backend.policy import Need, Phase, is_batch_norm
from driftsum.torch._backend.recorder import Recorder
from driftsum.torch._backend.stand_ins import StandIn
from driftsum.torch._backend.task import Operation
from driftsum.torch._backend.work import Work, uncompiled

NAME = "driftsum"
_TAGS = 1 << 64
_NEEDS = {"SUM": Need.SUM, "PREMUL_SUM": Need.SUM}
_NEEDS |= dict.fromkeys(("AVG", "MIN", "MAX"), Need.ANY)
_ASYNC_SAVE_THREAD = "AsyncCheckpointExecutor"
_ASYNC_SAVE_IN_LOOP = (
    "async_save can't use a group of Driftsum's while Replica trains: each of its calls would fall "
    "into whichever attempt is open on each rank. Use replica.save_checkpoint(), or give "
    "async_save a Gloo group of this replica's ranks"
)

Tensors = Sequence[Tensor]


@uncompiled
class ProcessGroup(dist.ProcessGroup):
    """A group of ranks, with its own steps, on the agent that the whole job shares."""

    # PyTorch reads these from a group's backend, and this group acts as its own backend.
    supports_coalescing = False
    supports_splitting = False

    def __init__(self, context: Context, ranks: Sequence[int] | None, label: str = "") -> None:
        """`ranks` is None for the whole job's group. All members must give the same `label`."""
        self._name = context.name_of_group(ranks, label)
        self._main_channel = channel = context.channel(ranks, self._name)
        super().__init__(channel.rank, channel.size)
        self._context, self._is_world = context, ranks is None
        self.observer = Observer(channel.ranks, label)
        self.recorder: Recorder | None = None
        """Set if PyTorch's flight recorder can't see this group."""
        self._main_line = self._new_line(channel)
        self._asides: dict[str, tuple[Channel, Line]] = {}
        self._message_lines = weakref.WeakValueDictionary[object, Line]()

    @property
    def _channel(self) -> Channel:
        return self._sequence()[0]

    def _sequence(self) -> tuple[Channel, Line]:
        """The caller's. PyTorch's `async_save` makes its calls on a thread of its own.

        It counts on Gloo carrying those while NCCL carries the training's. In one sequence, each
        rank would interleave the two in another order.
        """
        main = self._main_channel
        if not threading.current_thread().name.startswith(_ASYNC_SAVE_THREAD):
            return main, self._main_line
        if self._context.policy.is_in_loop and main.size > 1:
            warnings.warn(_ASYNC_SAVE_IN_LOOP, stacklevel=1)
            raise driftsum.ConfigError(_ASYNC_SAVE_IN_LOOP)
        channel, line = self._aside("async_save")
        channel.timeout_s = main.timeout_s
        return channel, line

    @classmethod
    def as_asked(
        cls, context: Context, ranks: Sequence[int] | None, name: str, desc: str, timeout: timedelta
    ) -> "ProcessGroup":
        """With the name, the description and the timeout that PyTorch has for it."""
        # A mesh describes its groups alike on all ranks. A user may not.
        dimension = desc.removeprefix("mesh_") if desc.startswith("mesh_") else ""
        group = cls(context, ranks, dimension if is_generated(name) else name)
        group.observer.name, group.observer.description = name, desc
        if chosen(timeout):
            group.set_timeout(timeout)
        return group

    @property
    def timeout(self) -> timedelta:
        seconds = self._channel.timeout_s
        return default_pg_timeout if seconds is None else timedelta(seconds=seconds)

    def allreduce(self, tensors: Tensors | Tensor, opts: Any = None) -> Work:
        tensors = _listed(tensors)
        if len(tensors) > 1:
            raise NotImplementedError("driftsum's allreduce takes one tensor a rank")
        if tensors[0].layout == torch.strided:
            return self.allreduce_coalesced(tensors, opts)
        operation = collectives.all_reduce_sparse(self._channel, tensors[0], _op(opts))
        return self._start(operation, opts, tensors)

    def allreduce_coalesced(self, tensors: Tensors, opts: Any = None) -> Work:
        return self._reduce(tensors, opts, keep=True)

    def average_members(self, tensor: Tensor) -> Work:
        """Averages over the members of the step, even if that is not every rank."""
        operation = collectives.average_members(self._channel, tensor)
        return self._main_line.start(operation, [tensor])

    def broadcast_from_member(self, tensors: Tensors, root: int) -> Work:
        """Broadcasts from a rank that is known to take part in the attempt."""
        return self._main_line.start(collectives.broadcast(self._channel, tensors, root), tensors)

    def reduce(self, tensors: Tensors, opts: Any) -> Work:
        if not 0 <= (root := opts.rootRank) < self.size():
            raise driftsum.InvalidArgument(f"root is {root}, but must be 0 to {self.size() - 1}")
        return self._reduce(tensors, opts, keep=root == self.rank())

    def reduce_scatter(self, outputs: Tensors, inputs: Sequence[Tensors], opts: Any = None) -> Work:
        operation = collectives.reduce_scatter(self._channel, outputs, inputs, _op(opts))
        return self._start(operation, opts, outputs, _flattened(inputs))

    def reduce_scatter_single(self, output: Tensor, input: Tensor, opts: Any = None) -> Work:
        return self.reduce_scatter([output], [[input]], opts)

    def reduce_scatter_single_coalesced(
        self, outputs: Tensors, inputs: Tensors, opts: Any = None
    ) -> Work:
        return self.reduce_scatter(outputs, [[tensor] for tensor in inputs], opts)

    def allgather(self, outputs: Sequence[Tensors], inputs: Tensors, opts: Any = None) -> Work:
        if isinstance(inputs, Tensor):
            outputs, inputs = [outputs], [inputs]
        return self._start(
            self._gather_statistics(outputs[0], inputs)
            if self._is_batch_norm_without_some()
            else collectives.all_gather(self._channel, outputs, inputs),
            opts,
            _flattened(outputs),
            inputs,
            need=Need.GATHER,
            stand_in=stand_ins.own_copies(outputs, inputs),
            left_out=self._gather_alone(outputs, inputs),
        )

    def all_gather_single(self, output: Tensor, input: Tensor, opts: Any = None) -> Work:
        return self.allgather([[output]], [input], opts)

    def all_gather_single_coalesced(
        self, outputs: Tensors, inputs: Tensors, opts: Any = None
    ) -> Work:
        return self.allgather([[tensor] for tensor in outputs], inputs, opts)

    def allgather_coalesced(
        self, by_rank: Sequence[Tensors], inputs: Tensors, opts: Any = None
    ) -> Work:
        return self.allgather(list(zip(*by_rank, strict=True)), inputs, opts)

    def gather(self, outputs: Sequence[Tensors], inputs: Tensors, opts: Any) -> Work:
        parts = _flattened(outputs) if opts.rootRank == self.rank() else []
        operation = collectives.gather(self._channel, parts, inputs[0], opts.rootRank)
        return self._start(operation, opts, parts, inputs, need=Need.GATHER)

    def gather_single(self, output: Tensor, input: Tensor, opts: Any) -> Work:
        return self.gather([[output]], [input], opts)

    def broadcast(self, tensors: Tensors | Tensor, opts: Any = 0) -> Work:
        tensors, root = _listed(tensors), getattr(opts, "rootRank", opts)
        operation = collectives.broadcast(self._channel, tensors, root)
        stand_in = stand_ins.nothing if root == self.rank() else None
        return self._start(operation, opts, tensors, stand_in=stand_in)

    def scatter(self, outputs: Tensors, inputs: Sequence[Tensors], opts: Any) -> Work:
        parts = _flattened(inputs)
        operation = collectives.scatter(self._channel, outputs[0], parts, opts.rootRank)
        if self._context.policy.phase not in (Phase.SET_UP, Phase.BEHIND):
            return self._start(operation, opts, outputs, parts)
        own_part = setup.own_part(outputs[0], self.rank())
        return self._start(operation, opts, outputs, parts, left_out=own_part)

    def alltoall(self, outputs: Tensors, inputs: Tensors, opts: Any = None) -> Work:
        operation = collectives.all_to_all(self._channel, outputs, inputs)
        return self._start(operation, opts, outputs, inputs)

    def all_to_all_single(
        self,
        output: Tensor,
        input: Tensor,
        output_sizes: list[int],
        input_sizes: list[int],
        opts: Any = None,
    ) -> Work:
        def parts(tensor: Tensor, sizes: list[int]) -> Tensors:
            sizes = sizes or [len(tensor) // self.size()] * self.size()
            return torch.split(tensor.data, sizes)

        outputs, inputs = parts(output, output_sizes), parts(input, input_sizes)
        operation = collectives.all_to_all(self._channel, outputs, inputs)
        return self._start(operation, opts, [output], [input])

    def barrier(self, opts: Any = None) -> Work:
        return self._start(collectives.barrier(self._channel), opts, [], need=Need.ANY)

    def monitored_barrier(self, timeout: timedelta, wait_all_ranks: bool = False) -> None:
        """Every rank that arrives names all that don't. A failure uses no step of the group."""
        channel, line = self._aside("monitored barrier")
        channel.timeout_s = timeout.total_seconds()
        try:
            self._start(collectives.barrier(channel), None, [], need=Need.ANY, line=line).wait()
        except (driftsum.Timeout, driftsum.TooManyMissing, driftsum.NoQuorum) as error:
            line.give_up()
            me = channel.ranks[channel.rank]
            absent = error.ranks or [rank for rank in channel.ranks if rank != me]
            names = f"Rank{'s' * (len(absent) > 1)} {', '.join(map(str, absent))}"
            text = f"Rank {me} timed out in monitoredBarrier. {names} failed to pass "
            raise driftsum.Timeout(f"{text}monitoredBarrier in time", error.step, absent) from error

    def send(self, tensors: Tensors, destination: int, tag: int) -> Work:
        return self._message(collectives.send, tensors, destination, tag, stand_ins.nothing)

    def recv(self, tensors: Tensors, source: int, tag: int) -> Work:
        return self._message(collectives.recv, tensors, source, tag, None)

    def recv_anysource(self, tensors: Tensors, tag: int) -> NoReturn:
        raise NotImplementedError("driftsum's recv needs to be told the source rank")

    def _start(
        self,
        operation: Operation,
        opts: Any,
        outputs: Tensors,
        inputs: Tensors = (),
        *,
        need: Need = Need.ALL,
        stand_in: StandIn | None = None,
        left_out: StandIn = stand_ins.nothing,
        line: Line | None = None,
        to: int | None = None,
        awaited: Future[None] | None = None,
    ) -> Work:
        """Starts a call of the script's, if the policy admits it. `to` is a message's other end.

        `stand_in` writes the outputs after an abort, and `left_out` if the call isn't made at all.
        """
        policy, (channel, usual_line) = self._context.policy, self._sequence()
        ranks, spans = channel.ranks, channel.spans_replicas
        if to is not None and spans:
            spans = policy.spans_replicas(ranks := [ranks[channel.rank], *ranks[to : to + 1]])
        name = operation.__name__  # type: ignore[attr-defined]
        if not policy.admit(name, need, ranks, spans, inputs or outputs):
            operation = collectives.leave_out(left_out)
        work = (line or usual_line).start(operation, outputs, inputs, stand_in, awaited, opts)
        if self.recorder:
            limit_s = work._task.timeout_s or self.timeout.total_seconds()
            tensors = inputs or outputs, outputs
            self.recorder.add(self.observer, channel.rank, name, to, tensors, limit_s, work.ended)
        return work

    def _reduce(self, tensors: Tensors, opts: Any, keep: bool) -> Work:
        # Zeros would fail a check by MIN, end a loop on a mean loss, or be a SUM's divisor.
        stand_in = (
            stand_ins.own_input(tensors) if self._context.policy.phase is Phase.BODY else None
        )
        channel = self._channel.present() if self._is_batch_norm_without_some() else self._channel
        operation = collectives.all_reduce(channel, tensors, op := _op(opts), keep)
        need = _NEEDS.get(op.op.name, Need.ALL)
        return self._start(operation, opts, tensors, need=need, stand_in=stand_in)

    def _is_batch_norm_without_some(self) -> bool:
        policy = self._context.policy
        return policy.phase is Phase.BODY and bool(policy.absent) and is_batch_norm()

    def _gather_statistics(self, outputs: Tensors, inputs: Tensors) -> Operation:
        """An absent rank's are zeros, which `SyncBatchNorm` takes for an empty batch."""
        rows = outputs if len(outputs) > 1 else outputs[0].view(self.size(), -1).unbind()
        row_of, present = dict(zip(self._channel.ranks, rows, strict=True)), self._channel.present()
        for row in rows:
            row.zero_()
        return collectives.all_gather(present, [[row_of[it] for it in present.ranks]], inputs)

    def _gather_alone(self, outputs: Sequence[Tensors], inputs: Tensors) -> StandIn:
        """A rank that is behind may save what it gathers, which then must not look like weights."""
        if self._context.policy.phase is Phase.BEHIND and inputs[0].is_floating_point():
            return stand_ins.filled(_flattened(outputs), math.nan)
        return stand_ins.own_copies(outputs, inputs)

    def _message(
        self,
        kind: Callable[..., Operation],
        tensors: Tensors,
        to: int,
        tag: int,
        stand_in: StandIn | None,
    ) -> Work:
        """Each direction and tag has an order of its own."""
        if to == self.rank():
            raise NotImplementedError("driftsum cannot send from a rank to itself")
        lines, key, awaited = self._message_lines, (kind, to, tag), Future[None]()
        line = lines.get(key) or lines.setdefault(key, self._new_line(self._channel))
        operation = kind(self._channel, tensors, to, tag % _TAGS, awaited)
        return self._start(
            operation, None, tensors, stand_in=stand_in, line=line, to=to, awaited=awaited
        )

    def _aside(self, purpose: str) -> tuple[Channel, Line]:
        """A sequence of calls independent of the group's, in a subgroup of its own."""
        if purpose not in self._asides:
            name = self._name.replace(" (", f": {purpose} (", 1)
            channel = self._context.channel(self._main_channel.ranks, name)
            self._asides[purpose] = channel, self._new_line(channel)
        return self._asides[purpose]

    def _new_line(self, channel: Channel) -> Line:
        is_world = self._is_world and channel is self._main_channel
        return self._context.line(channel, self.observer, is_world)

    def supports_tensor_alloc(self, device: torch.device | int) -> bool:
        """C++ gives only the device's index, which is negative for the CPU."""
        return device < 0 if isinstance(device, int) else device.type == "cpu"

    def allocate_tensor(self, size: int, dtype: torch.dtype, device: torch.device) -> Tensor:
        """DDP's buckets and FSDP2's buffers come from here, and so are handed over with no copy."""
        return self._context.memory.empty(size, dtype, device)

    def set_timeout(self, timeout: timedelta) -> None:
        self._channel.timeout_s = timeout.total_seconds()

    def shutdown(self) -> None:
        if self._is_world and (lost := self._context.close()):
            raise lost

    def abort(self) -> None:
        if self._is_world:
            self._context.abort()

    def _get_sequence_number_for_group(self) -> int:
        return self._main_line.started

    def getBackendName(self) -> str:
        return NAME

    def getGroupName(self) -> str:
        return self.observer.name

    def setGroupName(self, name: str) -> None:
        self.observer.name = name

    def getGroupDesc(self) -> str:
        return self.observer.description

    def setGroupDesc(self, description: str) -> None:
        self.observer.description = description

    @property
    def _device_types(self) -> list[torch.device]:
        # While PyTorch is still making a group, it takes devices to mean backends written in C++.
        return [torch.device("cpu"), torch.device("cuda")] if self in _world.pg_map else []

    def _get_backend(self, device: torch.device) -> "ProcessGroup":
        return self

    # The names that older versions of PyTorch call.
    _allgather_base: Callable[..., Work] = all_gather_single
    _reduce_scatter_base: Callable[..., Work] = reduce_scatter_single
    allgather_into_tensor_coalesced: Callable[..., Work] = all_gather_single_coalesced
    alltoall_base: Callable[..., Work] = all_to_all_single
    reduce_scatter_tensor_coalesced: Callable[..., Work] = reduce_scatter_single_coalesced


def is_generated(name: str) -> bool:
    """Whether PyTorch has made a group's name up, from how many others this process has made."""
    return re.fullmatch(r"\d+|[0-9a-f]{40}", name) is not None


def chosen(timeout: timedelta) -> timedelta | None:
    """The timeout if the user chose it. PyTorch's default gives way to DRIFTSUM_TIMEOUT."""
    # Only the functions of `torch.distributed` can tell its default from another 30 minutes.
    given = callers.variable("distributed_c10d", "timeout")
    is_given = given is not None and given is not default_pg_timeout
    return timeout if is_given or timeout != default_pg_timeout else None


def _op(opts: Any) -> dist.ReduceOp:
    """Callers pass options, a bare operation, or nothing."""
    op = dist.ReduceOp.SUM if opts is None else getattr(opts, "reduceOp", opts)
    return op if type(op) is dist.ReduceOp else dist.ReduceOp(op)


def _listed(tensors: Tensors | Tensor) -> Tensors:
    return [tensors] if isinstance(tensors, Tensor) else tensors


def _flattened(lists: Sequence[Tensors]) -> list[Tensor]:
    return [tensor for tensors in lists for tensor in tensors]

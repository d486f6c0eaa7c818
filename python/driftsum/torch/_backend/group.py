"""The `ProcessGroup` that `torch.distributed` calls. The names of its methods are PyTorch's."""

# Each method of the base class has overloads for convenience, which only C++ resolves.
# mypy: disable-error-code="override, assignment"

import functools
import re
import threading
import weakref
from collections import deque
from collections.abc import Callable, Sequence
from datetime import timedelta
from types import SimpleNamespace
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor
from torch._C._autograd import _profiler_enabled
from torch.distributed.constants import default_pg_timeout
from torch.distributed.distributed_c10d import _world

import driftsum
from driftsum.torch._backend import callers, collectives, direct, fsdp, several
from driftsum.torch._backend.any_source import Mailbox
from driftsum.torch._backend.channel import RECENT_ROUTES, Channel, Operation
from driftsum.torch._backend.collectives import Tensors, taken
from driftsum.torch._backend.context import Context
from driftsum.torch._backend.line import Line
from driftsum.torch._backend.observer import Observer
from driftsum.torch._backend.recorder import Recorder
from driftsum.torch._backend.staging import Placement
from driftsum.torch._backend.task import Task, is_main_thread, own_timeout_s
from driftsum.torch._backend.work import Work, uncompiled

NAME = "driftsum"
_TAGS = 1 << 64
_ASYNC_SAVE_THREAD = "AsyncCheckpointExecutor"
_BLOCKING = SimpleNamespace(asyncOp=False)
"""The options of a message that is waited for at once. PyTorch itself gives messages none."""


@uncompiled
class ProcessGroup(dist.ProcessGroup):
    """A group of ranks, with its own steps, on the agent that the whole job shares."""

    # PyTorch reads these from a group's backend, and this group acts as its own backend.
    supports_coalescing = False
    supports_splitting = False

    def __init__(self, context: Context, ranks: Sequence[int] | None, label: str = "") -> None:
        """`ranks` is None for the whole job's group. All members must give the same `label`."""
        self._context, self._is_world = context, ranks is None
        self._name = context.name_of_group(ranks, label)
        self._channel = channel = self._open_channel(ranks, self._name)
        super().__init__(channel.rank, channel.size)
        self.observer = Observer(channel.ranks, label)
        self.recorder: Recorder | None = None
        """Set if PyTorch's flight recorder can't see this group."""
        self._main_line = Line(context.ledger, channel, self.observer)
        self._stand_in = Task.succeeded(self._main_line)
        self._mailbox = Mailbox(context.ledger, channel)
        self._asides: dict[str, Line] = {}
        self._message_lines = weakref.WeakValueDictionary[object, Line]()
        self._recent_lines = deque[Line](maxlen=RECENT_ROUTES)
        if self._is_world:
            context.world_lines.append(self._main_line)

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
            several.check_reduction(op_of(opts))
            line, own = self._line(), taken(tensors)
            operation = several.all_reduce(line.channel, own, op_of(opts))
            return self._start(line, operation, opts, tensors, own)
        if tensors[0].layout is torch.strided:
            return self.allreduce_coalesced(tensors, opts)
        line = self._line()
        operation = collectives.all_reduce_sparse(line.channel, tensors[0], op_of(opts))
        return self._start(line, operation, opts, tensors, list(tensors))

    def allreduce_coalesced(self, tensors: Tensors, opts: Any = None, keep: bool = True) -> Work:
        line, own = self._line(), taken(tensors)
        operation = collectives.all_reduce(line.channel, own, op_of(opts), keep)
        return self._start(line, operation, opts, tensors, own)

    def average_members(self, tensor: Tensor) -> Work:
        """Averages over the members of the step, even if that is not every rank."""
        line, own = self._main_line, taken([tensor])
        operation = collectives.average_members(line.channel, own)
        return self._launch(line, self._wrap_own(operation, own), None, [tensor], own)

    def reduce(self, tensors: Tensors, opts: Any) -> Work:
        if not 0 <= (root := opts.rootRank) < (size := self._channel.size):
            raise driftsum.InvalidArgument(f"root is {root}, but must be 0 to {size - 1}")
        return self.allreduce_coalesced(tensors, opts, keep=root == self._channel.rank)

    def reduce_scatter(self, outputs: Tensors, inputs: Sequence[Tensors], opts: Any = None) -> Work:
        line, own, parts = self._line(), taken(outputs), [taken(it) for it in inputs]
        operation = collectives.reduce_scatter(line.channel, own, parts, op_of(opts))
        return self._start(line, operation, opts, outputs, own, _flattened(parts))

    def reduce_scatter_single(self, output: Tensor, input: Tensor, opts: Any = None) -> Work:
        return self.reduce_scatter([output], [[input]], opts)

    def reduce_scatter_single_coalesced(
        self, outputs: Tensors, inputs: Tensors, opts: Any = None
    ) -> Work:
        return self.reduce_scatter(outputs, [[tensor] for tensor in inputs], opts)

    def allgather(self, outputs: Sequence[Tensors], inputs: Tensors, opts: Any = None) -> Work:
        if isinstance(inputs, Tensor):
            outputs, inputs = [outputs], [inputs]
        line, parts, inputs = self._line(), [taken(it) for it in outputs], taken(inputs)
        are_ranks = len(inputs) > 1 and len(parts[0]) == len(inputs) * line.channel.size
        operation = (several if are_ranks else collectives).all_gather(line.channel, parts, inputs)
        return self._start(line, operation, opts, _flattened(outputs), _flattened(parts), inputs)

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
        results = _flattened(outputs) if opts.rootRank == self._channel.rank else []
        line, parts, inputs = self._line(), taken(results), taken(inputs)
        operation = collectives.gather(line.channel, parts, inputs, opts.rootRank)
        return self._start(line, operation, opts, results, parts, inputs)

    def gather_single(self, output: Tensor, input: Tensor, opts: Any) -> Work:
        return self.gather([[output]], [input], opts)

    def broadcast(self, tensors: Tensors | Tensor, opts: Any = 0) -> Work:
        line, own = self._line(), taken(tensors := _listed(tensors))
        root = getattr(opts, "rootRank", opts)
        if len(own) > 1:
            operation = several.broadcast(line.channel, own, root, getattr(opts, "rootTensor", 0))
        else:
            operation = collectives.broadcast(line.channel, own, root)
        return self._start(line, operation, opts, tensors, own)

    def scatter(self, outputs: Tensors, inputs: Sequence[Tensors], opts: Any) -> Work:
        line, own, parts = self._line(), taken(outputs), taken(_flattened(inputs))
        operation = collectives.scatter(line.channel, own, parts, opts.rootRank)
        return self._start(line, operation, opts, outputs, own, parts)

    def alltoall(
        self, outputs: Tensors, inputs: Tensors, opts: Any = None, rows: Sequence[list[int]] = ()
    ) -> Work:
        line, own, inputs = self._line(), taken(outputs), taken(inputs)
        operation = collectives.all_to_all(line.channel, own, inputs, rows)
        return self._start(line, operation, opts, outputs, own, inputs)

    def all_to_all_single(
        self,
        output: Tensor,
        input: Tensor,
        output_sizes: list[int],
        input_sizes: list[int],
        opts: Any = None,
    ) -> Work:
        rows = list(output_sizes or ()), list(input_sizes or ())
        return self.alltoall([output], [input], opts, rows)

    def barrier(self, opts: Any = None) -> Work:
        line = self._line()
        return self._start(line, collectives.barrier(line.channel), opts, (), ())

    def monitored_barrier(self, timeout: timedelta, wait_all_ranks: bool = False) -> None:
        """Every rank that arrives names all that don't. A failure uses no step of the group."""
        line = self._aside("monitored barrier")
        (channel := line.channel).timeout_s = timeout.total_seconds()
        work = self._start(line, collectives.barrier(channel), None, (), ())
        try:
            work.wait()
        except (driftsum.Timeout, driftsum.TooManyMissing, driftsum.NoQuorum) as error:
            work._task.give_up()
            me = channel.ranks[channel.rank]
            absent = error.ranks or [rank for rank in channel.ranks if rank != me]
            names = f"Rank{'s' * (len(absent) > 1)} {', '.join(map(str, absent))}"
            text = f"Rank {me} timed out in monitoredBarrier. {names} failed to pass "
            raise driftsum.Timeout(f"{text}monitoredBarrier in time", error.step, absent) from error

    def send(self, tensors: Tensors, destination: int, tag: int) -> Work:
        return self._message(collectives.send, tensors, destination, tag)

    def recv(self, tensors: Tensors, source: int | None, tag: int) -> dist.Work:
        if source is not None and tag % _TAGS not in self._mailbox.unmatched:
            return self._message(collectives.recv, tensors, source, tag)
        self._context.check_state()
        start = functools.partial(self._message, collectives.recv, own := taken(tensors), tag=tag)
        return self._mailbox.post(start, own, source, tag % _TAGS)

    def recv_anysource(self, tensors: Tensors, tag: int) -> dist.Work:
        return self.recv(tensors, None, tag)

    def _message(self, kind: Callable[..., Operation], tensors: Tensors, to: int, tag: int) -> Work:
        """Each direction and tag has an order of its own."""
        channel, own = self._line().channel, taken(tensors)
        if to == channel.rank:
            raise NotImplementedError("driftsum cannot send from a rank to itself")
        if not (line := self._message_lines.get(key := (channel, kind, to, tag))):
            line = Line(self._context.ledger, channel, self.observer, of_messages=True)
            self._message_lines[key] = line
            self._recent_lines.append(line)
        opts = _BLOCKING if callers.is_blocking_message() else None
        return self._start(line, kind(channel, own, to, tag % _TAGS), opts, tensors, own, (), to)

    def _start(
        self,
        line: Line,
        operation: Operation,
        opts: Any,
        results: Tensors,
        outputs: Tensors,
        inputs: Tensors = (),
        to: int | None = None,
    ) -> Work:
        """Starts a call of the script's. `to` is a message's other end.

        `results` are the caller's own tensors, for its `Work`. `outputs` are those, `taken`.
        """
        operation = self._wrap(line.channel, operation, opts, outputs, inputs, to)
        return self._launch(line, operation, opts, results, outputs, inputs, to)

    def _launch(
        self,
        line: Line,
        operation: Operation,
        opts: Any,
        results: Tensors,
        outputs: Tensors,
        inputs: Tensors = (),
        to: int | None = None,
    ) -> Work:
        self._context.check_state()
        fsdp.notice_modules()
        past: list[object] | None = []
        placement, is_profiled = Placement([*outputs, *inputs]), _profiler_enabled()
        needs_task = getattr(opts, "asyncOp", True) or placement.is_staged
        if not (needs_task or is_profiled or self.recorder) and is_main_thread():
            past = direct.run(
                line, self._stand_in, operation, own_timeout_s(opts) or line.timeout_s
            )
        if past is None:
            return Work(self._stand_in, results, self._context.pid)
        task = Task(line, operation, outputs, placement, opts, past, inputs)
        work, name = Work(task, results, self._context.pid), operation.__name__  # type: ignore[attr-defined]
        if is_profiled:
            task.is_profiled = True
            task.observe(self.observer.profile(name, inputs or outputs, outputs))
        if self.recorder:
            call = name, to, (inputs or outputs, outputs), task.timeout_s
            task.observe(self.recorder.add(self.observer, line.channel.rank, *call))
        line.start(task)
        return work

    # A transactional job's group overrides the next four.

    def _wrap(
        self,
        channel: Channel,
        operation: Operation,
        opts: Any,
        outputs: Tensors,
        inputs: Tensors,
        to: int | None,
    ) -> Operation:
        """What is run for a call of the script's."""
        return operation

    def _wrap_own(self, operation: Operation, outputs: Tensors) -> Operation:
        """What is run for a call that Driftsum itself makes."""
        return operation

    def _open_channel(self, ranks: Sequence[int] | None, name: str) -> Channel:
        return self._context.channel(ranks, name, Channel)

    def _line_of_async_save(self) -> Line:
        line = self._aside("async_save")
        line.channel.timeout_s = self._channel.timeout_s
        return line

    def _line(self) -> Line:
        """The caller's. PyTorch's `async_save` makes its calls on a thread of its own.

        It counts on Gloo carrying those while NCCL carries the training's. In one sequence, each
        rank would interleave the two in another order.
        """
        if threading.current_thread().name.startswith(_ASYNC_SAVE_THREAD):
            return self._line_of_async_save()
        return self._main_line

    def _aside(self, purpose: str) -> Line:
        """A sequence of calls independent of the group's, in a subgroup of its own."""
        if purpose not in self._asides:
            name = self._name.replace(" (", f": {purpose} (", 1)
            channel = self._open_channel(self._channel.ranks, name)
            self._asides[purpose] = Line(self._context.ledger, channel, self.observer)
        return self._asides[purpose]

    def supports_tensor_alloc(self, device: torch.device | int) -> bool:
        """C++ gives only the device's index, which is negative for the CPU."""
        return device < 0 if isinstance(device, int) else device.type == "cpu"

    def allocate_tensor(self, size: int, dtype: torch.dtype, device: torch.device) -> Tensor:
        """DDP's buckets and FSDP2's buffers come from here, and so are handed over with no copy."""
        if device.type != "cpu":
            return torch.empty(size, dtype=dtype, device=device)
        return self._context.memory.empty(size, dtype)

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


def op_of(opts: Any) -> dist.ReduceOp:
    """Callers pass options, a bare operation, or nothing."""
    op = dist.ReduceOp.SUM if opts is None else getattr(opts, "reduceOp", opts)
    return op if type(op) is dist.ReduceOp else dist.ReduceOp(op)


def _listed(tensors: Tensors | Tensor) -> Tensors:
    return [tensors] if isinstance(tensors, Tensor) else tensors


def _flattened(lists: Sequence[Tensors]) -> list[Tensor]:
    return [tensor for tensors in lists for tensor in tensors]

"""Tells PyTorch's profiler and flight recorder about a group's operations."""

import collections
import contextlib
import os
import threading
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field

import torch
import torch.distributed as dist
from torch import Tensor
from torch._C._autograd import _record_function_with_args_enter
from torch._C._profiler import _RecordFunctionFast

_MOST_RANKS_LISTED = 30
_STACKS = "TORCH_INCLUDE_STACK_TRACE"
_dumping, _has_dumped = threading.Lock(), threading.Event()


@dataclass
class Observer:
    """A group as PyTorch's tools know it."""

    ranks: Sequence[int]
    name: str
    description: str = "undefined"
    timeout_hooks: dict[int, Callable[[], None]] = field(default_factory=dict)
    """The flight recorder adds one, which writes its file."""
    recorded: collections.Counter[str] = field(default_factory=collections.Counter)
    """How many collectives and messages our own recorder has numbered, where that is in use."""

    def note_timeout(self) -> None:
        if self.timeout_hooks:
            with _stacks_left_to_us():
                for hook in list(self.timeout_hooks.values()):
                    hook()

    def profile(
        self, title: str, inputs: Sequence[Tensor], outputs: Sequence[Tensor]
    ) -> Callable[[object], None]:
        """Adds a span as Gloo does, and inside it an event with the arguments that NCCL records.

        They can't be one, since only an event that ends on its own thread takes named arguments.
        Call it on the thread that starts the operation. It returns what ends the span.
        """
        span = _record_function_with_args_enter(f"driftsum:{title}", *inputs)
        ranks = [str(rank) for rank in self.ranks]
        if len(ranks) > _MOST_RANKS_LISTED:
            ranks[_MOST_RANKS_LISTED - 1 : -1] = ["..."]
        tensors = [*inputs, *outputs]
        arguments = {
            "Collective name": title,
            "dtype": str(tensors[0].dtype).removeprefix("torch.") if tensors else "",
            "In msg nelems": sum(tensor.numel() for tensor in inputs),
            "Out msg nelems": sum(tensor.numel() for tensor in outputs),
            "Group size": len(self.ranks),
            "Process Group Name": self.name,
            "Process Group Description": self.description,
            "Process Group Ranks": f"[{', '.join(ranks)}]",
        }
        with _RecordFunctionFast("driftsum_arguments", (), arguments):
            pass
        # The profiler's state belongs to this thread, and only this operator carries it to another.
        future: torch.futures.Future[None] = torch.futures.Future()
        torch.ops.profiler._call_end_callbacks_on_jit_fut._RecordFunction(span, future)
        return lambda _: future.set_result(None)


@contextlib.contextmanager
def _stacks_left_to_us() -> Iterator[None]:
    """Has the flight recorder's hook write its file without stacks, and then writes it with them.

    The hook holds the GIL, and waits for a thread that needs the GIL to name stack frames. So no
    Python would run for 15 s, after which it gives the stacks up. It dumps once in a process.
    """
    with _dumping:
        setting, os.environ[_STACKS] = os.environ.get(_STACKS), "0"
        try:
            yield
        finally:
            os.environ.pop(_STACKS) if setting is None else os.environ.update({_STACKS: setting})
        is_wanted = is_on(_STACKS, True) and is_on("TORCH_FR_DUMP_ON_TIMEOUT", True)
        if is_wanted and dist.is_initialized() and not _has_dumped.is_set():
            _has_dumped.set()
            only_active = is_on("TORCH_INCLUDE_ONLY_ACTIVE", False)
            dump = torch._C._distributed_c10d._dump_fr_trace_file
            with _compiler_left_unimported():
                dump(dist.get_rank(), True, True, only_active, "driftsum")


@contextlib.contextmanager
def _compiler_left_unimported() -> Iterator[None]:
    """To name frames of compiled code, PyTorch asks whether it has the attribute `_inductor`.

    If nothing was compiled, that question would import the compiler, which takes seconds.
    """
    import_lazily, thread = torch.__getattr__, threading.current_thread()

    def get_attribute(name: str) -> object:
        if name == "_inductor" and threading.current_thread() is thread:
            raise AttributeError(name)
        return import_lazily(name)

    vars(torch)["__getattr__"] = get_attribute
    try:
        yield
    finally:
        vars(torch)["__getattr__"] = import_lazily


def is_on(variable: str, default: bool) -> bool:
    """Reads a switch as PyTorch does."""
    value = os.environ.get(variable)
    return default if value is None else value.lower() in ("1", "y", "yes", "t", "true")

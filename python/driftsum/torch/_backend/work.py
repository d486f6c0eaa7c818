"""What the caller holds of an operation that is under way."""

import concurrent.futures
import inspect
import itertools
import os
import threading
from collections.abc import Sequence
from datetime import timedelta
from typing import TYPE_CHECKING, TypeVar

import torch
import torch.distributed as dist
from torch._C._distributed_c10d import WorkResult

import driftsum
from driftsum.torch._backend import callers
from driftsum.torch._backend.interrupts import InterruptWatch, Outcome
from driftsum.torch._backend.places import Callbacks, places
from driftsum.torch._backend.task import Task

if TYPE_CHECKING:
    from driftsum.torch._backend.line import Line

# PyTorch's hooks that make calls from a future's callback.
_HOOKS_THAT_CALL_AGAIN = tuple(
    f"torch.distributed.algorithms.ddp_comm_hooks.{name}"
    for name in ("powerSGD_hook", "quantization_hooks", "ddp_zero_hook")
)
_Class = TypeVar("_Class", bound=type)


def uncompiled(cls: _Class) -> _Class:
    """Hides a class's methods from `torch.compile`, as those of a backend in C++ are hidden."""
    for name, member in list(vars(cls).items()):
        if inspect.isfunction(member) and name != "__init__":
            setattr(cls, name, torch.compiler.disable(member))  # type: ignore[no-untyped-call]
    return cls


@uncompiled
class Work(dist.Work):
    """An operation under way. PyTorch's ready-made wrapper of a future would swallow its error."""

    def __init__(
        self,
        task: Task,
        line: "Line",
        outputs: Sequence[torch.Tensor],
        gpu: torch.device | None,
        watch: InterruptWatch,
    ) -> None:
        super().__init__()
        self.ended = task.ended
        self._task, self._line, self._outputs = task, line, list(outputs)
        self._gpu, self._watch, self._pid = gpu, watch, os.getpid()

    @property
    def aborted(self) -> bool:
        """Whether its attempt was aborted, so that its outputs are stand-ins and no result."""
        return self._task.aborted

    def wait(self, timeout: timedelta | None = None) -> bool:
        """Returns once the outputs are whole, for every stream. A timeout of 0 means none."""
        task = self._task
        self._check_process()
        error = task.wait(task.begin_wait(), lambda outcome: self._sleep(outcome, timeout))
        self._line.pass_on(task, error, is_direct=True)
        return True

    def get_future(self) -> torch.futures.Future[list[torch.Tensor]]:
        self._check_process()
        outcome, place = self._task.begin_wait(by_future=True), places.take()
        if callers.include(*_HOOKS_THAT_CALL_AGAIN):
            # The callbacks of a future that is done run at once, and so in the program's order.
            self._sleep(outcome)
        # A future that knows its GPU orders the kernels of its callbacks before their consumers.
        inner: torch.futures.Future[None]
        inner = torch.futures.Future(devices=[self._gpu] if self._gpu else None)

        # C++ sees an exception only if a callback raised it; `set_exception` looks like a result.
        def outputs(_: object) -> list[torch.Tensor]:
            self._line.pass_on(self._task, outcome.exception(), is_direct=False)
            return self._outputs

        future = inner.then(outputs)
        have_run = threading.Event()

        def run_callbacks(_: object) -> None:
            try:
                places.run_at(place, lambda: inner.set_result(None))
            finally:
                have_run.set()

        if not outcome.done() and _caller_is_the_program():
            self._line.expect_callbacks(Callbacks(self._task.number, place, outcome, have_run))
        outcome.add_done_callback(run_callbacks)
        self._watch.add(outcome)
        return future

    def get_future_result(self) -> torch.futures.Future[int]:
        """The flight recorder learns from this that the operation has ended."""
        future: torch.futures.Future[int] = torch.futures.Future()
        self.ended.add_done_callback(lambda ended: future.set_result(_code(ended.result())))
        return future

    def result(self) -> list[torch.Tensor]:
        self.wait()
        return self._outputs

    synchronize = block_current_stream = wait  # type: ignore[assignment]

    def is_completed(self) -> bool:
        """Raises if it has failed: C++ never asks the next two methods, and says all is well."""
        task = self._task
        self._check_process()
        task.note_interest()
        task.catch_up()
        if not ((outcome := task.outcome).done() and task.hear(outcome)):
            return False
        self._line.pass_on(task, outcome.exception(), is_direct=True)
        return True

    def is_success(self) -> bool:
        return self.exception() is None

    def exception(self) -> BaseException | None:
        outcome = self._task.outcome
        return outcome.exception() if outcome.done() else None

    def _sleep(self, outcome: Outcome, timeout: timedelta | None = None) -> None:
        if threading.current_thread() is not threading.main_thread():
            self._watch.add(outcome)
        if timeout and concurrent.futures.wait([outcome], timeout.total_seconds()).not_done:
            raise driftsum.Timeout(f"the operation has not completed in {timeout}, and goes on")
        outcome.exception()

    def _check_process(self) -> None:
        if os.getpid() != self._pid and not self._task.outcome.done():
            raise driftsum.Closed("a forked child can't wait for its parent's operation")


def _caller_is_the_program() -> bool:
    """Whether the program's own code asks for a future, and not only DDP or a hook that we know."""
    modules = (module for module, _ in callers.frames())
    since_backward = itertools.takewhile(lambda it: not it.startswith("torch.autograd"), modules)
    return any(it.partition(".")[0] not in ("torch", "driftsum") for it in since_backward)


def _code(error: BaseException | None) -> int:
    if isinstance(error, driftsum.Timeout):
        return int(WorkResult.TIMEOUT.value)
    return int((WorkResult.COMM_ERROR if error else WorkResult.SUCCESS).value)

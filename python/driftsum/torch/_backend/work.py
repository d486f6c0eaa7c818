"""What the caller holds of an operation that is under way."""

import functools
import inspect
import os
import weakref
from collections.abc import Sequence
from datetime import timedelta
from typing import TypeVar

import torch
import torch.distributed as dist
from torch._C._distributed_c10d import WorkResult

import driftsum
from driftsum.torch._backend.places import places
from driftsum.torch._backend.task import ENDED, OVERDUE, PAUSED, Task

_Class = TypeVar("_Class", bound=type)
_SUCCESS, _TIMEOUT, _FAILURE = (
    int(it.value) for it in (WorkResult.SUCCESS, WorkResult.TIMEOUT, WorkResult.COMM_ERROR)
)
_SUCCEEDED: torch.futures.Future[int] = torch.futures.Future()
_SUCCEEDED.set_result(_SUCCESS)


def uncompiled(cls: _Class) -> _Class:
    """Hides a class's methods from `torch.compile`, as those of a backend in C++ are hidden.

    `torch.compiler.disable` would slow every call down, and take seconds to import the compiler.
    """
    frames = torch._C._dynamo.eval_frame
    nor_callees = frames._FrameExecStrategy(frames._FrameAction.SKIP, frames._FrameAction.SKIP)
    for name, member in vars(cls).items():
        if inspect.isfunction(member) and name != "__init__":
            frames.set_code_exec_strategy(member.__code__, nor_callees)
            vars(member).update(_torchdynamo_disable=True, _torchdynamo_disable_msg=None)
    return cls


@uncompiled
class Work(dist.Work):
    """An operation under way. PyTorch's ready-made wrapper of a future would swallow its error."""

    def __init__(self, task: Task, outputs: Sequence[torch.Tensor], pid: int) -> None:
        super().__init__()
        self._task, self._outputs, self._pid = task, list(outputs), pid
        task.work = weakref.ref(self)

    @property
    def aborted(self) -> bool:
        """Whether its attempt was aborted, so that its outputs are stand-ins and no result."""
        return self._task.aborted

    def wait(self, timeout: timedelta | None = None) -> bool:
        """Returns once the outputs are whole, for every stream. A timeout of 0 means none."""
        task, error = self._task, None
        if task.state is not ENDED or task.error:
            self._check_process()
            error = task.wait(leave_after_s=max(timeout.total_seconds(), 0) if timeout else None)
        task.line.pass_on(task, error, is_direct=True)
        return True

    def get_future(self) -> torch.futures.Future[list[torch.Tensor]]:
        self._check_process()
        task, outputs, place = self._task, self._outputs, places.take()
        task.line.note_wait(task)
        gpu, errors = task.placement.gpu, list[BaseException | None]()
        # A future that knows its GPU orders the kernels of its callbacks before their consumers.
        inner: torch.futures.Future[None] = torch.futures.Future(devices=[gpu] if gpu else None)

        # C++ sees an exception only if a callback raised it; `set_exception` looks like a result.
        def result(_: object) -> list[torch.Tensor]:
            task.line.pass_on(task, errors[0], is_direct=False)
            return outputs

        def run_callbacks(error: BaseException | None) -> None:
            errors.append(error)
            task.placement.ready_thread()
            places.run_at(place, lambda: inner.set_result(None))

        future = inner.then(result)
        if task.state is ENDED:
            task.listen(errors.append)
            inner.set_result(None)
        else:
            run = task.line.ledger.callbacks.run
            task.listen(lambda error: run(functools.partial(run_callbacks, error)))
        return future

    def get_future_result(self) -> torch.futures.Future[int]:
        """The flight recorder learns from this that the operation has ended."""
        if self._task.state is ENDED and not self._task.error:
            return _SUCCEEDED
        future: torch.futures.Future[int] = torch.futures.Future()
        self._task.observe(lambda error: future.set_result(code_of(error)))
        return future

    def result(self) -> list[torch.Tensor]:
        self.wait()
        return self._outputs

    synchronize = block_current_stream = wait  # type: ignore[assignment]

    def is_completed(self) -> bool:
        """Raises if it has failed: C++ never asks the next two methods, and says all is well."""
        task = self._task
        self._check_process()
        task.line.ledger.watch_all()
        task.start_clock()
        state, error = task.state, task.error
        if state is OVERDUE:
            error = task.wait(limit_s=0)
        elif not (state is ENDED or (state is PAUSED and error)):
            return False
        elif error:
            task.note_told(error)
        task.line.pass_on(task, error, is_direct=True)
        return True

    def is_success(self) -> bool:
        return self.exception() is None

    def exception(self) -> BaseException | None:
        return self._task.error

    def _check_process(self) -> None:
        if os.getpid() != self._pid and self._task.state is not ENDED:
            raise driftsum.Closed("a forked child can't wait for its parent's operation")


def code_of(error: BaseException | None) -> int:
    return _TIMEOUT if isinstance(error, driftsum.Timeout) else _FAILURE if error else _SUCCESS

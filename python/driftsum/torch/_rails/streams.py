"""Runs the stages of calls, for a library whose `wait` blocks (Gloo) or doesn't (NCCL).

A call is a generator that yields between its stages. A stage waits only for the same stage of the
same call on other ranks. So they can't deadlock, whether they run in a pipeline or one at a time.
"""

import atexit
import queue
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import Future, wait
from datetime import timedelta
from functools import partial
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor

from driftsum.torch._rails.policy import NEVER

Stages = Iterator[None]

BEFORE, LAUNCH, LAND, AFTER, STAGES = range(5)
"""A call's stages: within the host, onto the network, off it, and within the host again."""

# As many as Gloo runs by itself. One call's bytes then fill the NIC while the other waits.
_CALLS_ON_THE_NETWORK = 2
_EXIT_WAIT_S = 5.0
_workers = weakref.WeakValueDictionary[int, "Worker"]()  # In the order in which they hand work on.


class Worker:
    """A thread that runs tasks in order. It is a daemon, so that a program that fails can exit."""

    def __init__(self) -> None:
        self._tasks: queue.SimpleQueue[Callable[[], object] | None] = queue.SimpleQueue()
        self.put = self._tasks.put
        threading.Thread(target=_serve, args=[self._tasks], name="rails", daemon=True).start()
        weakref.finalize(self, self.put, None).atexit = False
        _workers[id(self)] = self

    def drained(self) -> Future[None]:
        """Completed after the tasks so far."""
        self.put(partial((idle := Future[None]()).set_result, None))
        return idle


def _serve(tasks: "queue.SimpleQueue[Callable[[], object] | None]") -> None:
    with torch.inference_mode():
        while task := tasks.get():
            task()
            del task  # It holds tensors.


def _drain_all() -> None:
    """A thread that wakes inside PyTorch while the interpreter ends would abort the process."""
    deadline = time.monotonic() + _EXIT_WAIT_S
    for worker in list(_workers.values()):
        wait([worker.drained()], max(0, deadline - time.monotonic()))


def drain_at_exit() -> None:
    """Registers anew, so as to run before the exit handlers that leave the job."""
    atexit.unregister(_drain_all)
    atexit.register(_drain_all)


class Work(dist.Work):
    """A call under way. On NCCL `wait` makes the current stream wait, and not the thread."""

    def __init__(self, output: Tensor, stream: torch.cuda.Stream | None = None) -> None:
        super().__init__()
        self.output, self._stream = output, stream
        self.launched: Future[None] = Future()
        """Completed when the last stage has run. On NCCL that has only queued its kernels."""
        self.event = torch.cuda.Event(blocking=True) if stream else None  # type: ignore[no-untyped-call]
        self.inputs: object = None
        """Kept until the caller's stream is behind the call, so that the memory isn't reused."""

    def wait(self, timeout: timedelta | None = None) -> bool:
        self.launched.result(timeout.total_seconds() if timeout else None)
        if self.event:
            self.event.wait(torch.cuda.current_stream(self.output.device))
        self.inputs = None
        return True

    def is_completed(self) -> bool:
        return self.launched.done() and (not self.event or self.event.query())  # type: ignore[no-untyped-call]

    def get_future(self) -> torch.futures.Future[list[Tensor]]:
        inner: torch.futures.Future[Tensor]
        inner = torch.futures.Future(devices=[self.output.device] if self.event else None)

        # C++ sees an exception only if a callback raised it.
        def outputs(_: object) -> list[Tensor]:
            self.launched.result()
            return [self.output]

        with torch.cuda.stream(self._stream):
            self.launched.add_done_callback(lambda _: inner.set_result(self.output))
        return inner.then(outputs)


class Clock:
    """Shares the time out among the calls that are on the network at once."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._calls = self._read_at = self._each = 0

    def change(self, calls: int) -> int:
        """Some calls begin or end. Gives the nanoseconds that a call would have had so far."""
        with self._lock:
            now = time.monotonic_ns()
            self._each += (now - self._read_at) // max(1, self._calls)
            self._calls, self._read_at = self._calls + calls, now
            return self._each


class Timer:
    """Times one use of the network: by `clock`, or else by events on the current CUDA stream."""

    def __init__(self, clock: Clock | None) -> None:
        self._clock = clock
        self._marks: list[Any] = []

    def __enter__(self) -> None:
        self._mark(1)

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if not kind:
            self._mark(-1)

    def nanoseconds(self) -> int:
        """Call it once the last stage has run. It waits for the GPU."""
        if not self._marks:
            return NEVER
        began, ended = self._marks
        if not self._clock:
            ended.synchronize()
        return 1 + int(ended - began if self._clock else 1e6 * began.elapsed_time(ended))

    def _mark(self, calls: int) -> None:
        if self._clock:
            return self._marks.append(self._clock.change(calls))
        self._marks.append(torch.cuda.Event(enable_timing=True, blocking=True))  # type: ignore[no-untyped-call]
        self._marks[-1].record()


class Pipeline:
    """For Gloo: a thread for each stage. After an error, all later calls fail with it."""

    def __init__(self, stages: int) -> None:
        self._workers = [Worker() for _ in range(stages)]
        self._errors: list[Exception | None] = [None] * stages
        self._room = threading.Semaphore(_CALLS_ON_THE_NETWORK)

    def start(self, stages: Stages, output: Tensor, inputs: object = None) -> Work:
        work = Work(output)
        self._workers[0].put(partial(self._run, 0, stages, work, None))
        return work

    def _run(self, stage: int, stages: Stages, work: Work, error: Exception | None) -> None:
        if stage == LAUNCH:
            self._room.acquire()
        if not (error := error or self._errors[stage]):
            try:
                next(stages, None)
            except Exception as caught:
                error = caught
        self._errors[stage] = error
        if stage == LAND:
            self._room.release()
        if stage + 1 < len(self._workers):
            self._workers[stage + 1].put(partial(self._run, stage + 1, stages, work, error))
        elif error:
            work.launched.set_exception(error)
        else:
            work.launched.set_result(None)


class Inline:
    """For NCCL, which needs one order of launches: the caller runs all stages, on a side stream."""

    def __init__(self, device: torch.device) -> None:
        is_cuda = device.type == "cuda"
        self._stream = torch.cuda.Stream(device, priority=-1) if is_cuda else None  # type: ignore[no-untyped-call]
        self._unwaited: list[Work] = []

    def start(self, stages: Stages, output: Tensor, inputs: object = None) -> Work:
        work = Work(output, self._stream)
        if self._stream:
            self._stream.wait_stream(torch.cuda.current_stream(output.device))
        with torch.cuda.stream(self._stream):
            for _ in stages:
                pass
            if work.event:
                work.event.record()
        work.inputs = inputs
        work.launched.set_result(None)
        while self._unwaited and self._unwaited[0].is_completed():
            del self._unwaited[0]
        self._unwaited = [*(it for it in self._unwaited if it.inputs is not None), work]
        return work

"""One operation's calls to the library, and what becomes of it when a wait for them runs out.

An operation is more than its calls: it also copies, reorders and checks their results. So one
whose wait runs out does not unwind. Its thread reports the error and *pauses* where it is, and the
next wait lets it go on from there.
"""

import concurrent.futures
import contextlib
import dataclasses
import enum
import functools
import math
import threading
import time
from collections.abc import Callable, Generator, Sequence
from datetime import timedelta
from typing import Any

import torch

import driftsum
from driftsum._hooks import NO_CALLBACK
from driftsum.torch._backend import origins
from driftsum.torch._backend.interrupts import Outcome, settle
from driftsum.torch._backend.observer import Ended
from driftsum.torch._backend.staging import unwrapped

Operation = Generator[None, None, None]
"""Makes all its calls to the library, yields once, then waits for them and writes its outputs.

The profiler shows it under the name of its function.
"""

Run = Callable[[Callable[[], None]], None]
"""Runs a function on a worker's thread."""


class _State(enum.Enum):
    RUNNING = enum.auto()
    PAUSED = enum.auto()
    ENDED = enum.auto()


class Task:
    """An operation under way. The caller has a `Work` for it, and may have dropped that."""

    def __init__(
        self,
        outputs: Sequence[torch.Tensor],
        run: Run,
        on_pause: Callable[["Task"], None],
        opts: Any,
        awaited: concurrent.futures.Future[None] | None,
    ) -> None:
        """`opts` are PyTorch's, if any. Only a message has `awaited`: see `Line.start`."""
        # Unless the caller gave one, the options' timeout is negative.
        seconds: float = getattr(opts, "timeout", timedelta()).total_seconds()
        self.timeout_s = seconds if seconds > 0 else None
        """It replaces the group's."""
        self.is_synchronous = not getattr(opts, "asyncOp", True)
        self.outcome: Outcome = concurrent.futures.Future()
        """What the present wait gets. A wait after a pause has a new one."""
        self.ended: Ended = concurrent.futures.Future()
        self.is_heard = False
        """Whether somebody has got the error in `outcome`, or has a future that will."""
        self.is_told = False
        """Whether a wait has got it. The program may not look at a future until much later."""
        self.may_resume = True
        """If not, every wait after a pause gets that pause's error."""
        self.aborted = self.has_called = False
        self.call_count = 0
        self.number = 0
        """Its place in its line, from 1."""
        self.origin = NO_CALLBACK if awaited else origins.origin()
        self.is_from_callback = self.origin[0] != 0
        self.started_at = time.monotonic()
        self.is_dropped: Callable[[], bool] = lambda: False
        """Whether the caller has let go of its `Work`."""
        self.report: driftsum.Report | None = None
        """That of the last call to complete, without its borrowed result."""
        self._outputs = [unwrapped(it).data for it in outputs if it.layout == torch.strided]
        self._run, self._on_pause, self._awaited = run, on_pause, awaited
        self._awaited_at = math.inf if awaited else -math.inf
        self._changed = threading.Condition()
        self._state = _State.RUNNING
        self._is_given_up = False
        self._pending: list[driftsum.Handle] = []
        self._timeout_of_wait_s: float | None = None

    # The operation's own thread calls these.

    def note_call(self, handle: driftsum.Handle) -> None:
        self.call_count += 1
        self._pending.append(handle)

    def note_all_calls_made(self) -> None:
        with self._changed:
            self.has_called = True
            self._changed.notify_all()

    def wait_for(
        self, handle: driftsum.Handle, wait: Callable[[float | None], driftsum.Report]
    ) -> driftsum.Report:
        """Gives the call's report, after any number of pauses. `wait` takes a timeout."""
        limit_s = None
        while True:
            began = time.monotonic()
            try:
                return self._note_report(handle, wait(limit_s or self._own_timeout_s()))
            except driftsum.Error as error:
                if error.handle is None:
                    raise
                if isinstance(error, driftsum.Timeout) and self._awaited_at > began:
                    # A receive may be posted long ahead, so its timeout counts from the wait.
                    limit_s = None if self._awaited_at == math.inf else self._awaited_at - began
                    continue
                self.release_outputs(but=handle)
                self._pause(error, handle.step)
                limit_s = None

    def release_outputs(self, but: driftsum.Handle | None = None) -> None:
        """Stops the calls from writing. The library writes nothing after a wait that has failed."""
        for handle in [it for it in self._pending if it is not but]:
            with contextlib.suppress(driftsum.Error):
                self._note_report(handle, handle.wait(0))

    def end(self, error: BaseException | None) -> None:
        with self._changed:
            if self._state is _State.PAUSED:
                # The pause's error may still be on its way to the present outcome.
                self.outcome = concurrent.futures.Future()
            outcome = self._stop_running(_State.ENDED)
            self.is_heard |= self._is_given_up
            self._outputs, self._pending = [], []
        self._announce(outcome, error)

    def _own_timeout_s(self) -> float | None:
        return self.timeout_s if self._timeout_of_wait_s is None else self._timeout_of_wait_s

    def _note_report(self, handle: driftsum.Handle, report: driftsum.Report) -> driftsum.Report:
        self.report = report if report.result is None else dataclasses.replace(report, result=None)
        self._pending = [it for it in self._pending if it is not handle]
        return report

    def _pause(self, error: driftsum.Error, step: int) -> None:
        places = _places(self._outputs)
        error.handle = _Handle(self, step)
        with self._changed:
            outcome = self._stop_running(_State.PAUSED)
            self._on_pause(self)
            # Not on this thread: a future's callback may wait for the operation again.
            self._run(functools.partial(self._announce, outcome, error))
            self._changed.wait_for(lambda: self._state is _State.RUNNING or self._is_given_up)
            if self._state is _State.PAUSED:
                raise driftsum.Closed(
                    "the operation had timed out, and was given up by rejoin(), by the start or "
                    "end of an iteration, or by closing"
                )
        if places != _places(self._outputs):
            raise driftsum.ConfigError("an output was resized, so the result has no place to go")

    def _stop_running(self, state: _State) -> Outcome:
        self._renew_outcome()
        self._state = state
        self._changed.notify_all()
        return self.outcome

    def _announce(self, outcome: Outcome, error: BaseException | None) -> None:
        # Notify observers first: a caller may stop the profiler, or exit, as soon as it wakes.
        with contextlib.suppress(concurrent.futures.InvalidStateError):
            self.ended.set_result(error)
        settle(outcome, error)

    # Other threads call these.

    def note_interest(self) -> None:
        """The program waits for this operation, or may do so in a way that we can't see."""
        if self._awaited and not self._awaited.done():
            self._awaited_at = min(self._awaited_at, time.monotonic())
            with contextlib.suppress(concurrent.futures.InvalidStateError):
                self._awaited.set_result(None)

    def begin_wait(self, timeout_s: float | None = None, *, by_future: bool = False) -> Outcome:
        """Gives the outcome to wait for. A paused operation goes on, for `timeout_s` if given."""
        self.note_interest()
        with self._changed:
            if self._is_resumable():
                self._resume(timeout_s)
            elif self._state is _State.RUNNING:
                self._renew_outcome()
            self.is_heard |= by_future
            return self.outcome

    def hear(self, outcome: Outcome) -> bool:
        """Says whether to pass `outcome` on. It is stale if the operation has gone on since."""
        with self._changed:
            self.is_heard |= outcome is self.outcome
            self.is_told |= outcome is self.outcome
            return outcome is self.outcome

    def wait(self, outcome: Outcome, sleep: Callable[[Outcome], object]) -> BaseException | None:
        """Gives the error for the caller, if any. `sleep` returns once an outcome is done."""
        sleep(outcome)
        while not self.hear(outcome):
            sleep(outcome := self.outcome)
        return outcome.exception()

    def is_done(self) -> bool:
        """Whether a wait would end at once."""
        outcome, pending = self.outcome, self._pending if self._state is _State.PAUSED else []
        return outcome.done() and all(handle.done() for handle in pending)

    def unheard_pause(self) -> BaseException | None:
        """The error with which it has paused, if that has reached nobody."""
        outcome = self.outcome
        is_unheard = self._is_resumable() and not self.is_heard and outcome.done()
        return outcome.exception() if is_unheard else None

    def catch_up(self) -> None:
        """Lets it go on if nobody has heard of its pause, and its calls have completed since."""
        if self.unheard_pause() and self.is_done():
            with self._changed:
                if self.unheard_pause():
                    self._resume(None)

    def await_calls(self) -> bool:
        """Waits until it has made all its calls, or has ended. False if it pauses before that."""
        with self._changed:
            self._changed.wait_for(lambda: self.has_called or self._state is not _State.RUNNING)
            return self.has_called or self._state is _State.ENDED

    def await_end(self) -> bool:
        """False if it pauses before that."""
        self.catch_up()
        with self._changed:
            self._changed.wait_for(lambda: self._state is not _State.RUNNING)
            return self._state is _State.ENDED

    def complete(self) -> None:
        """Waits for its end, unless the caller knows that it has paused, and so owns its outputs.

        This is for when a later operation has its result, and so nothing holds this one up.
        """
        has_resumed = False
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._state is not _State.RUNNING)
                if (outcome := self.outcome).done():
                    if has_resumed or not self.unheard_pause():
                        return
                    self._resume(None)
                    has_resumed = True
                    continue
            concurrent.futures.wait([outcome])

    def give_up(self) -> None:
        """From now on a pause ends the operation. If it is paused, this waits for that end."""
        with self._changed:
            self._is_given_up = True
            self._changed.notify_all()
            self._changed.wait_for(lambda: self._state is not _State.PAUSED)

    def _is_resumable(self) -> bool:
        is_paused = self._state is _State.PAUSED and self.outcome.done()
        return is_paused and self.may_resume and not self._is_given_up

    def _resume(self, timeout_s: float | None) -> None:
        self._renew_outcome()
        self._state, self._timeout_of_wait_s = _State.RUNNING, timeout_s
        self._changed.notify_all()

    def _renew_outcome(self) -> None:
        """A pause uses an outcome up, and so does Ctrl-C, while the operation goes on."""
        if self.outcome.done():
            self.outcome = concurrent.futures.Future()
            self.is_heard = self.is_told = False


class _Handle(driftsum.Handle):
    """The `handle` of an operation's error. The library's own would only fill a temporary."""

    def __init__(self, task: Task, step: int, told: Outcome | None = None) -> None:
        """A callback's handle has the outcome that the callback was `told`, and waits no more."""
        self._task, self._step, self._told = task, step, told

    @property
    def step(self) -> int:
        return self._step

    def wait(self, timeout: float | None = None) -> driftsum.Report:
        task = self._task
        if self._told:
            self._told.result()
        elif error := task.wait(task.begin_wait(timeout), lambda outcome: outcome.exception()):
            raise error
        # An operation whose attempt was aborted ends with stand-ins, and has no report.
        if task.aborted or task.report is None:
            raise driftsum.Aborted("the attempt that this operation belongs to was aborted")
        return task.report

    def done(self) -> bool:
        return self._told is not None or self._task.is_done()

    def add_done_callback(self, callback: Callable[[driftsum.Handle], object]) -> None:
        outcome = self._task.begin_wait(by_future=True)
        outcome.add_done_callback(lambda told: callback(_Handle(self._task, self._step, told)))


def _places(tensors: Sequence[torch.Tensor]) -> list[tuple[int, int]]:
    """The library knows the tensors' memory only by its address."""
    return [(it.untyped_storage().data_ptr(), it.untyped_storage().nbytes()) for it in tensors]


class _Running(threading.local):
    task: Task | None = None


running = _Running()
"""The operation that this thread is running, if any."""

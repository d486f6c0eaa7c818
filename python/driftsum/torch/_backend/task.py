"""Drives one operation: makes its calls, writes its outputs, and tells those who wait.

No thread belongs to it. The caller's thread makes the calls, and does the rest too if it waits at
once. Otherwise the library's own thread does that, when the calls end.

An operation is more than its calls: it also copies, reorders and checks their results. So one whose
wait runs out does not unwind. It *pauses* where it is, and the next wait lets it go on from there.
"""

import dataclasses
import enum
import functools
import logging
import math
import queue
import threading
import time
from collections.abc import Callable, Collection, Sequence
from typing import TYPE_CHECKING, Any

import torch

import driftsum
from driftsum import Report, _native
from driftsum._hooks import NO_CALLBACK
from driftsum.torch._backend import origins
from driftsum.torch._backend.channel import Call, Operation
from driftsum.torch._backend.staging import Placement
from driftsum.torch._backend.workers import serving

if TYPE_CHECKING:
    from driftsum.torch._backend.line import Line

Listener = Callable[[BaseException | None], object]
"""Gets an operation's error, or None for success."""

_log = logging.getLogger("driftsum")
_GIVEN_UP = (
    "the operation had timed out, and was given up by rejoin(), by the start or end of an "
    "iteration, or by closing"
)


class State(enum.Enum):
    RUNNING = enum.auto()
    BLOCKING = enum.auto()
    """Its caller is inside the library. Nothing may wait for it: that could be a signal handler."""
    OVERDUE = enum.auto()
    """It has timed out while nobody waited, so it goes on, and may still write its outputs."""
    PAUSED = enum.auto()
    """A wait for it has timed out, so the outputs are the program's until the next wait."""
    FINISHED = enum.auto()
    """It has succeeded. Nobody hears so until the operations before it have ended."""
    ENDED = enum.auto()


RUNNING, BLOCKING, OVERDUE, PAUSED, FINISHED, ENDED = State


class Task:
    """An operation under way. The caller has a `Work` for it, and may have dropped that.

    The ledger's lock guards `state` and the listeners. Only one thread at a time runs the operation
    itself: the one that has started it, has heard of its calls' end, or has resumed it.
    """

    state = RUNNING
    error: BaseException | None = None
    """Why it is overdue, has paused or has failed."""
    number = 0
    """Rises from operation to operation, in the whole process."""
    follows: Collection[int] = ()
    """The numbers of its line's earlier operations that write its tensors."""
    told_at: float = math.inf
    """The `number` of its line's latest operation when a wait raised the error of its pause."""
    has_called = has_made_all_calls = False
    group: _native.Group | None = None
    """That of its latest call."""
    aborted = False
    """Whether its outputs are stand-ins."""
    report: Report | None = None
    """That of its latest call, once it has timed out."""
    is_profiled = False
    """If so, its observers must hear of its end at once."""
    may_resume = True
    """If not, every wait after a timeout gets that error."""
    work: Callable[[], object]
    """A weak reference."""

    _handles: Sequence[_native.Handle] = ()
    _listeners: tuple[Listener, ...] = ()
    _first_error: BaseException | None = None
    _limit_of_wait_s: float | None = None
    _has_told = _is_given_up = False

    def __init__(
        self,
        line: "Line",
        operation: Operation,
        outputs: Sequence[torch.Tensor],
        placement: Placement,
        opts: Any,
        past: list[object],
        inputs: Sequence[torch.Tensor] = (),
    ) -> None:
        """`opts` are PyTorch's, if any.

        `past` is what `direct.run` has got so far, returned or raised: the operation's first calls,
        the outcome of the only one, and the operation's answer to that.
        """
        self._past, self.has_called = past, len(past) > 1
        self.line, self._ledger, self.outputs = line, line.ledger, outputs
        self.placement, self.inputs = placement, inputs
        self._operation = self.placement.finishing(operation) if self.placement.gpu else operation
        self._own_timeout_s = own_timeout_s(opts)
        self.is_synchronous = not getattr(opts, "asyncOp", True)
        self._is_callbacks_own = self._is_in_callback()
        self._origin = NO_CALLBACK if line.of_messages else origins.origin()
        self.is_from_callback = self._origin[0] != 0
        # A receive may be posted long ahead, so a message's timeout counts from the first wait.
        self._is_timed = not line.of_messages
        self._observers: list[Listener] | None = []

    @classmethod
    def succeeded(cls, line: "Line") -> "Task":
        """Stands for any operation that has succeeded with no task of its own."""

        def nothing() -> Operation:
            yield []

        task = cls(line, nothing(), (), Placement(()), None, [])
        task.state, task._observers = ENDED, None
        return task

    @property
    def timeout_s(self) -> float:
        return self._own_timeout_s or self.line.timeout_s

    @property
    def is_heard(self) -> bool:
        """Whether somebody has got `error`, or is waiting and will."""
        return self._has_told or bool(self._listeners)

    @property
    def is_unclaimed(self) -> bool:
        """Whether the program knows of its timeout, and has yet to wait again."""
        return self.state is PAUSED and self._has_told

    @property
    def has_ended(self) -> bool:
        return self.state is ENDED

    # The program's side.

    def observe(self, observer: Listener) -> None:
        """Tells of its first timeout or its end, before any wait returns. This is no wait."""
        with self._ledger.lock:
            if self._observers is not None:
                return self._observers.append(observer)
        observer(self._first_error)

    def listen(
        self,
        listener: Listener,
        limit_s: float | None = None,
        heeds_ctrl_c: bool = True,
        resumes: bool = True,
    ) -> None:
        """Begins a wait. An operation that has timed out goes on, for `limit_s` if given.

        The listener must not block.
        """
        resumes = resumes and self.may_resume
        self._ledger.watch_all()
        with self._ledger.lock:
            state = self.state
            if state is ENDED or (state is PAUSED and not (self._has_told and resumes)):
                self._has_told = True
                listener(self.error)
                return
            self._listeners += (listener,)
            if heeds_ctrl_c:
                self._ledger.interrupts.add(listener, functools.partial(self._dismiss, listener))
            if state is PAUSED or state is OVERDUE:
                self.state, self.error, self._has_told = RUNNING, None, False
                self.told_at, self._limit_of_wait_s = math.inf, limit_s
            self.start_clock()
        if state is not PAUSED:
            return
        if self._addresses == _addresses(self.outputs):
            self._ledger.watch_soon(self)
            self._ledger.watch_all()
        else:
            self.end(
                driftsum.ConfigError("an output was resized, so the result has no place to go")
            )

    def wait(
        self, limit_s: float | None = None, leave_after_s: float | None = None
    ) -> BaseException | None:
        """Gives the error for the caller, if any. After `leave_after_s` the operation goes on."""
        # The program may have its tensors back, and can't know how late a callback runs.
        resumes = self._is_callbacks_own or not self._is_in_callback()
        is_simple = leave_after_s is None and len(self._handles) == 1 and not self._first_error
        if is_simple and _may_block() and self._ledger.claim(self):
            try:
                self.start_clock()
                self._block(self._handles[0].wait)
            except BaseException as cause:
                self.interrupt(cause)
                raise
            if self.state is ENDED and not self.error:
                return None
        told: queue.SimpleQueue[BaseException | None] = queue.SimpleQueue()
        try:
            self.listen(told.put, limit_s, not is_main_thread(), resumes)
            if told.empty():
                self._ledger.check_may_wait()
            error = told.get(timeout=leave_after_s)
        except BaseException as cause:
            self._dismiss(told.put, cause)
            if isinstance(cause, queue.Empty):
                numbers = range(self.number, self.line.latest + 1)
                self._ledger.left[self.line] = numbers, threading.get_ident()
                self.line.note_timeout()
                text = f"the operation has not completed in {leave_after_s:g} s, and goes on"
                raise driftsum.Timeout(text) from None
            raise
        if error:
            self.note_told(error)
        return error

    def note_told(self, error: BaseException) -> None:
        """The program's own thread gets the error. It may not look at a future until much later."""
        with self._ledger.lock:
            if error is self.error:
                self._has_told, self.told_at = True, self.line.latest

    def start_clock(self) -> None:
        """The program waits for this operation, or may do so in a way that we can't see."""
        with self._ledger.lock:
            if not self._is_timed and self.state is RUNNING:
                self._is_timed = True
                self._set_clock()

    def is_done(self) -> bool:
        """Whether a wait would end at once."""
        state, handles = self.state, self._handles
        return state is ENDED or (state is PAUSED and all(it.is_ready() for it in handles[-1:]))

    def give_up(self) -> None:
        """Ends the operation as soon as the library has let go of its outputs."""
        with self._ledger.lock:
            self._is_given_up, self._is_timed, self._limit_of_wait_s = True, True, 0
            self._set_clock()
            if self.state is not PAUSED:
                return
            self.state = RUNNING
        for handle in self._handles:
            handle.give_up()
        self.end(driftsum.Closed(_GIVEN_UP) if self.may_resume else self.error)

    def _is_in_callback(self) -> bool:
        return serving.worker is self._ledger.callbacks or _native.is_background()

    def _dismiss(self, listener: Listener, error: BaseException) -> None:
        with self._ledger.lock:
            if listener in self._listeners:
                self._listeners = tuple(it for it in self._listeners if it != listener)
                self._ledger.interrupts.remove(listener)
                listener(error)

    # The line's side.

    def begin(self, on_callers_thread: bool) -> None:
        """Its turn has come."""
        if self.placement.is_staged:
            deadline = time.monotonic() + self.timeout_s
            self._ledger.gpu.run(functools.partial(self._await_inputs, deadline))
            return
        may_block = on_callers_thread and self.is_synchronous and not self.is_from_callback
        self._advance(None, may_block and _may_block())

    def interrupt(self, error: BaseException) -> None:
        """A signal's handler has raised while the program's own thread ran the operation."""
        if self._handles and self.state is RUNNING:
            self._ledger.watch_soon(self)
        elif self.state in (RUNNING, BLOCKING):
            self._has_told = True
            self.end(driftsum.Error(f"the operation was cut short by {error!r}"))

    def end(self, error: BaseException | None) -> None:
        self._handles, self.outputs, self.inputs = (), (), ()
        if error:
            self._operation.close()
            self.line.note_failure(self, error)
        self._notify(error)
        self.line.end(self, error)

    def announce(self, state: State, error: BaseException | None) -> None:
        """Needs the ledger's lock."""
        self.error, self.state = error, state
        for listener in self._listeners:
            self._has_told = True
            self._ledger.interrupts.remove(listener)
            listener(error)
        self._listeners = ()

    # The library's side.

    def _await_inputs(self, deadline: float) -> bool:
        """CUDA's own wait has no timeout, and a kernel never ends if its NCCL peer has died."""
        try:
            if not self.placement.has_inputs():
                if self._is_given_up:
                    raise driftsum.Closed("the process group was closed")
                if time.monotonic() < deadline:
                    return True
                raise driftsum.Timeout(
                    f"the GPU has not computed this operation's inputs in {self.timeout_s:g} s, so "
                    "it was not made and has used no step. An earlier kernel on the caller's "
                    "stream may be stuck"
                )
        except Exception as error:
            self.end(error)
        else:
            self._advance(None)
        return False

    def _advance(self, outcome: list[Report] | Exception | None, may_block: bool = False) -> None:
        """Gives the operation the outcome of its last calls, and makes its next."""
        try:
            if self.placement.gpu:
                self.placement.enter()
            if self._past:
                calls = self._recall()
            elif isinstance(outcome, Exception):
                calls = self._operation.throw(outcome)
            else:
                calls = self._operation.send(outcome)  # type: ignore[arg-type]
        except StopIteration as stop:
            self.aborted, failure = stop.value is True, None
        except Exception as error:
            # The caller's frames would keep the `Work` alive, and we must see if that is dropped.
            failure = error if self.is_synchronous else error.with_traceback(None)
        else:
            if may_block and len(calls) == 1 and calls[0].is_last:
                self.group, arguments, self.has_made_all_calls = calls[0]
                self.has_called = True
                self.line.pass_turn(self)
                call = self._recall if self._past else self.group.call
                return self._block(call, arguments, self._origin)
            return self._submit(calls)
        self.end(failure)

    def _recall(self, *_: object) -> Any:
        if isinstance(self._past[0], BaseException):
            raise self._past.pop(0)  # type: ignore[misc]
        return self._past.pop(0)

    def _block(self, wait: Callable[..., "_native.Fields"], *arguments: object) -> None:
        """Waits inside the library, with a function whose last argument is a timeout."""
        outcome: list[Report] | Exception
        try:
            self.state, self._ledger.thread.is_busy = BLOCKING, False
            outcome = [Report(*wait(*arguments, self.timeout_s))]
        except BaseException as error:
            if handle := getattr(error, "handle", None):
                self._handles = [handle._native]
            if not isinstance(error, driftsum.Error):
                # A signal's handler has raised, and the operation goes on.
                self.state = RUNNING
                if report := getattr(error, "report", None):
                    self._advance([report])
                raise
            if handle:
                return self._time_out(error)
            outcome = error
        self._advance(outcome)

    def _submit(self, calls: Sequence[Call]) -> None:
        if not calls:
            self.has_made_all_calls = True
            return self._advance([])
        handles, had_called, self.has_called = [], self.has_called, True
        try:
            if self.is_synchronous and not had_called:
                self.line.check_may_block()
            for call in calls:
                handles.append(call.group.submit(call.arguments, self._origin))
        except driftsum.Error as error:
            self.has_called = had_called or bool(handles)
            return self._advance(error)
        self._handles, self.group, self.has_made_all_calls = handles, call.group, call.is_last
        # If a callback's call meets another rank's later one, all that follow it are out of step.
        keeps_turn = self.is_from_callback or not call.is_last
        if keeps_turn or len(calls) > 1 or self.placement.is_staged or self.is_profiled:
            self.watch()
        else:
            self._set_clock()
            self._ledger.watch_soon(self)
            if self._listeners or self._ledger.waiters:
                self._ledger.watch_all()
        if not keeps_turn:
            self.line.pass_turn(self)

    def watch(self) -> None:
        """Leaves the rest to the library's thread."""
        handles = self._handles
        if handles and not handles[-1].watch(functools.partial(self._collect, handles)):
            return self._collect(handles)
        with self._ledger.lock:
            self._set_clock()

    def _set_clock(self) -> None:
        limit_s = self.timeout_s if self._limit_of_wait_s is None else self._limit_of_wait_s
        for handle in self._handles:
            handle.set_timeout(limit_s if self._is_timed else None)

    def _collect(self, handles: Sequence[_native.Handle]) -> None:
        """The last call has ended or timed out. The library ends a group's calls in order."""
        if handles is not self._handles:
            return
        outcome: list[Report] | Exception
        try:
            outcome = [Report(*handle.wait(0)) for handle in reversed(handles)][::-1]
            if self._first_error:
                self.report = dataclasses.replace(outcome[-1], result=None)
        except Exception as error:
            if isinstance(error, driftsum.Error) and error.handle:
                return self._time_out(error)
            outcome = error
        with self._ledger.lock:
            self._handles, self.state, self.error, self._is_timed = (), RUNNING, None, True
        if self.placement.is_staged:
            self._ledger.gpu.run(functools.partial(self._advance, outcome))
        else:
            self._advance(outcome)

    def _time_out(self, error: driftsum.Error) -> None:
        handle, of_group_s = self._handles[-1], self.line.channel.timeout_s
        handle.acknowledge()
        error.handle, error.__traceback__ = _Handle(self, handle.step), None
        if isinstance(error, driftsum.Timeout) and of_group_s is not None:
            note = f"This process group's own timeout of {of_group_s:g} s replaces that"
            error.args = (f"{error}. {note}",)
        if not self._is_given_up:
            self._ledger.note_error(self, error)
        self._notify(error)
        with self._ledger.lock:
            pauses = self.state is BLOCKING or bool(self._listeners) or not self.may_resume
            if not (is_given_up := self._is_given_up):
                self._is_timed, self._addresses = pauses, _addresses(self.outputs)
                self.announce(PAUSED if pauses else OVERDUE, error)
        if is_given_up:
            return self.end(driftsum.Closed(_GIVEN_UP))
        self.line.note_timeout()
        if not pauses:
            self.watch()

    def _notify(self, error: BaseException | None) -> None:
        """Observers come first: a caller may stop the profiler, or exit, as soon as it wakes."""
        with self._ledger.lock:
            if (observers := self._observers) is None:
                return
            self._observers, self._first_error = None, error
        if isinstance(error, driftsum.Timeout):
            observers.insert(0, lambda _: self.line.observer.note_timeout())
        for observer in observers:
            try:
                observer(error)
            except Exception as failure:
                # The flight recorder's folder may be read-only, say. The waiters must still hear.
                _log.warning("an observer of a collective has failed: %s", failure)


class _Handle(driftsum.Handle):
    """The `handle` of an operation's error. The library's own would only fill a temporary."""

    def __init__(
        self, task: Task, step: int, told: tuple[BaseException | None] | None = None
    ) -> None:
        """A callback's handle has what the callback was `told`, and waits no more."""
        self._task, self._step, self._told = task, step, told

    @property
    def step(self) -> int:
        return self._step

    def wait(self, timeout: float | None = None) -> Report:
        task = self._task
        if error := self._told[0] if self._told else task.wait(timeout):
            raise error
        if task.aborted or task.report is None:
            raise driftsum.Aborted("the attempt that this operation belongs to was aborted")
        return task.report

    def done(self) -> bool:
        if self._told is not None:
            return True
        task = self._task
        if (is_done := task.is_done()) and task.state is PAUSED and task.is_heard:
            task.wait(limit_s=0)  # This puts the result in the outputs.
            return task.has_ended
        return is_done

    def add_done_callback(self, callback: Callable[[driftsum.Handle], object]) -> None:
        task, step, run = self._task, self._step, self._task.line.ledger.callbacks.run

        def tell(error: BaseException | None) -> None:
            callback(_Handle(task, step, (error,)))

        task.listen(lambda error: run(functools.partial(tell, error)), heeds_ctrl_c=False)


def own_timeout_s(opts: Any) -> float | None:
    """Unless the caller gave one, the timeout of PyTorch's options is negative."""
    timeout = getattr(opts, "timeout", None)
    return timeout.total_seconds() if timeout and timeout.days >= 0 else None


def is_main_thread() -> bool:
    return threading.get_ident() == threading.main_thread().ident


def _may_block() -> bool:
    """Inside the library, other threads would not see Ctrl-C."""
    return is_main_thread() or _native.is_background()


def _addresses(tensors: Sequence[torch.Tensor]) -> list[tuple[int, int]]:
    """The library knows the tensors' memory only by its address."""
    storages = [it.untyped_storage() for it in tensors if it.layout == torch.strided]
    return [(storage.data_ptr(), storage.nbytes()) for storage in storages]

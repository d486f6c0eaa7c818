"""Runs operations off the caller's thread, in order, and hands their errors back."""

import concurrent.futures
import dataclasses
import inspect
import itertools
import os
import queue
import threading
import time
import weakref
from collections.abc import Callable, Generator, Sequence
from datetime import timedelta
from typing import TypeVar

import torch
import torch.distributed as dist
from torch._C._distributed_c10d import WorkResult

import driftsum
from driftsum.torch._backend.interrupts import InterruptWatch, Outcome
from driftsum.torch._backend.observer import Observer
from driftsum.torch._backend.policy import Phase, Policy
from driftsum.torch._backend.staging import Placement
from driftsum.torch._backend.stand_ins import StandIn, filled
from driftsum.torch._backend.task import Task, running

Operation = Generator[None, None, None]
"""Makes all its calls to the library, yields once, then waits for them and writes its outputs.

The profiler shows it under the name of its function.
"""


_ABORTS = (driftsum.Aborted, driftsum.AgentLost)
_FAULTS = (*_ABORTS, driftsum.Incomplete)
# These come on every rank alike, or else go on coming until the rank starts afresh.
_KEEP_IN_STEP = (
    *_FAULTS,
    *(driftsum.Mismatch, driftsum.FellBehind, driftsum.GroupLost, driftsum.Closed),
)
_HOOKS_THAT_CALL_AGAIN = tuple(
    f"torch.distributed.algorithms.ddp_comm_hooks.{name}"
    for name in ("powerSGD_hook", "quantization_hooks", "ddp_zero_hook")
)
CALLBACKS_S = 5.0
"""How long an operation waits for earlier futures' callbacks. They may be waiting for it."""
_Class = TypeVar("_Class", bound=type)


def uncompiled(cls: _Class) -> _Class:
    """Hides a class's methods from `torch.compile`, as those of a backend in C++ are hidden."""
    for name, member in list(vars(cls).items()):
        if inspect.isfunction(member) and name != "__init__":
            setattr(cls, name, torch.compiler.disable(member))  # type: ignore[no-untyped-call]
    return cls


class _Place(threading.local):
    """Where a call would come in the program if a future's callbacks ran at once, as NCCL's do.

    Ours run later, on a worker's thread, and race with the main thread for a group's next step.
    A callback's places begin with that of its future, so places compare as the calls must come.
    """

    prefix: tuple[int, ...] = ()
    _counter = itertools.count()

    def take(self) -> tuple[int, ...]:
        return (*self.prefix, next(self._counter))

    def run_at(self, place: tuple[int, ...], callbacks: Callable[[], None]) -> None:
        outer, self.prefix = self.prefix, place
        try:
            callbacks()
        finally:
            self.prefix = outer


_place = _Place()


@dataclasses.dataclass(frozen=True)
class _Callbacks:
    """Those of one future, which may make calls."""

    number: int
    """That of its operation."""
    place: tuple[int, ...]
    outcome: Outcome
    have_run: threading.Event

    def precede(self, number: int, place: tuple[int, ...]) -> bool:
        """Whether their calls would come before that operation, which is not their own."""
        is_own = self.place == place[: len(self.place)]
        return self.number < number and self.place < place and not is_own


class Troubles:
    """What a process's lines know of each other's failures."""

    def __init__(self) -> None:
        self.lines: set[Line] = set()
        """Those that have failures, which this keeps alive."""
        self.last_error_at = time.monotonic()
        """When the program last got an error. It expects nothing of operations before that."""

    def take_lost(self, before: float) -> BaseException | None:
        """The error of an operation that began before that time, and whose `Work` is gone."""
        lost = (line.take_lost(self.last_error_at, before) for line in self.lines.copy())
        return next(filter(None, lost), None)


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
        outcome, place = self._task.begin_wait(by_future=True), _place.take()
        if _caller_calls_again():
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
                _place.run_at(place, lambda: inner.set_result(None))
            finally:
                have_run.set()

        if not outcome.done() and _caller_is_the_program():
            self._line.expect_callbacks(_Callbacks(self._task.number, place, outcome, have_run))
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

    def synchronize(self) -> None:
        self.wait()

    def block_current_stream(self) -> None:
        self.wait()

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


def _caller_calls_again() -> bool:
    """Whether the caller is one of PyTorch's hooks that make calls from a future's callback."""
    frame = inspect.currentframe()
    while frame and frame.f_globals.get("__name__") not in _HOOKS_THAT_CALL_AGAIN:
        frame = frame.f_back
    return frame is not None


def _caller_is_the_program() -> bool:
    """Whether the program's own code asks for a future, and not only DDP or a hook that we know."""
    frame = inspect.currentframe()
    while frame and not (module := frame.f_globals.get("__name__", "")).startswith(
        "torch.autograd"
    ):
        if module.partition(".")[0] not in ("torch", "driftsum"):
            return True
        frame = frame.f_back
    return False


def _caller_is_synchronous() -> bool:
    """Whether the function of `torch.distributed` that has started an operation waits for it."""
    frame = inspect.currentframe()
    while frame and frame.f_globals.get("__name__", "").startswith(("driftsum.", "torch._dynamo.")):
        frame = frame.f_back
    # Its one `wait` is that of asynchronous operations which were coalesced.
    is_pytorchs = frame and frame.f_globals is vars(dist.distributed_c10d)
    return bool(frame and is_pytorchs and frame.f_code.co_name != "wait")


def _code(error: BaseException | None) -> int:
    if isinstance(error, driftsum.Timeout):
        return int(WorkResult.TIMEOUT.value)
    return int((WorkResult.COMM_ERROR if error else WorkResult.SUCCESS).value)


class Workers:
    """As many threads as there are operations under way.

    A fixed number could deadlock: a future's callback runs on the thread that completes it, and
    may wait for another operation. They are daemons, so that a program that fails can exit.
    """

    def __init__(self) -> None:
        self._tasks: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self._idle = threading.Semaphore(0)
        self._threads: list[threading.Thread] = []
        self._lock, self._is_closed = threading.RLock(), False
        self.interrupt_watch = InterruptWatch(self.run)

    def run(self, task: Callable[[], None]) -> None:
        with self._lock:
            if self._is_closed:
                # Another thread has just closed the communicator, so the task will soon fail.
                threading.Thread(target=task, name="driftsum-torch", daemon=True).start()
                return
            if not self._idle.acquire(blocking=False):
                thread = threading.Thread(target=self._serve, name="driftsum-torch", daemon=True)
                thread.start()
                self._threads.append(thread)
            self._tasks.put(task)

    def close(self) -> None:
        """Waits for all tasks. A thread inside PyTorch at the interpreter's exit would abort it."""
        with self._lock:
            threads, self._threads, self._is_closed = self._threads, [], True
        for _ in threads:
            self._tasks.put(None)
        for thread in threads:
            if thread is not threading.current_thread():
                thread.join()

    def _serve(self) -> None:
        while task := self._tasks.get():
            task()
            del task  # It holds tensors.
            self._idle.release()


class Line:
    """Operations that make their calls, and succeed, in the order in which they were started.

    The nth call of each rank goes into one step. So if an operation fails before it has made all
    its calls, the line *stops*: this rank's later calls would be summed with the others' earlier
    ones, and it makes none until all ranks count their steps anew.
    """

    def __init__(
        self,
        workers: Workers,
        policy: Policy,
        observer: Observer,
        check: Callable[[], None],
        timeout_s: Callable[[], float],
        troubles: Troubles,
    ) -> None:
        """`check` raises if no operation may start."""
        self._policy, self._observer, self._check = policy, observer, check
        self._workers, self._timeout_s, self._troubles = workers, timeout_s, troubles
        self._lock = threading.RLock()
        self.started = 0
        """How many operations have been."""
        self.of_messages = False
        self._last: threading.Event | None = None
        """Set once the last operation has made its calls, has ended or has paused."""
        self._last_place: tuple[int, ...] = ()
        self._callbacks: list[_Callbacks] = []
        self._unfinished: dict[Task, None] = {}
        self._midway: Task | None = None
        """An operation that paused with calls left to make, as a sparse all-reduce can."""
        self._from_callback: Task | None = None
        """The last operation that a future's callback started, once it has had its turn."""
        self._stopped_by: BaseException | None = None
        self._failed: dict[Task, BaseException] = {}
        """Those whose errors may have reached nobody."""
        self._started_at_last_error = 0
        """The caller, who got that error, expects nothing of the operations until then."""

    def start(
        self,
        operation: Operation,
        outputs: Sequence[torch.Tensor],
        inputs: Sequence[torch.Tensor] = (),
        stand_in: StandIn | None = None,
        awaited: concurrent.futures.Future[None] | None = None,
        timeout_s: float | None = None,
    ) -> Work:
        """Returns at once, also if the GPU has yet to compute the inputs.

        If it is in a `Replica`'s body that is aborted, `stand_in` writes its outputs, or zeros do.
        A message has `awaited`, which is completed when the program first waits for the operation.
        """
        self._check()
        placement, passed = Placement([*outputs, *inputs]), threading.Event()
        inference = torch.is_inference_mode_enabled()
        in_body = self._policy.phase is Phase.BODY
        stand_in = (stand_in or filled(outputs, 0)) if in_body else None

        def on_pause(task: Task) -> None:
            if not task.has_called:
                self._midway = task
                passed.set()

        task = Task(outputs, self._workers.run, on_pause, timeout_s, awaited)
        work = Work(task, self, outputs, placement.gpu, self._workers.interrupt_watch)
        reference = weakref.ref(work)
        task.is_dropped = lambda: reference() is None

        def run() -> None:
            try:
                self._await_turn(previous, task.number, place, is_unwarned)
                placement.await_inputs(self._timeout_s)
                with torch.inference_mode(inference), torch.no_grad(), placement.entered():
                    self._operate(task, operation, stand_in, passed)
            except BaseException as error:
                self._note_failure(task, error)
                passed.set()
                self._end(task, error)
            else:
                self._complete_earlier(task)
                self._end(task, None)

        with self._lock:
            self.of_messages = awaited is not None
            place = self._take_place()
            title = operation.__name__  # type: ignore[attr-defined]
            self._observer.watch(title, inputs or outputs, outputs, task.ended)
            task.number, previous = self.started + 1, self._last
            is_unwarned = self._is_unwarned()
            self._workers.run(run)
            self.started, self._last = task.number, passed
            self._unfinished[task] = None
        return work

    def pass_on(self, task: Task, error: BaseException | None, *, is_direct: bool) -> None:
        """Raises the error of `task`, or else an earlier one for which nobody can wait any more.

        `is_direct` says that it goes to the program's own thread, and not into a future.
        """
        if not (error or self._troubles.lines):
            return
        with self._lock:
            dropped = (it for it in self._unheard() if it.number < task.number and it.is_dropped())
            if not error and (lost := next(dropped, None)):
                error = _lost(self._failed[lost])
            if error:
                self._started_at_last_error = self.started
            # As after a bad argument, the program can now make the call that the others wait for.
            is_harmless = is_direct and not task.call_count and task.number == self.started
            # But other timeouts leave an operation bound, so a program may go on without this one.
            if isinstance(error, driftsum.Timeout) and not _caller_is_synchronous():
                is_harmless = False
            if error is self._stopped_by and is_harmless:
                self._stopped_by = None
            self._failed = self._unheard()
            if not (self._failed or self._stopped_by):
                self._troubles.lines.discard(self)
        if error := error or self._troubles.take_lost(before=task.started_at):
            self._troubles.last_error_at = time.monotonic()
            raise error

    def take_lost(self, since: float, before: float) -> BaseException | None:
        """For a wait in another group, since none may follow in this one."""
        with self._lock:
            for task, error in self._unheard().items():
                if since < task.started_at < before and task.is_dropped():
                    task.is_heard = True
                    return _lost(error)
        return None

    def lost_at_the_end(self) -> BaseException | None:
        """A dropped operation's error. Closing causes none, and a message may stay unmatched."""
        with self._lock:
            errors: dict[Task, BaseException | None] = {**self._unheard()}
            if not self.of_messages:
                errors |= {task: task.unheard_pause() for task in self._unfinished}
        for task, error in errors.items():
            is_new = task.started_at > self._troubles.last_error_at
            if error and is_new and task.is_dropped() and not isinstance(error, driftsum.Closed):
                return _lost(error)
        return None

    def expect_callbacks(self, callbacks: _Callbacks) -> None:
        """Holds later operations back until these have run: see `_await_callbacks`."""
        with self._lock:
            self._callbacks = [it for it in self._callbacks if not it.have_run.is_set()]
            self._callbacks += [] if self.of_messages else [callbacks]

    def take_turn(self) -> None:
        """Precedes a call to the line's group that is made outside the line."""
        self._await_turn(self._last, self.started + 1, _place.take(), self._is_unwarned())

    def await_calls(self) -> None:
        """Waits until the operations so far have made their calls, have ended or have paused."""
        if self._last:
            self._last.wait()
        if midway := self._midway:
            midway.await_calls()

    def fence(self) -> None:
        """Waits until the operations so far have ended or paused."""
        tasks = list(self._unfinished.copy())
        for task in tasks:
            task.note_interest()
            task.catch_up()
        concurrent.futures.wait([task.outcome for task in tasks])
        self.await_calls()

    def give_up(self) -> None:
        """Ends the operations that have paused, or will."""
        for task in self._unfinished.copy():
            task.give_up()

    def start_afresh(self) -> BaseException | None:
        """For when all ranks count their steps anew. Gives an error that has reached nobody."""
        self.fence()
        with self._lock:
            paused = [it.unheard_pause() for it in self._unfinished]
            errors = [*self._unheard().values(), *filter(None, paused)]
        self.give_up()
        with self._lock:
            self._stopped_by, self._midway, self._failed = None, None, {}
            self._from_callback = None
            self._troubles.lines.discard(self)
        return next(iter(errors), None)

    def _is_unwarned(self) -> bool:
        midway = self._midway
        return not (midway and midway.is_told and not midway.has_called)

    def _await_turn(
        self,
        previous: threading.Event | None,
        number: int,
        place: tuple[int, ...],
        is_unwarned: bool,
    ) -> None:
        """`is_unwarned` says that the program started it with no news of a pause before it."""
        if previous:
            previous.wait()
        self._await_callbacks(number, place)
        if (midway := self._midway) and not midway.await_calls():
            if is_unwarned:
                # The program may take this for any other timeout, after which a call stays bound,
                # and go on. Its next call would then be summed with the others' call of this one.
                stop = "an operation was not made, since an earlier one timed out between its calls"
                with self._lock:
                    self._stopped_by = self._stopped_by or driftsum.Timeout(stop)
                raise driftsum.Timeout(f"{stop}. The group now makes no more calls until rejoin()")
            raise driftsum.Timeout(
                "an earlier operation of this process group has timed out before making all its "
                "calls, so this one was not made. Wait for that one again first"
            )
        # If a callback's call has met another rank's later one, all that follow it are out of step.
        if (from_callback := self._from_callback) and not from_callback.await_end():
            stop = "an operation that a future's callback started has timed out"
            with self._lock:
                self._stopped_by = self._stopped_by or driftsum.Timeout(stop)
        if self._stopped_by:
            raise _after(self._stopped_by, "this rank's calls may no longer match the others'")

    def _await_callbacks(self, number: int, place: tuple[int, ...]) -> None:
        """A callback's call that is refused here may have been in time on another rank.

        The refusal stops the line, so the call at `place` then isn't made, and can't meet that one.
        """
        while first := next((it for it in self._callbacks if it.precede(number, place)), None):
            first.outcome.exception()
            first.have_run.wait(CALLBACKS_S)
            with self._lock:
                self._callbacks = [it for it in self._callbacks if it is not first]

    def _operate(
        self, task: Task, operation: Operation, stand_in: StandIn | None, passed: threading.Event
    ) -> None:
        def note_all_calls_made() -> None:
            task.note_all_calls_made()
            passed.set()

        if task.is_from_callback:
            self._from_callback = task
        running.task = task
        try:
            next(operation)
            note_all_calls_made()
            next(operation, None)
        except BaseException as error:
            task.release_outputs()
            if not (stand_in and isinstance(error, _ABORTS)):
                self._policy.disturbed |= isinstance(error, _FAULTS) and not stand_in
                raise
            note_all_calls_made()
            task.aborted = self._policy.disturbed = True
            stand_in()
        finally:
            running.task = None

    def _note_failure(self, task: Task, error: BaseException) -> None:
        lacks_calls = not (task.has_called or isinstance(error, _KEEP_IN_STEP))
        # A script may try an unsupported operation in every iteration, and fall back on another.
        if lacks_calls and not isinstance(error, NotImplementedError):
            self._policy.abort_attempt(error)
        with self._lock:
            if lacks_calls or (task.is_from_callback and isinstance(error, driftsum.Mismatch)):
                self._stopped_by = self._stopped_by or error
            self._failed[task] = error
            self._troubles.lines.add(self)

    def _complete_earlier(self, task: Task) -> None:
        """The library completes calls in order, but each operation copies on its own thread."""
        with self._lock:
            earlier = list(itertools.takewhile(lambda it: it is not task, self._unfinished))
        for other in reversed(earlier):
            other.complete()

    def _end(self, task: Task, error: BaseException | None) -> None:
        task.end(error)
        with self._lock:
            del self._unfinished[task]

    def _unheard(self) -> dict[Task, BaseException]:
        return {
            task: error
            for task, error in self._failed.items()
            if not task.is_heard and task.number > self._started_at_last_error
        }

    def _take_place(self) -> tuple[int, ...]:
        """Messages are exempt: their order differs between ranks anyway."""
        if (place := _place.take()) < self._last_place and not self.of_messages:
            refusal = driftsum.ConfigError(
                "a future's callback made a call after later ones had been started, so the ranks "
                "may differ in their order. Call wait() on the Work before get_future(), which "
                "makes its callbacks run at once"
            )
            self._stopped_by = self._stopped_by or refusal
            raise refusal
        self._last_place = place
        return place


def _lost(cause: BaseException) -> driftsum.Error:
    return _after(cause, "nobody has waited for it")


def _after(cause: BaseException | None, consequence: str) -> driftsum.Error:
    text = f"an earlier operation has failed, and {consequence}: {cause}"
    if isinstance(cause, driftsum.Error):
        return type(cause)(text, cause.step, cause.ranks)
    return driftsum.ConfigError(text)

"""Runs operations off the caller's thread, in order, and hands their errors back."""

import concurrent.futures
import itertools
import threading
import time
import weakref
from collections.abc import Callable, Sequence
from typing import Any

import torch

import driftsum
from driftsum.torch._backend.observer import Observer
from driftsum.torch._backend.places import Callbacks, places
from driftsum.torch._backend.policy import Phase, Policy
from driftsum.torch._backend.staging import Placement
from driftsum.torch._backend.stand_ins import StandIn, filled
from driftsum.torch._backend.task import Operation, Task, running
from driftsum.torch._backend.work import Work
from driftsum.torch._backend.workers import Workers

_ABORTS = (driftsum.Aborted, driftsum.AgentLost)
_FAULTS = (*_ABORTS, driftsum.Incomplete)
# These come on every rank alike, or else go on coming until the rank starts afresh.
_KEEP_IN_STEP = (
    *_FAULTS,
    *(driftsum.Mismatch, driftsum.FellBehind, driftsum.GroupLost, driftsum.Closed),
)
CALLBACKS_S = 5.0
"""How long an operation waits for earlier futures' callbacks. They may be waiting for it."""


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
        self._callbacks: list[Callbacks] = []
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
        opts: Any = None,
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

        task = Task(outputs, self._workers.run, on_pause, opts, awaited)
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
            if isinstance(error, driftsum.Timeout) and not task.is_synchronous:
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

    def expect_callbacks(self, callbacks: Callbacks) -> None:
        """Holds later operations back until these have run: see `_await_callbacks`."""
        with self._lock:
            self._callbacks = [it for it in self._callbacks if not it.have_run.is_set()]
            self._callbacks += [] if self.of_messages else [callbacks]

    def take_turn(self) -> None:
        """Precedes a call to the line's group that is made outside the line."""
        self._await_turn(self._last, self.started + 1, places.take(), self._is_unwarned())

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
        if (place := places.take()) < self._last_place and not self.of_messages:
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

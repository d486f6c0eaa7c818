"""What is under way in all groups of a job, and the errors that may have reached nobody."""

import functools
import threading
from collections.abc import Callable

import driftsum
from driftsum import _native
from driftsum.torch._backend import staging
from driftsum.torch._backend.channel import Channel
from driftsum.torch._backend.interrupts import InterruptWatch
from driftsum.torch._backend.task import ENDED, FINISHED, OVERDUE, RUNNING, Task
from driftsum.torch._backend.workers import Poller, Worker

TICK_S = 0.05
_SOURCES_POLL_S = 0.002


class _Thread(threading.local):
    is_busy = False
    """Whether it is in the middle of an operation. Only a signal's handler can begin a wait then,
    and that would never end, since the operation goes on only once the handler has returned.
    """


class Ledger:
    """Its lock guards all its lines and tasks too. Nobody blocks or copies while holding that."""

    def __init__(self, timeout_s: float) -> None:
        """`timeout_s` is the job's."""
        self.timeout_s = timeout_s
        self.lock = threading.RLock()
        self.thread = _Thread()
        self.callbacks = Worker("driftsum-callbacks")
        self.gpu = Worker("driftsum-cuda", staging.POLL_S)
        self.sources = Worker("driftsum-sources", _SOURCES_POLL_S)
        self.on_afresh: set[Callable[[], None]] = set()
        """Each gives up receives that have no `Task` yet."""
        self._ticks = Worker("driftsum-ticks", TICK_S)
        self.interrupts = InterruptWatch(self._ticks)
        self._unwatched: dict[Task, bool] = {}
        self._watcher = Poller(self._ticks, self.watch_all)
        self.unfinished: dict[Task, None] = {}
        self.stopped: dict[object, BaseException] = {}
        """The lines that make no more calls, which this keeps alive, and why."""
        self.left: dict[object, tuple[range, int]] = {}
        """By line, after a short wait ran out: the operations from there on, and the thread."""
        self.told_at = -1
        """The program has last got an error after starting the operations up to this `number`."""
        self.waiters = 0
        """How many threads are in `wait_until`."""
        self._changed = threading.Condition(self.lock)
        self._errors: dict[Task, BaseException] = {}

    def is_idle(self) -> bool:
        """Whether a new operation would have nothing to follow, and no error to pass on."""
        return not (self.unfinished or self.stopped or self.left or self._errors)

    def watch_soon(self, task: Task) -> None:
        """The library's thread takes the operation over within a tick, unless a wait claims it.

        A wait often follows at once, as in `send`, and saves two hand-overs between threads.
        """
        self._unwatched[task] = True
        self._watcher.ask()

    def claim(self, task: Task) -> bool:
        return self._unwatched.pop(task, False)

    def watch_all(self) -> None:
        """Precedes any wait that counts on the library's thread. It must not have the lock."""
        for task in self._unwatched.copy():
            was_busy, self.thread.is_busy = self.thread.is_busy, True
            try:
                if self.claim(task):
                    task.watch()
            except BaseException as error:
                task.interrupt(error)
                raise
            finally:
                self.thread.is_busy = was_busy

    def check_may_wait(self) -> None:
        if self.thread.is_busy:
            text = "a signal's handler has interrupted one operation, and can't wait for another"
            raise driftsum.ConfigError(f"{text}. Have it set a flag instead")
        if _native.is_background():
            text = "the callback of a driftsum.Handle can't wait for an asynchronous operation"
            raise driftsum.ConfigError(text)

    def wait_until(self, condition: Callable[[], object]) -> None:
        with self.lock:
            self.waiters += 1
            try:
                self._changed.wait_for(condition)
            finally:
                self.waiters -= 1

    def wake(self) -> None:
        """Has `wait_until` look at its conditions. Needs the lock."""
        self._changed.notify_all()

    def await_calls(self, channel: Channel | None = None) -> None:
        """Waits until the operations so far, or the channel's, have made their calls or failed."""
        self._await_each(
            lambda task: (
                task.has_made_all_calls
                or task.state is not RUNNING
                or channel not in (None, task.line.channel)
            )
        )

    def fence(self) -> None:
        """Waits until the operations so far have ended or timed out."""
        for task in self.unfinished.copy():
            task.start_clock()
        self._await_each(lambda task: task.state not in (RUNNING, FINISHED))

    def fence_collectives(self) -> None:
        """As with Gloo, a message may stay unmatched. The library gives it `patience`."""
        self._await_each(lambda task: task.state is not RUNNING or task.line.of_messages)

    def start_afresh(self) -> BaseException | None:
        """For when all ranks count their steps anew. Gives an error that has reached nobody."""
        self._give_up_unmatched()
        if tasks := self.unfinished.copy():
            self.fence()
            for task in tasks:
                task.give_up()
            self._await_each(lambda it: it not in tasks or it.state not in (RUNNING, OVERDUE))
        with self.lock:
            self.forget_heard()
            errors, self._errors, self.stopped, self.left = self._errors, {}, {}, {}
        return next(iter(errors.values()), None)

    def close(self) -> None:
        """Follows the communicator's end, which has ended all calls."""
        self._give_up_unmatched()
        self.watch_all()
        for task in self.unfinished.copy():
            task.give_up()
        for worker in (self.sources, self.gpu, self.callbacks, self._ticks):
            worker.close()

    def note_error(self, task: Task, error: BaseException) -> None:
        """A failure, or a timeout. If closing then ends the operation, the timeout is the news."""
        with self.lock:
            if not (isinstance(error, driftsum.Closed) and task in self._errors):
                self._errors[task] = error

    def forget_heard(self) -> None:
        """Also forgets the timeouts of operations that have succeeded since. Needs the lock."""
        self._errors = {
            task: error
            for task, error in self._errors.items()
            if not (task.is_heard or task.number <= task.line.told_at)
            and (task.error or task.state is not ENDED)
        }

    def take_lost(self, waited: Task) -> BaseException | None:
        """The failure of an operation before `waited`, in any group, whose `Work` is gone."""
        if self._errors:
            self.forget_heard()
        for task, error in self._errors.items():
            is_expected = task.line is waited.line or task.number > self.told_at
            has_failed = task.state is ENDED or not getattr(error, "handle", None)
            if has_failed and is_expected and task.number < waited.number and not task.work():
                del self._errors[task]
                return after(error, "nobody has waited for it")
        return None

    def lost_at_the_end(self) -> BaseException | None:
        """A dropped operation's error. Closing causes none, and a message may stay unmatched."""
        self.watch_all()
        with self.lock:
            self.forget_heard()
            for task, error in self._errors.items():
                is_unmatched = task.line.of_messages and getattr(error, "handle", None)
                is_harmless = is_unmatched or isinstance(error, driftsum.Closed)
                if task.number > self.told_at and not (task.work() or is_harmless):
                    return after(error, "nobody has waited for it")
        return None

    def _give_up_unmatched(self) -> None:
        for give_up in self.on_afresh.copy():
            give_up()

    def _await_each(self, condition: Callable[[Task], bool]) -> None:
        self.watch_all()
        for task in () if self.thread.is_busy else self.unfinished.copy():
            self.wait_until(functools.partial(condition, task))


def after(cause: BaseException, consequence: str) -> driftsum.Error:
    text = f"an earlier operation has failed, and {consequence}: {cause}"
    if isinstance(cause, driftsum.Error):
        return type(cause)(text, cause.step, cause.ranks)
    return driftsum.ConfigError(text)

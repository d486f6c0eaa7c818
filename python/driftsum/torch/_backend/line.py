"""Keeps a group's operations in order where the library can't, since it sees only their calls."""

import collections
import threading

import driftsum
from driftsum.torch._backend.channel import Channel
from driftsum.torch._backend.ledger import Ledger, after
from driftsum.torch._backend.observer import Observer
from driftsum.torch._backend.places import places
from driftsum.torch._backend.task import ENDED, FINISHED, OVERDUE, RUNNING, Task
from driftsum.torch._backend.written import Written

# These come on every rank alike, or else go on coming until the rank starts afresh.
_KEEP_IN_STEP = (
    *(driftsum.Aborted, driftsum.AgentLost, driftsum.Incomplete),
    *(driftsum.Mismatch, driftsum.FellBehind, driftsum.GroupLost, driftsum.Closed),
)
_NOT_MADE = (
    "this call was not made, and has used no step. An earlier one has timed out, but still counts "
    "in its step. Wait for that one again"
)


class Line:
    """Operations that make their calls, and succeed, in the order in which they were started.

    Most make their calls at once. One that can't keeps the *turn*, and later ones queue behind it:
    its GPU has yet to compute its inputs, or its next call depends on a result. An operation gets
    the turn back if the next one uses a tensor that it has yet to write.

    The nth call of each rank goes into one step. So if an operation fails before it has made all
    its calls, the line *stops*: this rank's later calls would be summed with the others' earlier
    ones, and it makes none until all ranks count their steps anew.
    """

    def __init__(
        self, ledger: Ledger, channel: Channel, observer: Observer, of_messages: bool = False
    ) -> None:
        self.ledger, self.channel, self.observer = ledger, channel, observer
        self.of_messages = of_messages
        self.started = self.latest = 0
        """How many operations have been, and the `number` of the latest."""
        self.told_at = -1
        """`latest` when the program last got an error. It expects nothing of operations before."""
        self._last_place: tuple[int, ...] = ()
        self._turn: Task | None = None
        self._queued: collections.deque[Task] = collections.deque()
        self._is_going_on = self._has_timed_out = False
        self._unfinished: dict[Task, None] = {}
        self._written = Written()
        # By size, the `number` of the latest operation whose result the program has yet to ask for.
        self._unseen: dict[int, int] = {}

    @property
    def timeout_s(self) -> float:
        seconds = self.channel.timeout_s
        return self.ledger.timeout_s if seconds is None else seconds

    def start(self, task: Task) -> None:
        """Returns at once, unless the operation is synchronous."""
        place, thread = places.take(), self.ledger.thread
        was_busy = thread.is_busy
        try:
            thread.is_busy = True
            with self.ledger.lock:
                self._take_place(place)
                self._refuse_a_retry(size := sum(it.numel() for it in task.inputs or task.outputs))
                task.number = self.latest = self._unseen[size] = place[-1]
                self.started += 1
                if not self._unfinished:
                    self._written = Written()
                # A message's outputs are those that it sends too, and it may have no timeout.
                if not self.of_messages:
                    task.follows = self._written.add(task.number, task.outputs, task.inputs)
                self._unfinished[task] = self.ledger.unfinished[task] = None
                is_held_up = bool(self._turn or self._queued or self in self.ledger.stopped)
                if must_queue := (is_held_up or bool(task.follows)) and not task.has_called:
                    self._queued.append(task)
                elif not is_held_up:
                    self._turn = task
            self.go_on() if must_queue else task.begin(on_callers_thread=True)
        except BaseException as error:
            if task in self._unfinished and task not in self._queued:
                task.interrupt(error)
            raise
        finally:
            thread.is_busy = was_busy

    def take_turn_if_idle(self, stand_in: Task) -> bool:
        """For an operation with no task. If true, `pass_turn(stand_in)` must follow."""
        with self.ledger.lock:
            if is_idle := self.ledger.is_idle() and not places.prefix:
                self._turn, self._last_place = stand_in, places.take()
                self.latest = self._last_place[-1]
        return is_idle

    def take_turn(self) -> None:
        """Precedes a call to the line's group that is made outside the line."""
        with self.ledger.lock:
            number = places.take()[-1]
            if self._turn:
                self.ledger.check_may_wait()
            self.ledger.wait_until(lambda: self._turn.error if self._turn else not self._queued)
            if refusal := self._refusal(number):
                raise refusal

    def check_may_block(self) -> None:
        """The library refuses a blocking call behind an unclaimed one, if it can tell."""
        with self.ledger.lock:
            earlier = self._unfinished if self._has_timed_out else ()
            error = next((it.error for it in earlier if it.is_unclaimed), None)
        if isinstance(error, driftsum.TooManyMissing | driftsum.NoQuorum):
            raise after(error, "is still bound, so this one was not made")
        if error:
            raise driftsum.ConfigError(_NOT_MADE)

    def pass_turn(self, task: Task) -> None:
        with self.ledger.lock:
            if self._turn is task:
                self._turn = None
            if not (self._queued or self.ledger.waiters):
                return
        self.go_on()

    def go_on(self) -> None:
        """Begins the queued operations whose turn has come, or fails those that can't be made."""
        while True:
            with self.ledger.lock:
                self.ledger.wake()
                if self._queued and self._queued[0].follows and not self._turn:
                    self._turn = self._writer_for(self._queued[0])
                if self._is_going_on or not self._queued or (self._turn and not self._turn.error):
                    return
                task, self._is_going_on = self._queued.popleft(), True
                if refusal := self._refusal(task.number):
                    self._stop(refusal)
                else:
                    self._turn = task
            try:
                task.end(refusal) if refusal else task.begin(on_callers_thread=False)
            finally:
                self._is_going_on = False

    def note_failure(self, task: Task, error: BaseException) -> None:
        lacks_calls = not (task.has_made_all_calls or isinstance(error, _KEEP_IN_STEP))
        # A script may try an unsupported operation in every iteration, and fall back on another.
        if lacks_calls and not isinstance(error, NotImplementedError):
            self.channel.abort_attempt(error)
        if lacks_calls or (task.is_from_callback and isinstance(error, driftsum.Mismatch)):
            self._stop(error)
        self.ledger.note_error(task, error)

    def end(self, task: Task, error: BaseException | None) -> None:
        """Tells of a failure at once, and of a success once earlier results are in place."""
        with self.ledger.lock:
            if error:
                self._remove(task, error)
            else:
                task.state = FINISHED
            self._end_finished()
        self.pass_turn(task)

    def note_timeout(self) -> None:
        """An operation has timed out, so those behind it no longer wait for it."""
        with self.ledger.lock:
            self._has_timed_out = True
            self._end_finished()
        self.go_on()

    def pass_on(self, task: Task, error: BaseException | None, *, is_direct: bool) -> None:
        """Raises the error of `task`, or else an earlier one for which nobody can wait any more.

        `is_direct` says that it goes to the program's own thread, and not into a future.
        """
        ledger = self.ledger
        with ledger.lock:
            if is_direct and self._unseen:
                self.note_wait(task)
            if not (error := error or ledger.take_lost(task)):
                return
            self.told_at, ledger.told_at = self.latest, places.take()[-1]
            # As after a bad argument, the program can now make the call that the others wait for.
            is_harmless = is_direct and not task.has_called and task.number == self.latest
            # But other timeouts leave an operation bound, so a program may go on without this one.
            if isinstance(error, driftsum.Timeout) and not task.is_synchronous:
                is_harmless = False
            if is_harmless and ledger.stopped.get(self) is error:
                del ledger.stopped[self]
            ledger.forget_heard()
        raise error

    def _writer_for(self, task: Task) -> Task | None:
        """An earlier operation that has yet to write one of its tensors."""
        earlier = (it for it in self._unfinished if it.number in task.follows)
        return next((it for it in earlier if it.state in (RUNNING, OVERDUE)), None)

    def _end_finished(self) -> None:
        finished, overdue = [], []
        for task in self._unfinished:
            # An overdue call has ended too, if a later one of the library's same group has.
            if task.state is RUNNING or (task.state is FINISHED and task.group in overdue):
                break
            if task.state is FINISHED:
                finished.append(task)
            elif task.state is OVERDUE:
                overdue.append(task.group)
        for task in finished:
            self._remove(task, None)

    def _remove(self, task: Task, error: BaseException | None) -> None:
        task.announce(ENDED, error)
        self._unfinished.pop(task, None)
        self.ledger.unfinished.pop(task, None)

    def _stop(self, cause: BaseException) -> None:
        self.ledger.stopped.setdefault(self, cause)

    def _refusal(self, number: int) -> driftsum.Error | None:
        """Why that operation can't be made. If another has the turn, that one has timed out."""
        if self._turn and number > self._turn.told_at:
            return driftsum.Timeout(
                "an earlier operation of this process group has timed out before making all its "
                "calls, so this one was not made. Wait for that one again first"
            )
        if self._turn:
            # No wait had told the program of that timeout. So it may take this error for any other
            # timeout, after which a call stays bound, and go on. Its next call would then be summed
            # with the others' call of this one.
            stop = "an operation was not made, since an earlier one timed out between its calls"
            self._stop(driftsum.Timeout(stop))
            return driftsum.Timeout(f"{stop}. The group now makes no more calls until rejoin()")
        if cause := self.ledger.stopped.get(self):
            return after(cause, "this rank's calls may no longer match the others'")
        return None

    def note_wait(self, task: Task) -> None:
        """The program is after this operation's result, and so after those of earlier ones."""
        with self.ledger.lock:
            if (left := self.ledger.left.get(self)) and task.number not in left[0]:
                self._unseen = {size: it for size, it in self._unseen.items() if it != task.number}
            else:
                self._unseen = {size: it for size, it in self._unseen.items() if it > task.number}
                self.ledger.left.pop(self, None)

    def _refuse_a_retry(self, size: int) -> None:
        """The library hears nothing of a `Work.wait` with a limit. No retry can commit."""
        left = self.ledger.left.get(self)
        may_be_retry = left and left[1] == threading.get_ident() and size in self._unseen
        if may_be_retry and not self.channel.is_in_block():
            raise driftsum.ConfigError(_NOT_MADE)

    def _take_place(self, place: tuple[int, ...]) -> None:
        """Messages are exempt: their order differs between ranks anyway."""
        if place < self._last_place and not self.of_messages:
            refusal = driftsum.ConfigError(
                "a future's callback made a call after later ones had been started, so the ranks "
                "may differ in their order. Call wait() on the Work before get_future(), which "
                "makes its callbacks run at once"
            )
            self._stop(refusal)
            raise refusal
        self._last_place = place

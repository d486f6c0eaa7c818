"""What every kind of loop does round its own work: enter, find the others, vote, and conclude."""

import contextlib
import hashlib
import signal
from collections.abc import Callable, Iterator
from typing import TypeVar

import numpy as np
import numpy.typing as npt
import torch.distributed as dist

import driftsum
from driftsum._iteration import Agree
from driftsum.torch._backend import inside
from driftsum.torch._backend.policy import Phase, Policy
from driftsum.torch._replica import layout, old_files, pipelines, spent
from driftsum.torch._replica.fsdp import ShardedModules
from driftsum.torch._replica.position import (
    THE_JOB,
    TRAIN,
    USE_STOP,
    WAIT,
    Loop,
    Position,
    followed_failure,
)
from driftsum.torch._state.carried import StateOf, state_now
from driftsum.torch._state.undo import Undo

_Result = TypeVar("_Result")
_JOIN_SLOTS = 32
_ABSTAINS = np.iinfo(np.int64).max
# With which schedulers announce a pre-emption.
_NOTICES = (signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2)
IDLE_S = 0.05
"""How long a loop that only waits for other ranks sleeps between its attempts."""


class Count:
    """The number of the model's updates. A checkpoint makes that more than the job's commits."""

    value = 0

    def state_dict(self) -> int:
        return self.value

    def load_state_dict(self, value: int) -> None:
        self.value = value


class Raised(BaseException):
    """Tells the loop that the body of `run` has raised."""

    def __init__(self, error: BaseException) -> None:
        self.error = error


class _Resigned(Exception):
    """Raised in place of an update. The library then gives this rank's state up."""


class _Empty(Exception):
    """Ends an attempt's work. It still commits."""


def step_out(position: Position, attempt: driftsum.Iteration) -> None:
    """In place of `Attempts.join`, for a process that is behind. The first vote says so.

    To resign at once would abort the heals of all others that are behind.
    """
    values = np.zeros((2, _JOIN_SLOTS), np.int64)
    values[1, 0] = True
    with contextlib.suppress(driftsum.Aborted, driftsum.AgentLost):
        position.world.all_reduce(values, op="max")
    attempt._attempt.resign()


class Attempts:
    """Drives one `Replica`'s loops::

        with attempts.loop(...):
            while attempts.go_on():
                with attempts.enter():
                    attempts.join()
                    ...  # the loop's work, which calls `at_commit`
                attempts.conclude()

    An attempt for which nobody calls `at_commit` commits *empty*. That is how the ranks make sure
    that all have heard a piece of news, and that a heal has taken effect.
    """

    def __init__(
        self,
        comm: driftsum.Communicator,
        policy: Policy,
        position: Position,
        sharded: ShardedModules,
        group: dist.ProcessGroup | None,
        agree: Agree | None,
    ) -> None:
        """`group` is this replica's ranks. They have `agree` if they use another library."""
        self.comm, self.policy, self.position, self.sharded = comm, policy, position, sharded
        self._group, self._agree, self.agree = group, agree, agree and self._agree_or_note
        self._has_library_failed = self._follows_spent = False
        self._spent: spent.Spent | None = None
        # While it is spent between loops: how many heals it had taken by then.
        self._parted_with: int | None = None
        self._is_dropped_fatal = False
        self.number = len(position.models) + 1
        """Of the `Replica` in its process."""
        self.updates = Count()
        self.current: driftsum.Iteration | None = None
        """The open attempt, or the last."""
        self.is_cut_off = False
        """Once entering has failed, as for lack of a quorum, no replica can count on another."""
        self.dropped: BaseException | None = None
        """An error of the script's that a fault may have caused, since the last `stay_in_step`."""
        self.on_open: Callable[[Loop], None] = lambda _: None
        self.on_close: Callable[[Loop], None] = lambda _: None
        self.after_close: Callable[[], None] = lambda: None
        self.round_attempt: Callable[[], contextlib.AbstractContextManager[None]]
        self.on_pre_empted: Callable[[], None] = lambda: None
        """Runs just before a training loop ends early, if the script `may_be_told_to_end`."""
        self._any_may_be_told = False
        self.undo: Undo | None = None
        """From a body's start until its attempt's outcome: what it must leave if it is aborted."""
        self.can_hide_body = False
        """Whether that body can still be applied after a save that has left it out."""
        self.put_weights_back: Callable[[], object] | None = None
        """If that body may change them, as a recorded function may. `undo` doesn't cover that."""
        self._at_commit: list[Callable[[], object]] = []
        self._epoch = -1
        self._is_split = False
        if self.number == 1 and not position.has_state:
            old_files.files.protect()

    @property
    def present(self) -> list[int]:
        """The replicas of `current`. Once that has been asked, the loss of one aborts it."""
        if self.current:
            return self.current.replicas
        return list(range(self.comm.world_size // (self.comm.replica_size or 1)))

    @property
    def is_aborted(self) -> bool:
        """Whether the attempt is known not to commit, so that its results may be stand-ins."""
        if self.current is None:
            return True
        # A wait in another library reads no news.
        attempt = self.current._attempt
        return attempt.poll_aborted() if self.agree else attempt.is_aborted()

    @property
    def has_committed(self) -> bool:
        return self.current is not None and self.current.committed

    @property
    def epoch(self) -> int:
        """Changes by the next attempt whenever a rank comes or goes."""
        return self._epoch

    @property
    def may_be_told_to_end(self) -> bool:
        """Whether a host is being pre-empted, whose script handles the signal for that."""
        return self._any_may_be_told or self._may_be_told()

    @property
    def handles_notices(self) -> bool:
        return any(callable(signal.getsignal(it)) for it in _NOTICES)

    def _may_be_told(self) -> bool:
        return self.comm._native.expects_resume() and self.handles_notices

    @contextlib.contextmanager
    def loop(
        self, kind: str, name: str = "", count: int = 0, body: object = None
    ) -> Iterator[None]:
        position = self.position
        self.policy.before_call()
        self.policy.results.begin(None)
        old_files.files.release()
        position.open(self.number, kind, name, count, self.updates.value, body)
        try:
            self.on_open(position.here)
            is_astray = kind != WAIT and position.history.follows_a_failure
            if is_astray and layout.may_heal(self.comm, self.policy):
                raise followed_failure()
            yield
        except BaseException as error:
            if isinstance(error, Raised) and self.agree and spent.is_out(self.comm):
                self._hand_on()
            position.fail(error.error if isinstance(error, Raised) else error, body)
            raise
        if (iteration := position.passed_at(self.updates.value)) is not None:
            self.updates.value, self.policy.phase = iteration, Phase.BEHIND
            position.note_passed(iteration)
        elif position.has_state and not position.refusal:
            self.end_loop()
            self.comm._native.set_pre_empted(position.before_stop is not None)
        self.close_loop()

    def close_loop(self) -> None:
        self.on_close(self.position.here)
        self.after_close()
        self.policy.results.begin_after_loop(repr(self.position.here))

    def protect_files(self, is_exact: bool) -> None:
        """After a loop that is only replayed. `is_exact`: this rank has the state of its end.

        Only a save that a fault may have cut short is made again. Later ones may have replaced
        any other, in lines that no replay runs.
        """
        position, calls = self.position, self.policy.calls_with_data
        had_passed = position.had_passed(self.comm.replica)

        def is_needed() -> bool:
            # A rank that is behind can't gather its replica's shards.
            is_whole = self.comm.replica_size == 1 or self.policy.calls_with_data == calls
            is_true = is_exact and is_whole
            if not (had_passed or is_true) and position.job and position.job.kind == WAIT:
                position.shortfall = driftsum.ConfigError(
                    f"a fault may have cut short a save after {position.here}, and this rank could "
                    "not make it again. Save after wait_for_all(), or by save_checkpoint()"
                )
            return had_passed or not is_true

        old_files.files.protect(is_needed)

    def end_loop(self) -> None:
        position = self.position
        is_early = position.here.kind == TRAIN and not position.is_over(self.updates.value)
        if is_early and self.may_be_told_to_end:
            self.on_pre_empted()
        position.end(self.updates.value)

    def go_on(self) -> bool:
        return self._is_split or not self.position.is_over(self.updates.value)

    @contextlib.contextmanager
    def enter(self) -> Iterator[driftsum.Iteration]:
        with (
            self._handing_on(),
            self.round_attempt(),
            self._enter() as attempt,
            contextlib.suppress(_Empty),
        ):
            yield attempt

    @contextlib.contextmanager
    def _enter(self) -> Iterator[driftsum.Iteration]:
        if self.number < len(self.position.models):
            layout.check_earlier_replica(self.comm, self.policy)
        self.sharded.reset()
        self._at_commit, self.can_hide_body, self.put_weights_back = [], False, None
        try:
            with self.comm.iteration(self._update, agree=self.agree) as attempt:
                self.current = self.policy.attempt = attempt
                self.is_cut_off = False
                if attempt._attempt.epoch != self._epoch and not self.agree:
                    pipelines.begin_again()
                self._epoch = attempt._attempt.epoch
                yield attempt
                if self.position.has_state:
                    self.comm._native.allow_save_in_vote(self.can_hide_body or not self.undo)
        except _Resigned:
            pass
        except driftsum.Error as error:
            self.is_cut_off = True
            if isinstance(error, driftsum.Closed | driftsum.StateLost):
                self.position.job = None
            raise
        finally:
            self.policy.phase = Phase.BEHIND if self.position.job else Phase.BETWEEN
            if self.undo:
                with self.position.changing_state():
                    undo, self.undo = self.undo, None
                    undo.restore()

    def as_committed(self) -> contextlib.AbstractContextManager[StateOf]:
        """Round a save. It hides what an open body has changed, and raises if the state is torn."""
        self.position.check_whole()
        if self.undo and self.put_weights_back:
            self.put_weights_back()
        if self._spent and self.comm._native.saves_to_file():
            self._spent.has_saved = True
        return self.undo.as_before() if self.undo else contextlib.nullcontext(state_now)

    def at_commit(self, action: Callable[[], object]) -> None:
        self._at_commit.append(action)

    def is_due(self, action: Callable[[], object]) -> bool:
        return action in self._at_commit

    def keep_body(self) -> None:
        """For `at_commit`, if the body has run to its end."""
        self.undo = None

    def keep_agreement(self) -> None:
        """What the ranks have agreed on so far holds among fewer, so a loss needn't abort."""
        if self.current and self.policy.may_lose_replicas:
            self.current._attempt.keep_results()

    def resign(self) -> None:
        """For `at_commit`. The job then counts this rank as crashed, and heals it at its return."""
        raise _Resigned

    def give_up(self) -> None:
        """As `resign`, for a rank that goes on, and so must take another's state."""
        self.position.has_state = False
        self.resign()

    def join(self, **own: int) -> dict[str, tuple[int, int]]:
        """The first call of every attempt, so no commit joins ranks that are in different loops.

        Gives the least and the greatest that any rank has passed for each of `own`.
        """
        position, history = self.position, self.position.history
        digest = hashlib.sha1(repr(position.here).encode(), usedforsecurity=False).digest()
        mark = int.from_bytes(digest[:7], "little")
        own |= {"loop": mark, "abandoned": history.abandoned, "hearsay": history.is_hearsay}
        own |= {"told": self._may_be_told(), "greatest source": position.source}
        own["least source"] = _ABSTAINS if position.source == THE_JOB else position.source
        own["spent"] = spent.IS_SPENT if self._spent else self._follows_spent
        own["behind"] = position.job is not None
        # Ranks that are in different kinds of loop must still make the same call.
        values = np.zeros((2, _JOIN_SLOTS), np.int64)
        names = list(reversed(own))
        values[:, : len(own)] = [[-own[it] for it in names], [own[it] for it in names]]

        def ask() -> None:
            if self._parted_with not in (None, position.heals):
                raise driftsum.Closed("this rank was about to leave, and others have the state")
            if position.job and self.current:
                # The rest of the replay may change what it has loaded, so it needs another heal.
                step_out(position, self.current)
            position.check_reachable()
            if position.job or (position.is_over(self.updates.value) and not self._spent):
                raise driftsum.Aborted("this rank was in a loop that the job has left")
            position.check_whole()
            # A rank that no state was sent to has joined a job that has yet to commit.
            position.has_state = True
            position.world.all_reduce(values, op="max")
            if values[1, 0]:
                # It ends as that rank resigns. An abort of our own would count against the job.
                position.world.barrier()

        self.together(ask)
        bounds = {it: (-int(values[0, at]), int(values[1, at])) for at, it in enumerate(names)}
        most = bounds["spent"][1]
        if most == spent.IS_SPENT:
            self._meet_the_spent()
        # Their exit may abort the next attempt, and a stand-in could then spend this replica.
        self._follows_spent = most == spent.IS_SPENT
        if most:
            raise _Empty
        self._check_together(bounds)
        self._any_may_be_told = bool(bounds["told"][1])
        return bounds

    def _meet_the_spent(self) -> None:
        position, own = self.position, self._spent
        verdict = self.ask_who_keeps(own is not None, bool(own and own.is_late))
        ended = np.array([0 if own else len(position.history.ended)])
        self.together(lambda: position.world.all_reduce(ended, op="max"))
        if own:
            own.decide(*verdict)
        elif len(position.history.ended) < ended[0]:
            # Its donor has opened the last loop again, but others have gone on to the next.
            self.at_commit(self.give_up)

    def ask_who_keeps(self, is_leaving: bool, is_late: bool) -> tuple[bool, bool]:
        """See `spent`."""
        world, size = self.position.world, self.comm.replica_size or 1
        return self.together(
            lambda: spent.ask_who_keeps(world, size, self.present, is_leaving, is_late)
        )

    def _check_together(self, bounds: dict[str, tuple[int, int]]) -> None:
        history = self.position.history
        least, most = bounds["abandoned"]
        if history.abandoned > least:
            raise driftsum.ConfigError(
                f"this rank has left a loop early, and others have stayed. {USE_STOP}"
            )
        if least != most:
            raise driftsum.Aborted("another rank has left this loop alone")
        if bounds["least source"][0] < bounds["greatest source"][1]:
            raise driftsum.ConfigError(
                "the ranks have not all loaded the same checkpoint: this one is at iteration "
                f"{self.updates.value}. Have all load one folder, which no job is saving to"
            )
        if len(set(bounds["loop"])) > 1:
            raise driftsum.ConfigError(
                f"this rank is in {self.position.here}, and others are in another loop"
            )
        if bounds["hearsay"][0]:
            self.position.refusal = driftsum.ConfigError(
                "the ranks that ended the last loop early have all failed since, so that may have "
                f"been an exception, and not a `break`. {USE_STOP}"
            )
            raise self.position.refusal
        history.is_hearsay = False

    def together(self, calls: Callable[[], _Result]) -> _Result:
        """Makes calls of our own. If an abort cuts them short, it does so in the whole replica.

        Otherwise its ranks could go different ways, and make different calls in another library.
        """
        try:
            result = calls()
        except (driftsum.Aborted, driftsum.AgentLost):
            if self.agree:
                self.agree(np.zeros(1, np.int64))
            raise
        if self.agree:
            self.agree(have_all_heard := np.ones(1, np.int64))
            if not have_all_heard[0]:
                raise driftsum.Aborted("another rank of this replica has seen an abort")
        return result

    def drop(self, error: BaseException) -> None:
        """The script's code has raised, perhaps only because of a fault."""
        self.dropped = error
        self.sharded.reset()

    def blames_library(self, error: Exception) -> bool:
        """Whether a fault may have caused that error, by way of the other library.

        If so the caller must `drop` it. `stay_in_step` hands the state on, and raises it again.
        """
        is_foreign = isinstance(error, RuntimeError) and not isinstance(error, driftsum.Error)
        if self.agree and is_foreign:
            self._is_dropped_fatal = spent.has_lost_more(self.comm, self.policy.absent)
        return self._is_dropped_fatal

    def stay_in_step(self) -> None:
        """Follows all of the script's code whose errors may have been dropped."""
        error, self.dropped = self.dropped, None
        is_fatal, self._is_dropped_fatal = self._is_dropped_fatal, False
        if self.agree and self._group:
            with self._handing_on(), self._in_library():
                if error and is_fatal:
                    raise error
                inside.check_in_step(self._group, error)

    def conclude(self) -> bool:
        """Whether this rank has applied the attempt. With another library: all of its replica.

        A rank that is dropped just after its vote doesn't apply it. Should the others go on to
        `on_commit`, or leave the loop, their collectives in that library would meet the wrong ones.
        """
        self.stay_in_step()
        if not self.agree:
            return self.has_committed
        with self._handing_on():
            self.agree(bounds := np.array([self.has_committed, -self.has_committed], np.int64))
        self._is_split = bool(bounds[0] != -bounds[1])
        return bool(bounds[0])

    def _agree_or_note(self, array: npt.NDArray[np.int64]) -> None:
        if self._spent:
            self._spent.stand_in(array)
        elif self._agree:
            with self._in_library():
                self._agree(array)

    @contextlib.contextmanager
    def _in_library(self) -> Iterator[None]:
        try:
            yield
        except RuntimeError:
            self._has_library_failed = True
            raise

    @contextlib.contextmanager
    def _handing_on(self) -> Iterator[None]:
        try:
            yield
        except RuntimeError:
            if self._has_library_failed:
                self._hand_on()
            raise

    def _hand_on(self) -> None:
        """See `spent`."""
        position, self._has_library_failed = self.position, False
        is_of_use = position.has_state and not (position.is_torn or position.refusal)
        if is_of_use and self.may_have_heirs and not position.is_over(self.updates.value):
            self._spend(must_save=lambda: False)

    @property
    def may_have_heirs(self) -> bool:
        return self.comm._native.is_restarted() and self.comm.replica_size != self.comm.world_size

    def hand_on_between_loops(self) -> None:
        self._parted_with = self.position.heals
        self._spend(must_save=lambda: self._parted_with == self.position.heals)

    def _spend(self, must_save: Callable[[], bool]) -> None:
        def attempt() -> bool:
            with self.enter():
                self.join()
            return self.has_committed

        last, self._spent = self.current, spent.Spent(self.comm)
        try:
            self._spent.hand_on(attempt, must_save)
        finally:
            self.current, self._spent = last, None

    def _update(self) -> None:
        size, missing = self.comm.replica_size or 1, self.current.missing if self.current else []
        self.position.note_commit([it // size for it in missing[::size]])
        old_files.files.forget()
        if self.position.finals.is_untrimmed and not missing:
            self.position.finals.trim(self.number)
        for action in self._at_commit:
            action()

"""Runs a framework's own training loop as a `Replica`'s.

An adapter calls `begin` before a training step's first batch, and `commit` just before the
optimizer's step. What lies between is a body. What follows the commit are its *hooks*: the
optimizer's step, callbacks, logging and saving. The `Team` keeps faults out of the framework's own.
If one cuts the script's short, the step is made again: see `going_back`.

After an abort or a heal the framework is not where it should be. Then `Rewind` unwinds its loop,
and the adapter enters that again at `place`, as the framework does when it resumes.
"""

import abc
import contextlib
import enum
import functools
import io
import math
import sys
import warnings
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

import torch
from torch import nn
from torch.optim import Optimizer

import driftsum
from driftsum.torch._backend.policy import Phase
from driftsum.torch._frameworks import files
from driftsum.torch._frameworks.notice import Notice
from driftsum.torch._frameworks.numbers import Numbers
from driftsum.torch._frameworks.patching import patched
from driftsum.torch._frameworks.steered import ABORTED, COMMITTED, Standing, Steered
from driftsum.torch._frameworks.team import Team, join
from driftsum.torch._replica.attempts import Raised
from driftsum.torch._replica.position import THE_JOBS_FILE, WAIT, Loop
from driftsum.torch._replica.replica import Replica
from driftsum.torch._replica.resuming import copy_of
from driftsum.torch._replica.seeding import BODIES, RECORDS
from driftsum.torch._replica.training import is_fault
from driftsum.torch._state.carried import Stateful, gpus_of, unpickle
from driftsum.torch._state.digest import digest, number_of

# How long the end of training waits for a rank that is being restarted, other than rank 0.
_LAST_WAIT_S = 60


class Rewind(BaseException):
    """No `except Exception` in a framework or a script may stop it."""


class Stage(enum.IntEnum):
    START = enum.auto()
    STEP = enum.auto()
    VALIDATION = enum.auto()
    END = enum.auto()


class Place(NamedTuple):
    stage: Stage
    epoch: int = 0
    batch: int = 0
    """How many of the epoch's batches have been trained on."""

    def __str__(self) -> str:
        return f"the {self.stage.name.lower()} at batch {self.batch} of epoch {self.epoch}"


class Progress(abc.ABC):
    """What a framework keeps besides the model, the optimizer and the schedulers.

    A heal carries it. It isn't compared between ranks, since it holds times too.
    """

    numbers: Numbers | None = None

    @abc.abstractmethod
    def save(self) -> Any: ...

    @abc.abstractmethod
    def load(self, saved: Any, place: Place) -> None:
        """It may run the hooks of an epoch's start. The heal undoes their effect on the model."""

    @abc.abstractmethod
    def note(self, place: Place) -> Callable[[], object]:
        """Before a body. Gives a function that undoes it."""

    @abc.abstractmethod
    def log_late(self, record: Any) -> None:
        """Rank 0 was out when the others gave this to `Driver.log`."""

    @abc.abstractmethod
    def resize(self, place: Place, batch: int) -> Place:
        """After `load`, if the job had another number of ranks. Gives the place to go on from.

        By `batch`, the present ranks would have read as many rows of the epoch.
        """

    def follow_model(self) -> None:
        """After a heal or a final state has loaded the model, which follows `load`."""
        return None

    def resume_anew(self, place: Place) -> int | None:
        """Follows the load of an automatic checkpoint, whose place the script may overrule.

        It may have named a later checkpoint, or ask for more than the training that had ended. Then
        this gives the number of steps from which training starts, as at the framework's own resume.
        """
        return None

    def save_unseen(self) -> Any:
        """As `save`, where there is neither a heal nor a checkpoint for the script to hear of."""
        return self.save()

    def save_on_trial(self) -> Any:
        """Once, as training begins, to see whether a heal could carry it."""
        return self.save_unseen()

    def has_hooks(self) -> bool:
        """Whether code of the script's may follow the optimizer's step."""
        return True

    def replays(self, place: Place) -> bool:
        """Whether this rank has yet to run the first lines of the epoch that the job is in."""
        return False

    def forget_epoch(self) -> None:  # noqa: B027
        """It must run those again."""

    def wants_stop(self) -> bool:
        """Whether the script has asked the framework to end its loop early."""
        return False

    def without_stop(self) -> contextlib.AbstractContextManager[None]:
        """Hides that wish from `save`."""
        return contextlib.nullcontext()

    def batch_size(self) -> int:
        """The rows in one rank's batch, or 1 if that isn't known."""
        return 1

    def meet(self, team: Team, purpose: str) -> None:
        """The last exchange before an attempt, and so before a heal copies one rank's progress."""
        team.exchange(purpose)


class Driver(Replica):
    _training_class = Steered
    _training: Steered

    def __init__(
        self,
        model: nn.Module,
        optimizer: Optimizer,
        state: Sequence[Stateful],
        progress: Progress,
        *,
        steps: int,
        seed: int = 0,
        has_skipped_checkpoint: bool = False,
    ) -> None:
        """`steps` is how many the model has had, by the framework's own checkpoint."""
        self.team = join()
        self.team.milestones.begin_training()
        super().__init__(model, optimizer, update=lambda: None, state=state, check_loader=False)
        self.place = Place(Stage.START)
        self.seed = seed
        """For shuffling. After the start, all ranks have the first one's."""
        self.is_in_body = self.is_over = False
        self._progress, self._policy = progress, self._attempts.policy
        self._undo: Callable[[], object] = lambda: None
        self._is_open = self._was_healed = self._was_resized = self._validates_with_all = False
        # A training step that has needed a rank that is out.
        self._step_for_all: Place | None = None
        # See `_keep_before_stop`.
        self._unstopped: list[Any] | None = None
        self.notice = Notice()
        # What a heal has brought, until the framework's loop has been entered with it.
        self._loaded = b""
        # The records that rank 0 may lack, and how many there have been in the job and here.
        self._unlogged: list[Any] = []
        self._records = self._own_records = 0
        # How many records there have been since the last body began.
        self._in_step = 0
        self._attempts.updates.value = steps
        # DDP has been told not to, so that no rank is needed for the set-up.
        self._initial.are_spread = steps > 0 or self.count == 1 or self._attempts.number > 1
        is_own = not self._initial.are_spread
        self._own_weights = number_of([digest(it) for it in model.parameters() if is_own])
        self._began_apart = False
        self._checks.habits.framework_steps = True
        if self.count == 1:
            # Accelerate wraps no DDP round it, so nothing says which `backward()` is the last.
            self._body.gradients.eager = False
        self._healing.framework, self._going_back.has_hooks = self, progress.has_hooks()
        self._attempts.comm._hooks.hand_on = self._hand_on
        self._training.replays = lambda: progress.replays(self.place)
        self.team.on_rank_0 = lambda: self._unlogged.clear()
        if self._position.has_state:
            self._check_progress()
        else:
            self._training.standing = Standing.UNRESUMED if has_skipped_checkpoint else Standing.NEW
        self._loop = self._start(sys.maxsize, "framework", None)

    @property
    def has_state(self) -> bool:
        is_whole = self._position.has_state and not self._position.is_torn
        return is_whole and self._training.standing >= Standing.CUT_OFF

    @property
    def has_logged(self) -> bool:
        """Whether the logs have the next record already, since its step is being made again."""
        return self._in_step < self._position.history.logged

    def drive(self, go_on: Callable[[Place], object]) -> None:
        """`go_on` runs the framework's loop from a place to its end."""
        while not self.is_over:
            try:
                with patched(self.team, repeat_step=self._repeat_step):
                    if self.place.stage is Stage.START:
                        self.start()
                    if self.place.stage is not Stage.END:
                        go_on(self.place)
                    self.finish()
            except Rewind:
                pass
            except BaseException as error:
                if not self._drops(error):
                    self._hand_on(error)
                    self._fail(error)
                    raise

    def start(self) -> None:
        """A replacement learns here where the job is."""
        self.begin(self.place)
        self.seed = self.team.broadcast(self.seed)
        weights = set(self.team.gather_objects(self._own_weights))
        self._began_apart = len(weights) > 1 and not self.iteration
        self.commit()
        self.keep_step()
        self._restart_if_misled()

    def begin(self, place: Place) -> None:
        """Opens a body, or raises `Rewind` if a heal has brought this rank elsewhere."""
        assert not self.is_in_body, "an adapter commits each body before the next"
        self._policy.results.begin(None)
        self._end_replay()
        if is_stopping := self._progress.wants_stop():
            self._position.before_stop = self._position.before_stop or self._unstopped
        self._unstopped = None
        if not self._is_open:
            if self._progress.numbers and not self.team.is_aside:
                self._progress.numbers.share()
            self._progress.meet(self.team, str(place))
            if self.team.is_cut_off:
                self._training.standing = min(self._training.standing, Standing.CUT_OFF)
            self._go_to(place)
            with self.notice.safe():
                self._advance()
        if self._was_healed or self.is_over:
            self._was_healed, self._loaded = False, b""
            raise Rewind
        if self._was_resized and place != self.place:
            # With today's ranks the epoch, or the training, has ended before that place.
            self.begin(self.place)
            self.commit()
            return self.begin(place)
        if place != self.place:
            raise driftsum.ConfigError(
                f"this rank has come to {place}, and the job to {self.place}"
            )
        if not is_stopping and place.stage is not Stage.END:
            self._keep_before_stop()
        files.cancel_earlier_drafts()
        self.is_in_body, self._policy.phase = True, Phase.BODY
        self._undo = self._progress.note(place)
        self._going_back.on_back = functools.partial(self._return, place, self._undo)
        self._in_step = 0
        self.seed_body()
        self.team.regroup(lambda: self._attempts.present)

    def commit(self) -> None:
        """Raises `Rewind` after an abort."""
        if not self.is_in_body:
            raise driftsum.ConfigError(
                "the optimizer has been stepped, or has called its closure, twice for one batch. "
                "Only one step can follow a commit"
            )
        if self._progress.numbers and self.place.stage is Stage.STEP:
            self._progress.numbers.end_step()
        if self._advance() != COMMITTED:
            raise Rewind
        self._was_resized = False
        if self._began_apart and self.iteration == 1 and self._position.history.teachers_differ:
            raise driftsum.ConfigError(
                "the ranks have built different weights, and use a frozen module that differs too. "
                "They get rank 0's only as training begins, so a copy from before is each rank's "
                "own. Seed all ranks alike until the model is built"
            )

    def seed_body(self) -> None:
        self._seeding.seed(BODIES if self._training.trains else RECORDS, self.iteration)

    def keep_step(self) -> None:
        """The script goes on to lines from which it can't be led back to the last step."""
        self._going_back.is_firm = True

    def end_epoch(self) -> None:
        """The next one's first hooks may set what no undo takes back. So the ranks meet first."""
        if self._can_repeat:
            self.team.exchange("the end of an epoch")
            if 0 in self.team.lost:
                self._repeat_step()
            self.keep_step()

    def seed_epoch(self, epoch: int) -> None:
        """Precedes an epoch's first hooks, whose draws and results a replacement must get too."""
        self.end_epoch()
        self._policy.results.begin(f"epoch {epoch} of Replica {self._attempts.number}")
        self._seeding.seed(RECORDS + self._attempts.number, epoch)
        self.team.replayers.has_begun = True

    def finish(self) -> None:
        self.begin(Place(Stage.END))
        self.stop()
        self.commit()
        self.keep_step()
        self._advance()
        assert self.is_over, "the ranks have agreed to stop"

    def give_up_if_aborted(self) -> None:
        """Under `drive`, it saves computing the rest of a body."""
        attempt = self._attempts.current
        if self.is_in_body and attempt and attempt._attempt.poll_aborted():
            raise driftsum.Aborted("a rank has been lost")

    def run_in_vain(self) -> Callable[[], None]:
        """After a `Rewind` that the script can't follow at once. Gives a function for when it has.

        That puts the state back. The lines after a finished loop are not in vain.
        """
        undo, phase = self._training.begin(), self._policy.phase
        kept = None if self.is_over else copy_of(self._shared.save())
        is_regrouped = not self.team.is_aside
        self.team.stand_aside()
        self._policy.phase = Phase.BEHIND

        def end() -> None:
            undo.restore()
            if kept:
                self._shared.load(kept)
            self._policy.phase = phase
            if is_regrouped:
                self.team.regroup(self._attempts.present.copy)

        return end

    def log(self, record: Any) -> None:
        """Only rank 0 writes a framework's logs. The others keep what it may miss."""
        if self.is_in_body or self.team.is_aside:
            return
        was_logged, self._in_step = self.has_logged, self._in_step + 1
        if was_logged:
            return
        self._unlogged.append(record)
        self._own_records = self._records = self._records + 1
        if self.team.ranks[0] == self.team.rank != 0 and not self.team.is_cut_off:
            print(f"rank 0 is out, and has yet to log {record}", flush=True)

    def log_the_rest(self) -> None:
        """After the loop. If rank 0 has not come back, the first rank stands in for it."""
        if self.team.ranks[0] == self.team.rank and not self.team.is_aside:
            for record in self._unlogged:
                self._progress.log_late(record)

    @contextlib.contextmanager
    def hook(self) -> Iterator[None]:
        """Round a hook of the script's, whose own `torch.distributed` calls a fault may fail.

        A hook that is cut short may skip a change of the weights. So that is allowed only where
        `max_missing` lets them differ from an undisturbed run's.
        """
        try:
            yield
        except Exception as error:
            if self.is_in_body or self._policy.hook_needs_all or not is_fault(error):
                raise
            warnings.warn(f"a lost rank has cut a hook short: {error!r}", stacklevel=1)

    def state_dict(self) -> bytes:
        if self._was_healed and self._loaded:
            return self._loaded
        if not (self._attempts.undo and self._attempts.comm._native.saves_to_file()):
            return self._pack(self._progress.save())
        # The rank waits in its vote. Only a training step can be put back, and so be applied.
        redo = self._progress.note(self.place) if self._training.trains else lambda: None
        self._undo()
        try:
            return self._pack(self._progress.save())
        finally:
            redo()

    def _pack(self, progress: Any) -> bytes:
        sizes = self.team.world_size, self._progress.batch_size()
        place = [int(self.place.stage), *self.place[1:], *sizes]
        own = place, self.seed, self._records, self._unlogged
        torch.save([*own, progress], file := io.BytesIO())
        return file.getvalue()

    def load_state_dict(self, data: bytes) -> None:
        loaded = unpickle(data, next(iter(gpus_of(self._model)), None))
        # Earlier releases have not stored the number of ranks, or the batch size.
        (stage, epoch, batch, *sizes), self.seed, self._records, self._unlogged, saved = loaded
        self._go_to(Place(Stage(stage), epoch, batch))
        self._was_healed, self._training.standing = True, Standing.SOUND
        self._loaded = data
        phase, self._policy.phase = self._policy.phase, Phase.BEHIND
        try:
            first = self._records - len(self._unlogged)
            for number, record in enumerate(self._unlogged, first):
                if self.team.rank == 0 and number >= self._own_records:
                    self._progress.log_late(record)
            self._own_records = self._records
            self._progress.load(saved, self.place)
            if sizes and sizes[0] != self.team.world_size:
                self._was_resized = True
                if self.place.stage in (Stage.STEP, Stage.VALIDATION):
                    present = self.team.world_size, self._progress.batch_size()
                    batch = batch * math.prod(sizes) // math.prod(present[: len(sizes)])
                    self._go_to(self._progress.resize(self.place, batch))
        finally:
            self._policy.phase = phase

    def _heal(self, saved: list[Any]) -> None:
        super()._heal(saved)
        self._progress.follow_model()
        position, number = self._position, self._attempts.number
        is_resuming = position.source == THE_JOBS_FILE and not position.has_committed
        if not is_resuming or (position.job or position.here).replica != number:
            return
        if (steps := self._progress.resume_anew(self.place)) is not None:
            position.forget(number)
            position.history.starts[number] = self._attempts.updates.value = steps
            position.source = number_of([steps])
            self._go_to(Place(Stage.START))

    def _end_replay(self) -> None:
        """If this rank may have read half a file there, it replays again in a later attempt."""
        is_right = self.team.replayers.end()
        if not (is_right or self.team.rank == 0 or self._policy.may_lose_replicas):
            self._progress.forget_epoch()
            self._advance(driftsum.Aborted("a barrier of a replay has lacked a rank"))
            self._was_healed = True

    def _restart_if_misled(self) -> None:
        """All ranks have the state now, so a new process can replay this one's lines."""
        lost, self.team.unawaited = sorted(self.team.unawaited), set()
        is_restarted = self._attempts.comm._native.is_restarted()
        if lost and is_restarted and not self._policy.may_lose_replicas:
            raise driftsum.Incomplete(
                f"a barrier before this training opened without ranks {lost}, so this process may "
                "have read what they had half written. Its replacement reads that again",
                ranks=lost,
            )

    def _keep_before_stop(self) -> None:
        """By the time that a stop shows, the framework has left its loop and run further hooks."""
        if self._attempts.may_be_told_to_end and not self._position.before_stop:
            # A signal's handler may have asked during the wait to enter.
            with self._progress.without_stop():
                self._unstopped = self._healing.copy_for_a_file()

    def _check_progress(self) -> None:
        try:
            unpickle(self._pack(self._progress.save_on_trial()))
        except Exception as error:
            raise driftsum.ConfigError(
                "a replacement could not take the callbacks' state. It may hold only tensors, "
                f"NumPy arrays, numbers and strings, in plain containers. The cause: {error!r}"
            ) from error

    def _go_to(self, place: Place) -> None:
        self.place, training = place, self._training
        training.place, training.trains = number_of(place), place.stage is Stage.STEP
        validates = place.stage is Stage.VALIDATION
        training.needs_all = self._validates_with_all if validates else place == self._step_for_all

    def _advance(self, error: Exception | None = None) -> int | None:
        """Runs `Replica`'s loop up to its next pause, and says which that is."""
        self.team.stand_aside()
        self.is_in_body = self._is_open = False
        pause = self._loop.throw(error) if error else next(self._loop, None)
        self._policy.hooks_follow_commits = pause == COMMITTED
        if pause is None:
            self.is_over = True
            self._await_the_rest()
        elif pause == COMMITTED:
            self._policy.phase, self._policy.disturbed = Phase.ON_COMMIT, False
        else:
            # Until `begin`, this rank may run lines of the script that the others don't.
            self._policy.phase, self._is_open = Phase.BEHIND, pause != ABORTED
        self.team.replayers.ranks = self._training.replayers if self._is_open else []
        if pause == ABORTED:
            self._undo()
        elif not self._is_open and self._position.has_state:
            self.team.regroup(self._attempts.present.copy)
        self._undo = lambda: None
        return pause

    def _await_the_rest(self) -> None:
        """Scripts leave their last save to rank 0, and a launcher forgives a rank that is out."""
        native, position = self._attempts.comm._native, self._position
        seconds = _LAST_WAIT_S if 0 in self._attempts.present else native.timeout_s()
        absent = self.wait_for_all(seconds if native.is_restarted() else 0)
        position.shortfall = None
        if 0 in absent and native.is_restarted() and position.has_state:
            position.shortfall = driftsum.Incomplete(
                "rank 0 has not come back by the end of training, so whatever only it saves is "
                "missing. `timeout` must cover its start",
                ranks=[0],
            )

    def _keep_final(self, loop: Loop, progress: bytes = b"") -> None:
        """The script goes on only after `_await_the_rest`."""
        if loop.kind == WAIT:
            super()._keep_final(loop, self._pack(self._progress.save_unseen()))

    def _take_final(self, state: list[Any], progress: bytes) -> None:
        saved = unpickle(progress, next(iter(gpus_of(self._model)), None))[-1]
        self._progress.load(saved, Place(Stage.END))
        super()._take_final(state, progress)
        self._progress.follow_model()

    @property
    def _can_repeat(self) -> bool:
        back = self._going_back
        return self._policy.hook_needs_all and not back.is_firm and back.is_possible

    def _is_cut_short(self, error: BaseException | None) -> bool:
        if not (isinstance(error, Exception) and self._policy.hook_needs_all):
            return False
        return bool(is_fault(error) or self._policy.disturbed or self.team.lost)

    def _repeat_step(self) -> None:
        if self._can_repeat:
            self._go_back()
            raise Rewind

    def _go_back(self) -> None:
        self.team.part()
        self._going_back.go()

    def _return(self, place: Place, undo: Callable[[], object]) -> None:
        self.team.stand_aside()
        self._policy.phase, self._policy.hooks_follow_commits = Phase.BEHIND, False
        self._go_to(place)
        undo()
        history = self._position.history
        history.logged = max(history.logged, self._in_step)
        self._was_healed, self._loaded, self._training.standing = True, b"", Standing.SOUND

    def _hand_on(self, error: BaseException | None) -> None:
        """This process is ending. New ones can make its last step again, if they get the state."""
        is_restarted = self._attempts.comm._native.is_restarted()
        if is_restarted and self._is_cut_short(error) and self._going_back.is_possible:
            with contextlib.suppress(driftsum.Error):
                self._go_back()
                self._training.hand_on()

    def _drops(self, error: BaseException) -> bool:
        """Whether a fault may have caused the error of a step, which is then made again."""
        if self._is_cut_short(error) and self._can_repeat:
            self._go_back()
            return True
        if not (self.is_in_body and isinstance(error, Exception)):
            return False
        lacks_ranks = isinstance(error, driftsum.Incomplete) and is_fault(error)
        if lacks_ranks and self.place.stage is Stage.VALIDATION and self._policy.absent:
            self._validates_with_all = True
        elif lacks_ranks and self._policy.absent:
            self._step_for_all = self.place
        elif not self._attempts.is_aborted:
            return False
        self._advance(driftsum.Aborted(repr(error)))
        return True

    def _fail(self, error: BaseException) -> None:
        self.is_in_body, self.is_over = False, True
        self._policy.hooks_follow_commits = False
        self.team.cut_off()
        with contextlib.suppress(Raised):
            self._loop.throw(Raised(error))
        if self.has_state:
            self.team.leave()

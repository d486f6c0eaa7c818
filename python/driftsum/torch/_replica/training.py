"""The training loop: in each attempt a body, and after each commit an update and `on_commit`."""

import contextlib
import functools
import time
import warnings
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass

from torch import nn
from torch.optim import Optimizer

import driftsum
from driftsum.torch._backend.policy import Phase
from driftsum.torch._replica import batch_seeds, direct_calls, leaving
from driftsum.torch._replica.attempts import IDLE_S, Attempts, Raised
from driftsum.torch._replica.body import Body
from driftsum.torch._replica.checks import Checks
from driftsum.torch._replica.comparison import Comparison
from driftsum.torch._replica.following import Following
from driftsum.torch._replica.going_back import GoingBack, KeptWeights
from driftsum.torch._replica.initial_weights import InitialWeights
from driftsum.torch._replica.position import TRAIN
from driftsum.torch._replica.saving import Saving
from driftsum.torch._replica.seeding import BODIES, Seeding
from driftsum.torch._state.carried import Modes
from driftsum.torch._state.undo import Undo

_FAULTS = (driftsum.Incomplete, driftsum.Aborted, driftsum.AgentLost)
# How many of a loop's first bodies the costly checks watch, besides those that are compared.
_WATCHED = 2


def is_fault(error: BaseException) -> bool:
    """Whether a lost rank or agent has caused it, and no mistake of the script's."""
    return isinstance(error, _FAULTS) and not isinstance(error, driftsum.ConfigError)


@dataclass(frozen=True)
class Commit:
    """An iteration that has committed, and that this rank has applied."""

    iteration: int
    """The number that `Replica.iterations` gave for it."""
    replicas: list[int]
    """The replicas whose gradients are in it, ascending."""


@dataclass(kw_only=True)
class Training:
    attempts: Attempts
    model: nn.Module
    optimizer: Optimizer
    update: Callable[[], object]
    on_commit: Callable[[Commit], object] | None
    begin: Callable[[], Undo]
    """Notes all that an aborted body must leave as it was."""
    fence: Callable[[], None]
    """Waits for the collectives that the script has started."""
    body: Body
    checks: Checks
    comparison: Comparison
    initial: InitialWeights
    saving: Saving
    seeding: Seeding
    going_back: GoingBack
    following: Following | None = None
    drops_errors = True
    """Whether the loop's caller can catch a body's errors. A `for` loop can't."""

    def loop(self, count: int, name: str, function: object) -> Generator[int, None, None]:
        """`function` is the body that `run` calls, or None for a `for` loop."""
        attempts, policy = self.attempts, self.attempts.policy
        batch_seeds.count_loaders_anew()
        with (
            attempts.loop(TRAIN, name, count, function),
            self.checks.habits.loop(lambda: attempts.updates.value),
            self.seeding.loop(),
            self.following.loop() if self.following else contextlib.nullcontext(),
        ):
            exits, updates, policy.is_in_loop = leaving.Leaving(attempts), 0, True
            try:
                while attempts.go_on() and not attempts.position.refusal:
                    # If the script has left a body, further attempts decide what follows.
                    with contextlib.suppress(GeneratorExit):
                        updates += yield from self._attempt(count, updates, exits)
                    exits.after_attempt()
            except BaseException as error:
                # The script has gone from the loop, and can't be given an exception any more.
                if not exits.has_left:
                    raise
                exits.give_up(error)
                if not isinstance(error, Exception):
                    raise
            finally:
                policy.is_in_loop = False
            # A replacement has none either. A step after the loop would apply them again.
            self.optimizer.zero_grad()
            self.going_back.forget()
        yield from self._break_again()

    def _break_again(self) -> Iterator[int]:
        """A flag that the script set as it left the loop may choose the calls that it now replays.

        So a process that is behind runs that body too, if that takes no other rank.
        """
        attempts, position = self.attempts, self.attempts.position
        loop, is_alone = position.here, not position.has_state and attempts.comm.replica_size == 1
        is_plain = loop in position.history.plain_breaks
        position.follows_a_break |= is_plain
        if is_alone and is_plain and repr(loop) in attempts.policy.results.kept:
            attempts.policy.results.begin(None)
            calls = direct_calls.left_out(attempts.comm, attempts.policy)
            with self.seeding.loop(), calls, contextlib.suppress(GeneratorExit):
                self.seeding.seed(BODIES, attempts.updates.value)
                attempts.policy.is_in_loop = True
                yield attempts.updates.value
            attempts.policy.is_in_loop = False
            self.body.clear_gradients()
            attempts.close_loop()

    def _attempt(
        self, count: int, updates: int, exits: leaving.Leaving
    ) -> Generator[int, None, bool]:
        """Says whether it has updated the model. `updates` counts those of this loop."""
        attempts, position = self.attempts, self.attempts.position
        undo = raised = None
        is_whole = wanted_stop = False
        try:
            with attempts.enter():
                is_last = attempts.updates.value == count - 1
                if (is_watched := self._agree_on_a_body(is_last, updates, exits)) is not None:
                    undo, wanted_stop = self.begin(), position.history.wants_stop
                    attempts.undo = undo
                    self.seeding.seed(BODIES, attempts.updates.value)
                    exits.note_body()
                    try:
                        with self._round_body(undo, is_last, is_watched):
                            self.going_back.note_body()
                            calls = attempts.policy.all_calls
                            with undo.watching():
                                yield attempts.updates.value
                    except GeneratorExit:
                        exits.leave(is_plain=calls == attempts.policy.all_calls)
                    except Raised as error:
                        raised = error
                        leaving.leave_by(error.error, attempts)
                    else:
                        self.checks.habits.check_optimized()
                        self._put_stop_off(wanted_stop)
                        attempts.at_commit(self._apply)
                        attempts.at_commit(attempts.keep_body)
                        attempts.at_commit(self.going_back.note_commit)
                        is_whole = True
                        attempts.can_hide_body = self._can_hide_body()
        finally:
            if undo and not (is_whole and attempts.has_committed):
                position.history.wants_stop = wanted_stop
        if raised:
            raise raised
        self.comparison.raise_if_diverged()
        if attempts.has_committed:
            self.initial.raise_if_lost()
        if attempts.conclude() and is_whole:
            self.checks.after_update()
            # Other ranks may have one. A framework's hooks come later.
            if self.on_commit or type(self) is Training:
                self.going_back.run_hook(self._call_on_commit)
            attempts.stay_in_step()
        if is_whole and attempts.has_committed:
            self.seeding.keep_broadcast_seed()
        return is_whole and attempts.has_committed

    @contextlib.contextmanager
    def _round_body(self, undo: Undo, is_last: bool, is_watched: bool) -> Iterator[None]:
        checks = self.checks.round_body(is_watched)
        stand_ins = direct_calls.with_stand_ins(self.attempts.comm, self.attempts.policy)
        with (
            self.body.run(undo, is_last, checks, may_stop=type(self) is Training),
            contextlib.nullcontext() if self.drops_errors else stand_ins,
        ):
            yield

    def _put_stop_off(self, wanted_stop: bool) -> None:
        """The body's `stop()` takes effect with the commit, so no save in the vote has it."""
        history = self.attempts.position.history
        if history.wants_stop:
            history.wants_stop = wanted_stop
            self.attempts.at_commit(lambda: setattr(history, "wants_stop", True))

    def _can_hide_body(self) -> bool:
        return True

    def _join(self, **votes: int) -> dict[str, tuple[int, int]] | None:
        """A subclass may add votes of its own, and give None to leave the attempt empty."""
        bounds = self.attempts.join(**votes, **self.going_back.votes())
        return None if self.going_back.decide(bounds) else bounds

    def _agree_on_a_body(self, is_last: bool, updates: int, exits: leaving.Leaving) -> bool | None:
        """Says whether the costly checks watch the attempt's body, or None if it has no body."""
        attempts = self.attempts
        bounds = self._join(
            stops=attempts.position.history.wants_stop,
            updates=updates,
            saves=self.comparison.has_saved,
            **exits.votes(),
            **self.seeding.votes(),
            **self.body.own_buffers.votes(),
            **(self.following.votes() if self.following else {"follows": 0, "awaits": 0}),
        )
        if bounds is None:
            return None
        self.seeding.hear(bounds)
        self.body.own_buffers.hear(bounds)
        if exits.decide(bounds):
            return None
        is_full = attempts.updates.value >= attempts.position.here.until
        if self.following:
            self.following.hear(bounds)
            if (is_full or bounds["stops"][1]) and self.following.delays_end(bounds):
                time.sleep(IDLE_S)
                return None
        if is_full:
            attempts.at_commit(attempts.end_loop)
            return None
        self.checks.habits.check_optimized()
        self.checks.habits.check_model()
        stops, (fewest, most) = bounds["stops"][1], bounds["updates"]
        # A loop's last iteration is compared, unless the loop has no other.
        is_due = self.comparison.is_due() or bool(stops or (is_last and most))
        if (is_due or bounds["saves"][1]) and self.comparison.differs():
            return None
        if stops:
            attempts.at_commit(attempts.end_loop)
            # A framework's loop always ends so.
            if type(self) is Training:
                attempts.at_commit(lambda: setattr(attempts.position, "follows_a_break", True))
            return None
        if attempts.updates.value == 0 and self.initial.are_awaited():
            time.sleep(IDLE_S)
            return None
        self.body.renew_own_buffers()
        attempts.keep_agreement()
        return is_due or fewest < _WATCHED

    def _apply(self) -> None:
        attempts = self.attempts
        attempts.sharded.reshard()
        with attempts.position.changing_state():
            # No undo could take half an update back.
            attempts.keep_body()
            with self.checks.round_update():
                self.update()
            attempts.updates.value += 1
            # A later loop may make an iteration before the same signal stops it too.
            if not attempts.may_be_told_to_end:
                attempts.position.before_stop = None
            self.saving.note_modes()

    def _call_on_commit(self) -> bool:
        if not self.on_commit:
            return True
        attempts, policy, modes = self.attempts, self.attempts.policy, Modes(self.model)
        policy.hooks_follow_commits = self.going_back.is_possible
        if self._may_swap_weights() and not policy.hooks_follow_commits:
            self._weights.keep()
        policy.phase, policy.disturbed = Phase.ON_COMMIT, False
        try:
            with self.checks.habits.on_commit():
                self.on_commit(Commit(attempts.updates.value - 1, attempts.present))
            self.fence()
        except Exception as error:
            if not (is_fault(error) or policy.disturbed or attempts.blames_library(error)):
                raise
            warnings.warn(f"a lost rank has cut on_commit short: {error!r}", stacklevel=1)
            attempts.drop(error)
            modes.restore()
            if self.going_back.is_possible:
                self.going_back.go()
            elif not policy.hooks_follow_commits:
                self._weights.restore()
            return False
        finally:
            policy.phase, policy.hooks_follow_commits = Phase.BETWEEN, False
        return True

    def _may_swap_weights(self) -> bool:
        """Whether `on_commit` is the script's, and a lost rank could cut it short."""
        return type(self) is Training and self.attempts.comm.world_size > 1

    @functools.cached_property
    def _weights(self) -> KeptWeights:
        return KeptWeights(self.attempts, self.model.parameters)

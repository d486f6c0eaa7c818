"""Training that a replica can drop out of, and come back to."""

import contextlib
import functools
import inspect
import logging
import sys
import time
import warnings
import weakref
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, cast

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed.tensor import DTensor
from torch.nn.parallel import DistributedDataParallel

import driftsum
from driftsum.torch._backend import inside, memory
from driftsum.torch._backend.channel import as_bytes
from driftsum.torch._backend.context import Context
from driftsum.torch._backend.device_backend import ours
from driftsum.torch._backend.group import ProcessGroup
from driftsum.torch._backend.hook import average_hook
from driftsum.torch._backend.policy import Phase
from driftsum.torch._backend.registration import context
from driftsum.torch._checkpoint.contents import Contents
from driftsum.torch._checkpoint.folder import Folder
from driftsum.torch._checkpoint.leftovers import Leftovers
from driftsum.torch._checkpoint.roll_call import RollCall
from driftsum.torch._checkpoint.save import Checkpoints
from driftsum.torch._checkpoint.turns import Turns
from driftsum.torch._replica import batch_seeds, pipelines, refusals
from driftsum.torch._replica.fsdp import ShardedModules
from driftsum.torch._replica.gradients import Gradients, runs
from driftsum.torch._replica.guard import Guard
from driftsum.torch._replica.initial_weights import InitialWeights
from driftsum.torch._replica.position import WAIT, doubtful_exit, followed_failure, position_in
from driftsum.torch._replica.update import DefaultUpdate, clear_scalers
from driftsum.torch._state.carried import (
    Modes,
    SharedState,
    Stateful,
    Undo,
    gpus_of,
    has_values,
    local,
    write,
)
from driftsum.torch._state.digest import Comparison

# How long `wait_for_all` sleeps between its iterations.
_IDLE_S = 0.05
# How long a rank that leaves a body early waits for all others to do so, before it aborts. Any time
# gives the right state. The wait only spares a slower rank the stand-ins of an abort.
_LEAVING_S = 3.0
_FAULTS = (driftsum.Incomplete, driftsum.Aborted, driftsum.AgentLost)


@dataclass(frozen=True)
class Commit:
    """An iteration that has committed, and that this rank has applied."""

    iteration: int
    """The number that `Replica.iterations` gave for it."""
    replicas: list[int]
    """The replicas whose gradients are in it, ascending."""


class _Raised(BaseException):
    """Tells the loop that the body of `run` has raised."""

    def __init__(self, error: BaseException) -> None:
        self.error = error


class _Count:
    """A number that all replicas share."""

    value = 0

    def state_dict(self) -> int:
        return self.value

    def load_state_dict(self, value: int) -> None:
        self.value = value


class Replica:
    """Keeps a model and its optimizer the same in all replicas, whichever of them fail::

        replica = Replica(model, optimizer)
        for iteration in replica.iterations(10_000):
            loss(model(batch(iteration, comm.rank))).backward()

    Each pass of the loop is a transaction. The body computes gradients, and the update is applied
    only if the iteration commits. A rank that was dropped or restarted first takes the state of a
    rank that holds the same shard.

    The model may be plain, wrapped in DDP, or sharded. HSDP averages its own gradients across
    replicas. The replica does so for all other parameters, and `backward()` returns with that done.

    What it can't keep right, it refuses in the first iteration. And it compares the replicas now
    and then, and raises `driftsum.Diverged` if they differ.

    Args:
        update: applies the gradients. By default it steps the optimizer, and then the schedulers in
            `state`, with any `GradScaler` there. It may depend only on the gradients and the shared
            state, and makes no call.
        state: whatever else all replicas share, such as schedulers.
        on_commit: runs after each update. Log, evaluate and save checkpoints here.
        partial_sums: lets gradients depend on a `SUM` across replicas, which lacks those that are
            out. Otherwise that is refused, since the script may divide by the number of all.
        compare_every: how many iterations may pass between two comparisons of the replicas.
        check_loader: refuses a body that reads from a DataLoader, which a replacement would start
            again. Turn it off if the script finds its place in the data by itself.
        bucket_bytes: about how many bytes of gradients each step carries.
        comm: the job, from `driftsum.init`, if `torch.distributed` knows only this one replica.
    """

    def __init__(
        self,
        model: nn.Module,
        optimizer: torch.optim.Optimizer,
        *,
        update: Callable[[], object] | None = None,
        state: Sequence[Stateful] = (),
        on_commit: Callable[[Commit], object] | None = None,
        partial_sums: bool = False,
        compare_every: int = 200,
        check_loader: bool = True,
        bucket_bytes: int = 25 << 20,
        comm: driftsum.Communicator | None = None,
    ) -> None:
        self._context = Context(comm) if comm else context()
        is_apart = comm is not None
        self._comm = comm = self._context.comm
        if not (size := comm.replica_size):
            raise driftsum.ConfigError(
                "Replica needs to know how many ranks hold one copy of the model. Call "
                "init_process_group(replica_size=...), with 1 unless the model is sharded"
            )
        if compare_every < 1:
            raise driftsum.InvalidArgument(f"compare_every must be 1 or more, not {compare_every}")
        self.index = comm.replica
        """Which replica this rank is in."""
        self.count = comm.world_size // size
        """How many replicas the job has."""
        self.present = list(range(self.count))
        """The replicas that take part in the current attempt, or did in the last, ascending."""

        self._sharded = ShardedModules(model)
        self._sharded.reshard()
        refusals.check_stages(model, size)
        refusals.check_optimizer(optimizer, model, state)
        self._model, self._optimizer = model, optimizer
        default = DefaultUpdate(optimizer, state)
        self._update, self._on_commit = update or default, on_commit
        # A checkpoint makes the model's updates more than the job's commits.
        self._updates = _Count()
        self._state = list(state)
        self._others: list[Stateful] = [self._updates, *state]
        self._position = position_in(comm)
        self._policy = self._context.policy
        self._partial_sums, self._compare_every = partial_sums, compare_every

        self.group = _own_group(size, is_apart)
        """The ranks of this replica, if `torch.distributed` has been started."""
        self._agree = None
        if self.group and size > 1 and None in ours(self.group):
            self._agree = functools.partial(inside.minimum, self.group)
        peers = range(comm.shard, comm.world_size, size)
        self._peers = ProcessGroup(self._context, peers, "replica's peers")

        if not inside.uses_another_library():
            memory.offer_to_fsdp(model)
        if self._policy.may_lose_replicas and not is_apart:
            self._sharded.average_over_present(self._policy)
        self._shares_buffers = self._take_over_ddp(model, size)
        parameters = list(model.parameters())
        averaged = [it for it in parameters if not refusals.spans_replicas(it, size)]
        self._bucket_bytes = bucket_bytes
        self._clearing, self._replays = refusals.Clearing(model), refusals.Replays(averaged)
        self._gradients = Gradients(averaged, self._peers, bucket_bytes, self._replays.watch)
        self._shared = SharedState(model, [optimizer, *self._others, self._policy.seed_broadcast])
        self._position.models.append(weakref.ref(model))
        self._number = len(self._position.models)
        self._initial = InitialWeights(comm, model, self._agree)
        self._initial.are_spread |= self._number > 1 or self.count == 1
        comm.share_state(self._donate, self._heal)
        self._contents = Contents(comm, self._shared, model, optimizer, self._others)
        self._turns = Turns(comm, self._agree, self._number)
        self._leftovers = Leftovers(comm)
        self._roll_call = roll_call = RollCall(comm, self._agree, self._number, self._leftovers)
        self._checkpoints = Checkpoints(comm, self.group, roll_call, self._turns, self._contents)
        # Once an iteration has failed, as for lack of a quorum, no replica can count on another.
        self._is_cut_off = False

        settings = {"bucket_bytes": str(bucket_bytes), "compare_every": str(compare_every)}
        self._comparison = Comparison(comm, peers)
        self._guard = Guard(model, optimizer, state, self._comparison, settings)
        self._counted = refusals.CountedCalls(parameters)
        stepped = [] if update else default.schedulers
        self._habits = refusals.Habits(model, optimizer, state, self._policy, stepped, check_loader)
        self._outsiders = refusals.Outsiders(model, state)
        # A replacement skips the checks of the script alone, which that has passed already.
        self._is_founder = not comm._joined_late
        self._has_started = self._has_run_body = self._has_updated = False
        self._attempt: driftsum.Iteration | None = None
        self._difference: str | None = None
        self._dropped: Exception | None = None
        self._is_idle = self._is_retry = self._follows_loop = self._is_split = self._stops = False

    @property
    def iteration(self) -> int:
        """How many updates the model has had."""
        return self._updates.value

    @property
    def aborted(self) -> bool:
        """In a body: whether its attempt is known not to commit, so its results mean nothing."""
        attempt = self._attempt if self._policy.phase is Phase.BODY else None
        return attempt is not None and attempt._attempt.is_aborted()

    def iterations(self, count: int, *, name: str = "") -> Iterator[int]:
        """Trains until the model has had `count` updates. After an abort it gives a number again.

        A collective of an aborted attempt gives stand-ins, so that the body can run to its end.
        `break` ends the loop if all ranks take it in one iteration, but `stop` is safer.

        Args:
            name: tells this loop from others with the same count that the script might take.
        """
        return self._start(count, name, None)

    def run(self, count: int, body: Callable[[int], object], *, name: str = "") -> None:
        """As `iterations`, but an error that `body` raises after an abort is dropped with it.

        So the body may assert on its results, divide by them, or unpickle them. But if the error
        makes only some of a replica's ranks skip calls in another library, they all raise.
        """
        iterations = self._start(count, name, body)
        for iteration in iterations:
            try:
                body(iteration)
            except BaseException as error:
                if not (isinstance(error, Exception) and self.aborted):
                    with contextlib.suppress(_Raised):
                        iterations.throw(_Raised(error))
                    raise
                self._dropped = error
                self._sharded.reset()

    def stop(self) -> None:
        """Ends the loop on all ranks, after this iteration. Call it in the body or in `on_commit`.

        One rank is enough, unless it is lost just then. A call in an aborted body doesn't count.
        """
        if self._policy.phase not in (Phase.BODY, Phase.ON_COMMIT):
            raise driftsum.ConfigError("stop() ends a loop, so call it in a body or in on_commit")
        self._position.wants_stop = True

    def average_gradients(self) -> None:
        """Averages now what `no_sync` has held back, as before clipping in a pipeline."""
        self._gradients.finish()

    @contextlib.contextmanager
    def no_sync(self) -> Iterator[None]:
        """Accumulates gradients locally. Wrap every `backward()` of an iteration but its last.

        Under FSDP2, use its own `set_requires_gradient_sync` instead.
        """
        self._gradients.eager = False
        try:
            yield
        finally:
            self._gradients.eager = True

    def wait_for_all(self, seconds: float) -> list[int]:
        """Gives absent replicas time to come back and take the state, as before the job ends.

        All ranks call it at the same point. Returns the replicas that are still out.
        """
        deadline, compared_in, position = time.monotonic() + seconds, None, self._position
        self._follows_loop = False
        # Agreed on, so that all ranks leave after the same iteration.
        is_over = np.zeros(1, np.uint8)

        def end_if_over() -> None:
            if is_over[0]:
                position.end(self.iteration)

        with self._opened(WAIT, self.iteration, None):
            while self._goes_on():
                with self._enter(end_if_over) as attempt:
                    self._join()
                    if compared_in != attempt._attempt.epoch and self._compare():
                        is_over[0] = False
                    else:
                        compared_in = attempt._attempt.epoch
                        is_over[0] = time.monotonic() > deadline or not attempt.missing
                        self._comm.all_reduce(is_over, op="max")
                self._raise_if_diverged(attempt)
                if not (self._all_committed(attempt) and is_over[0]):
                    time.sleep(_IDLE_S)
        return sorted(set(range(self.count)) - set(self.present))

    def save_checkpoint(self, folder: Folder) -> bool:
        """Writes a `torch.distributed.checkpoint`. Call it on every rank, in `on_commit`.

        The first replica that is present writes it, or the next if that is lost meanwhile, and the
        others wait here. Returns whether this rank helped to write one that is whole and on the
        disk. Until then `folder` holds what it held before.
        """
        if not self._position.has_state:
            return False
        phase, self._policy.phase = self._policy.phase, Phase.BETWEEN
        try:
            if phase is not Phase.BODY:
                self._sharded.reshard()
            is_aborted = phase is not Phase.BODY and self._attempt and not self._attempt.committed
            return self._checkpoints.save(
                folder,
                self.iteration,
                None if self._is_cut_off else self.present,
                has_weights=self._initial.are_spread or self.iteration > 0 or self.index == 0,
                group_works=bool(self._agree) or not (self._is_cut_off or is_aborted),
                phase=phase,
            )
        finally:
            self._policy.phase = phase

    def load_checkpoint(self, folder: Folder) -> None:
        """Starts from a checkpoint, or goes back to one. Call it on every rank, before a loop.

        A rank that has yet to catch up with a running job reads nothing, since it will take the
        job's own state.
        """
        if not self._position.has_state:
            return
        self._sharded.reshard()
        self._contents.load(folder)
        self._initial.are_spread = True

    def _donate(self) -> list[Any]:
        assert self._position.has_state
        are_spread = self._initial.are_spread or self.iteration > 0
        earlier = {key: as_bytes(local(it).cpu().contiguous()) for key, it in self._earlier()}
        return [self._position.state_dict(), are_spread, self._shared.save(), earlier]

    def _heal(self, saved: list[Any]) -> None:
        """A process that is behind loads what it can, for its script to read. It has no state."""
        place, are_spread, state, earlier = saved
        position = self._position
        position.has_state = False
        position.load_state_dict(place)
        for number, model in enumerate(position.models):
            for name, tensor in _tensors_of(model()):
                if (data := earlier.get(f"{number} {name}")) is not None and data.size:
                    part = local(tensor)
                    write(tensor, torch.from_numpy(data).view(part.dtype).view(part.shape))
        if (position.job or position.here).replica == self._number:
            self._initial.heal(lambda: self._shared.load(state), are_spread)
            self._contents.note_modes()
        position.has_state, self._is_retry = position.job is None, False

    def _earlier(self) -> Iterator[tuple[str, Tensor]]:
        """What earlier `Replica`s have trained, and this one lacks. The script may still use it."""
        modules = [self._model, *(it for it in self._state if isinstance(it, nn.Module))]
        known = {id(it) for module in modules for _, it in _tensors_of(module)}
        for number, model in enumerate(self._position.models):
            for name, tensor in _tensors_of(model()):
                if id(tensor) not in known and has_values(local(tensor)):
                    yield f"{number} {name}", tensor

    def _start(self, count: int, name: str, body: object) -> Generator[int, None, None]:
        self._end_open_loop()
        self._habits.check_optimized()
        if self._follows_loop:
            self._policy.check_between_loops()
        self._follows_loop, self._policy.needed_all = True, None
        if self._is_founder and not self._has_started:
            self._habits.check_start(self._guard.state_facts())
            self._sharded.reshard()
            self._guard.try_heal(self._shared)
            self._has_started = True
        self._position.running = weakref.ref(loop := self._iterations(count, name, body))
        return loop

    def _end_open_loop(self) -> None:
        """After a `break`, Python leaves an iterator open if the script has it in a variable."""
        if (loop := self._position.running()) and inspect.getgeneratorstate(loop) != "GEN_RUNNING":
            loop.close()

    @contextlib.contextmanager
    def _opened(self, name: str, until: int, body: object) -> Iterator[None]:
        position = self._position
        if name == WAIT:
            self._end_open_loop()
        is_in_handler = name != WAIT and position.has_left_early and sys.exc_info()[1] is not None
        position.open(self._number, name, until, self.iteration, body, is_in_handler)
        try:
            if name != WAIT and position.follows_a_failure and refusals.may_heal(self._policy):
                raise followed_failure()
            yield
        except GeneratorExit:
            raise
        except BaseException as error:
            position.fail(error.error if isinstance(error, _Raised) else error, body)
            raise
        if (iteration := position.passed_at()) is not None:
            self._updates.value, self._policy.phase = iteration, Phase.BEHIND
        elif position.has_state:
            position.end(self.iteration)

    def _is_over(self) -> bool:
        position = self._position
        if not position.has_state:
            return position.passed_at() is not None
        loop = position.here
        return loop in position.ended or (loop.name != WAIT and self.iteration >= loop.until)

    def _goes_on(self) -> bool:
        return self._is_split or not self._is_over()

    def _iterations(self, count: int, name: str, body: object) -> Generator[int, None, None]:
        with self._opened(name, count, body), self._habits.loop(lambda: self.iteration):
            self._policy.is_in_loop = True
            try:
                with batch_seeds.loop(gpus_of(self._model)) as seed:
                    yield from self._attempts(count, seed)
                # A replacement has none either. A step after the loop would apply them again.
                self._optimizer.zero_grad()
            finally:
                self._policy.is_in_loop = False

    def _attempts(self, count: int, seed: Callable[[int], None]) -> Generator[int, None, None]:
        position = self._position
        while self._goes_on():
            self._habits.check_optimized()
            undo = leftovers = early = None
            wanted_stop = False
            self._is_idle, self._stops = True, False
            try:
                with self._enter(self._apply) as attempt:
                    self._stops = self._join()
                    self._habits.check_model()
                    # A loop's last iteration is compared, unless the loop has no other.
                    is_last = self.iteration == count - 1
                    is_due = is_last and self.iteration != next(
                        reversed(position.ended.values()), 0
                    )
                    is_due |= self.iteration % self._compare_every == 0
                    is_due |= self._guard.is_unsettled(attempt._attempt.epoch) or self._stops
                    is_empty = (is_due and self._compare()) or self._stops
                    leftovers = self._leftovers.find(attempt.number)
                    if not (is_empty or self._awaits_first_replica()):
                        undo = Undo(self._model, self._optimizer, self._state)
                        seed(self.iteration)
                        wanted_stop = position.wants_stop
                        try:
                            with self._replays.body(self._is_whole), self._body(is_last, undo):
                                self._policy.disturbed = False
                                yield self.iteration
                            self._is_idle = False
                        except (GeneratorExit, _Raised) as leaving:
                            early = leaving
                            self._leave_body(leaving)
            finally:
                if undo and (self._is_idle or not attempt.committed):
                    undo.restore()
                    position.wants_stop = wanted_stop
            if early:
                raise early
            self._raise_if_diverged(attempt)
            if attempt.committed:
                self._initial.raise_if_lost()
                if leftovers is not None:
                    self._leftovers.end(leftovers)
            self._stay_in_step()
            if self._all_committed(attempt) and not self._is_idle:
                self._after_commit()
                self._stay_in_step()

    def _leave_body(self, leaving: BaseException) -> None:
        """If all ranks leave their bodies, the attempt commits empty, so collectives still work.

        Otherwise it is aborted. Whether this rank has left alone shows in its next attempt.
        """
        if isinstance(leaving, GeneratorExit):
            # Python shows a generator no difference between `break` and an exception.
            self._position.end(self.iteration, is_early=True)
            if self._policy.disturbed:
                self._position.refusal = doubtful_exit()
                logging.getLogger("driftsum").error("%s", self._position.refusal)
        cause = getattr(leaving, "error", "its loop's body ended by `break` or an exception")
        try:
            if isinstance(cause, Exception | str):
                self._position.leavers.barrier_async().wait(_LEAVING_S)
                return
        except driftsum.Error:
            pass
        raise driftsum.Aborted(cause if isinstance(cause, str) else repr(cause))

    @contextlib.contextmanager
    def _enter(self, update: Callable[[], None]) -> Iterator[driftsum.Iteration]:
        if self._number < len(self._position.models):
            refusals.check_earlier_replica(self._policy)
        self._sharded.reset()
        self._policy.partial_sums, self._policy.on_counted = self._partial_sums, self._counted.note
        try:
            with self._comm.iteration(update, agree=self._agree) as attempt:
                self._is_cut_off = False
                self._attempt, self.present, self._difference = attempt, attempt.replicas, None
                self._policy.absent = frozenset(attempt.missing)
                yield attempt
        except driftsum.Error as error:
            self._is_cut_off = True
            if isinstance(error, driftsum.Closed | driftsum.StateLost):
                self._position.job = None
            raise
        finally:
            self._policy.phase = Phase.BEHIND if self._position.job else Phase.BETWEEN

    def _join(self) -> bool:
        """Lets an attempt go on only if all its ranks are in this loop. Says whether that stops."""
        position, answers = self._position, None
        position.check_reachable()
        if position.job or self._is_over():
            raise driftsum.Aborted("this rank was in a loop that the job has left")
        # A rank that no state was sent to has joined a job that has yet to commit.
        position.has_state = True
        with contextlib.suppress(driftsum.Aborted, driftsum.AgentLost):
            answers = position.ask_all()
        if self._agree:
            self._agree(has_heard := np.array([answers is not None], np.int64))
            answers = answers if has_heard[0] else None
        if answers and answers.objection:
            raise driftsum.ConfigError(answers.objection)
        if answers and answers.is_split:
            raise driftsum.Aborted("another rank has left this loop alone")
        return bool(answers and answers.stops)

    def _awaits_first_replica(self) -> bool:
        """If so the attempt commits no update, but lets that replica back in."""
        if self.iteration or self.count == 1 or not self._initial.are_awaited(self.present):
            return False
        time.sleep(_IDLE_S)
        return True

    def _compare(self) -> bool:
        """Says whether the replicas differ, and this whole replica has heard so."""
        difference = None
        with contextlib.suppress(driftsum.Aborted, driftsum.AgentLost):
            difference = self._guard.difference(self.present[0], self.iteration == 0)
        if self._agree:
            self._agree(has_heard := np.array([difference is not None], np.int64))
            difference = difference if has_heard[0] else None
        self._difference = difference
        return difference is not None

    def _raise_if_diverged(self, attempt: driftsum.Iteration) -> None:
        """Only once the attempt has committed, with no update, is it sure that all ranks know."""
        if self._difference and attempt.committed:
            raise driftsum.Diverged(
                f"the replicas differ after {self.iteration} iterations: {self._difference}. "
                "Give all the same model and settings, pass all that they share as `state`, and "
                "change that only in a deterministic `update`"
            )

    @contextlib.contextmanager
    def _body(self, is_last: bool, undo: Undo) -> Iterator[None]:
        self._policy.phase = Phase.BODY
        try:
            self._model.zero_grad()
            self._optimizer.zero_grad()
            if self.iteration == 0:
                self._spread_initial_state(undo)
            elif self._shares_buffers:
                self._copy_from_first_replica(self._model.buffers())
            if self._guard.is_view_new and not self._agree:
                pipelines.begin_again()
            clear_scalers(self._others)
            with self._checks(is_last):
                self._gradients.begin()
                self._counted.begin()
                yield
            if not self.aborted:
                self._counted.end()
            self._gradients.finish()
            self._context.fence()
            self._roll_call.end_body()
            self._habits.check_optimized()
        finally:
            self._gradients.end()
            self._roll_call.left_in_body.clear()
            self._policy.phase = Phase.BARE

    def _spread_initial_state(self, undo: Undo) -> None:
        """Once all of it has arrived, the job may go on without the first replica."""
        tensors = [*self._model.parameters(), *self._model.buffers()]
        if self._copy_from_first_replica(tensors):
            self._initial.are_spread = True
            # An abort leaves the first replica's weights here, so it must leave its buffers too.
            undo.keep_buffers()

    @contextlib.contextmanager
    def _checks(self, is_last: bool) -> Iterator[None]:
        with contextlib.ExitStack() as checks:
            if self._is_founder:
                checks.enter_context(self._clearing.body(self._is_whole, is_last))
            checks.enter_context(self._habits.body())
            if self._is_founder and not self._has_run_body:
                checks.enter_context(self._habits.first_body())
                if not isinstance(self._update, DefaultUpdate):
                    checks.enter_context(self._outsiders.first_body())
            # A change to the weights that comes only in a later body would now be made twice.
            if not self._has_run_body or self._is_retry:
                checks.enter_context(self._guard.keeping_weights())
            self._is_retry = True  # Unless an update or a heal comes before the next body.
            yield

    def _is_whole(self) -> bool:
        """Whether the open attempt's results have been real so far."""
        return self._attempt is not None and not self._attempt._attempt.is_aborted()

    def _apply(self) -> None:
        if self._stops:
            self._position.end(self.iteration)
        if self._is_idle:
            return
        self._sharded.reshard()
        self._update()
        self._updates.value += 1
        self._contents.note_modes()
        self._guard.note_update()
        self._has_run_body, self._is_retry = True, False

    def _after_commit(self) -> None:
        if self._is_founder and not self._has_updated:
            # Most optimizers make their state in their first step.
            self._has_updated = True
            self._guard.try_heal(self._shared)
            self._outsiders.check_update()
        if not self._on_commit:
            return
        modes = Modes(self._model)
        self._policy.phase, self._policy.disturbed = Phase.ON_COMMIT, False
        try:
            with self._habits.on_commit():
                self._on_commit(Commit(self.iteration - 1, self.present))
            self._context.fence()
        except Exception as error:
            is_fault = isinstance(error, _FAULTS) and not isinstance(error, driftsum.ConfigError)
            if not (is_fault or self._policy.disturbed):
                raise
            warnings.warn(f"a lost rank has cut on_commit short: {error!r}", stacklevel=3)
            self._dropped = error
            modes.restore()
            self._sharded.reset()
        finally:
            self._policy.phase = Phase.BETWEEN

    def _stay_in_step(self) -> None:
        """Follows all of the script's code whose errors may have been dropped."""
        error, self._dropped = self._dropped, None
        if self._agree and self.group:
            inside.check_in_step(self.group, error)

    def _copy_from_first_replica(self, tensors: Iterable[Tensor]) -> bool:
        """False after an abort. Each tensor then holds some replica's value until the next try."""
        for run in runs(tensors, self._bucket_bytes):
            copies = [local(tensor).clone() for tensor in run]
            work = self._peers.broadcast_from_member(copies, self.present[0])
            work.wait()
            if work.aborted:
                return False
            for tensor, copy in zip(run, copies, strict=True):
                if isinstance(tensor, DTensor) and not torch.equal(local(tensor), copy):
                    # PyTorch never spreads shards, so the script meant them to be as they are.
                    warnings.warn(
                        "this rank's initial shards differ from the first replica's, which replace "
                        "them. Replicas must hold the same model, and not stages of a pipeline",
                        stacklevel=1,
                    )
                write(tensor, copy)
        return True

    def _all_committed(self, attempt: driftsum.Iteration) -> bool:
        """Whether the whole replica has applied the attempt, if another library needs to know.

        A rank that is dropped just after its vote doesn't apply it. Should the others go on to
        `on_commit`, or leave the loop, their collectives in that library would meet the wrong ones.
        """
        if not self._agree:
            return attempt.committed
        self._agree(bounds := np.array([attempt.committed, -attempt.committed], np.int64))
        self._is_split = bool(bounds[0] != -bounds[1])
        return bool(bounds[0])

    def _take_over_ddp(self, model: nn.Module, size: int) -> bool:
        """Turns DDP's own collectives off. Says whether it would have broadcast the buffers."""
        wrappers = [it for it in model.modules() if isinstance(it, DistributedDataParallel)]
        for ddp in wrappers:
            refusals.check_ddp(ddp, size)
            hooks: list[tuple[Any, object]] = getattr(ddp, "_comm_hooks", [])
            if any(hook is not average_hook for hook, _ in hooks):
                warnings.warn("Replica averages without DDP's communication hook", stacklevel=3)
            ddp.require_backward_grad_sync = ddp.require_forward_param_sync = False
            ddp.no_sync = self.no_sync  # type: ignore[method-assign]
        return any(ddp.broadcast_buffers for ddp in wrappers)


def _tensors_of(model: nn.Module | None) -> list[tuple[str, Tensor]]:
    return [] if model is None else [*model.named_parameters(), *model.named_buffers()]


def _own_group(size: int, is_apart: bool) -> dist.ProcessGroup | None:
    """The replica's group. It uses Gloo beside another library, so as to survive an abort."""
    if not is_apart:
        backend = "gloo" if inside.uses_another_library() else None
        return dist.new_subgroups(size, backend=backend)[0]
    if (known := dist.get_world_size() if dist.is_initialized() else 1) != size:
        raise driftsum.ConfigError(
            f"with comm=, torch.distributed must know the {size} ranks of one replica, not {known}"
        )
    return (
        cast(dist.ProcessGroup, dist.new_group(backend="gloo")) if dist.is_initialized() else None
    )

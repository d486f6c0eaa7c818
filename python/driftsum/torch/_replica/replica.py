"""Training that a replica can drop out of, and come back to."""

import contextlib
import functools
import inspect
import marshal
import math
import os
import sys
import time
import weakref
from collections.abc import Callable, Generator, Iterator, Sequence
from typing import Any, TypeVar, cast

import numpy as np
import torch
import torch.distributed as dist
from torch import nn

import driftsum
from driftsum.torch._backend import inside
from driftsum.torch._backend.context import Context
from driftsum.torch._backend.device_backend import ours
from driftsum.torch._backend.fsdp import notice_modules
from driftsum.torch._backend.policy import Phase
from driftsum.torch._backend.registration import context
from driftsum.torch._checkpoint.contents import Contents
from driftsum.torch._checkpoint.folder import Folder
from driftsum.torch._replica import finals, layout, old_files
from driftsum.torch._replica.attempts import IDLE_S, Attempts, Raised
from driftsum.torch._replica.body import Body
from driftsum.torch._replica.checks import Checks
from driftsum.torch._replica.comparison import Comparison
from driftsum.torch._replica.following import Following
from driftsum.torch._replica.fsdp import ShardedModules
from driftsum.torch._replica.going_back import GoingBack
from driftsum.torch._replica.guard import Guard
from driftsum.torch._replica.healing import Healing
from driftsum.torch._replica.initial_weights import InitialWeights
from driftsum.torch._replica.position import WAIT, Loop, position_in
from driftsum.torch._replica.recording import Recording
from driftsum.torch._replica.resuming import Resuming
from driftsum.torch._replica.saving import Saving
from driftsum.torch._replica.seeding import Seeding
from driftsum.torch._replica.training import Commit, Training
from driftsum.torch._replica.update import DefaultUpdate
from driftsum.torch._replica.weak_model import WeakModel
from driftsum.torch._state.carried import SharedState, Stateful, gpus_of
from driftsum.torch._state.undo import Undo

_Result = TypeVar("_Result")
# How long `wait_for_all` waits at least for a rank that it has outvoted.
_OUTVOTED_S = 10
_NESTED = (
    "run(), iterations(), record() and wait_for_all() belong between loops, and not in a body, in "
    "on_commit or in a function that is being recorded"
)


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

    The script must keep to `docs/guide/contract.md`. `Replica` refuses the common mistakes,
    and compares the replicas now and then. A rank whose values differ from most others' is healed.
    Any other difference raises `driftsum.Diverged`.

    Args:
        update: applies the gradients. By default it steps the optimizer and any in `state`, with
            any `GradScaler` there, and then the schedulers. It may depend only on the gradients
            and the shared state, and makes no call.
        state: whatever else all replicas share, such as schedulers.
        on_commit: runs after each update. Log, evaluate and save checkpoints here.
        partial_sums: lets gradients depend on a `SUM` across replicas, which lacks those that are
            out. Otherwise that is refused, since the script may divide by the number of all.
        follow: has a replica that is late or lost replay the updates it has missed, while the
            others go on. It skips those iterations' batches and `on_commit`.
        compare_every: how many iterations may pass between two comparisons of the replicas.
        check_loader: refuses a body that reads from a DataLoader, or that gives the model other
            inputs when it is run again. Turn it off if the script keeps its own place in the data.
        bucket_bytes: about how many bytes of gradients each step carries.
        comm: the job, from `driftsum.init`, if `torch.distributed` knows only this one replica.
    """

    _training_class = Training

    def __init__(
        self,
        model: nn.Module,
        optimizer: torch.optim.Optimizer,
        *,
        update: Callable[[], object] | None = None,
        state: Sequence[Stateful] = (),
        on_commit: Callable[[Commit], object] | None = None,
        partial_sums: bool = False,
        # Off, since with it a rank that is a little late skips `on_commit`, which released scripts
        # may count on. Turn it on if small replicas are often late or lost: they then stop nobody.
        # See journal/design/followers-hooks.md.
        follow: bool = False,
        compare_every: int = 200,
        check_loader: bool = True,
        bucket_bytes: int = 25 << 20,
        comm: driftsum.Communicator | None = None,
    ) -> None:
        is_apart, backend = comm is not None, Context(comm) if comm else context()
        comm, policy = backend.comm, backend.policy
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

        sharded = ShardedModules(model)
        sharded.reshard()
        layout.check_stages(model, size)
        layout.check_optimizer(optimizer, model, state)
        self.group = _own_group(size, is_apart)
        """The ranks of this replica, if `torch.distributed` has been started."""
        agree = None
        if self.group and size > 1 and None in ours(self.group):
            agree = functools.partial(inside.minimum, self.group)
        notice_modules()
        if policy.may_lose_replicas and not is_apart:
            sharded.average_over_present(policy)

        self._model, self._optimizer, self._partial_sums = model, optimizer, partial_sums
        self._position = position = position_in(comm)
        self._attempts = attempts = Attempts(comm, policy, position, sharded, self.group, agree)
        state, update = list(state), update or DefaultUpdate(optimizer, state)
        peers = range(comm.shard, comm.world_size, size)
        self._initial = initial = InitialWeights(attempts, model)
        self._body = Body(backend, attempts, model, optimizer, state, initial, peers, bucket_bytes)
        shared = SharedState(model, [optimizer, attempts.updates, *state, policy.seed_broadcast])
        shared.carry_own(self._body.own_buffers)
        contents = Contents(comm, shared, model, optimizer, [attempts.updates, *state])
        self._modes = contents.modes
        settings = {"bucket_bytes": str(bucket_bytes), "compare_every": str(compare_every)}
        guard = Guard(model, optimizer, state, settings)
        self._shared, self._state, parts = shared, state, [model, optimizer, *state]
        self._resuming = Resuming(shared, sharded, parts, lambda: guard.facts(is_start=False))
        attempts.on_open, attempts.on_close = self._resuming.open, self._close
        self._saving = Saving(attempts, contents, initial, self._resuming)
        self._comparison = Comparison(attempts, guard, peers, compare_every)
        self._saving.digest = self._comparison.vote
        self._checks = Checks(
            attempts, model, optimizer, state, update, guard, shared, peers, check_loader
        )
        self._seeding = Seeding(model, position, policy.seed_broadcast)
        self._healing = Healing(attempts, shared, initial, [model, *state], self._comparison)
        attempts.on_pre_empted = self._healing.keep_before_stop
        self._going_back = GoingBack(attempts, shared, parts)
        self._going_back.has_hooks = on_commit is not None and not is_apart
        self._training = self._training_class(
            attempts=attempts,
            model=model,
            optimizer=optimizer,
            update=update,
            on_commit=on_commit and self._modes.on_commit()(on_commit),
            begin=functools.partial(Undo, model, optimizer, state),
            fence=backend.fence,
            body=self._body,
            checks=self._checks,
            comparison=self._comparison,
            initial=initial,
            saving=self._saving,
            seeding=self._seeding,
            going_back=self._going_back,
        )
        self._follows_loop = self._is_calling = False
        position.models.append(WeakModel(model))
        comm._native.save_only_on_entry()  # Only there is the place in the script known.
        comm.share_state(self._healing.save, self._heal)
        comm._sharing.needs_trial = False  # The trial heal does more.
        _show_environment()
        # A record has neither another update's inputs, nor the models of earlier `Replica`s.
        is_plain = self._training_class is Training and not agree and attempts.number == 1
        if follow and is_plain and policy.may_lose_replicas and isinstance(update, DefaultUpdate):
            following = Following(attempts, model, update, state, shared, guard)
            following.is_update_due = lambda: attempts.is_due(self._training._apply)
            following.on_replayed, self._training.following = self._note_loaded, following

    @property
    def iteration(self) -> int:
        """How many updates the model has had. After a loop that is only replayed: had then."""
        then = self._resuming.iteration
        return self._attempts.updates.value if then is None else then

    @property
    def present(self) -> list[int]:
        """The replicas that take part in the current attempt, or did in the last, ascending."""
        self._checks.inputs.excuse()
        return self._attempts.present

    @property
    def aborted(self) -> bool:
        """In a body: whether its attempt is known not to commit, so its results mean nothing."""
        policy = self._attempts.policy
        is_aborted = policy.phase is Phase.BODY and self._attempts.is_aborted
        # A `break` may follow from this answer, as from a stand-in.
        policy.disturbed |= is_aborted
        return is_aborted

    def iterations(self, count: int, name: str | None = None) -> Iterator[int]:
        """Trains until the model has had `count` updates. After an abort it gives a number again.

        A collective of an aborted attempt gives stand-ins, so that the body can run to its end.
        `break` ends the loop if all ranks take it in one iteration, but `stop` is safer.

        Args:
            name: tells this loop from others with the same count that the script might take.
        """
        loop = self._start(count, name, None, drops_errors=False)
        reference, was_ended = weakref.ref(loop), list[bool]()

        def end() -> None:
            if (loop := reference()) and inspect.getgeneratorstate(loop) == inspect.GEN_SUSPENDED:
                was_ended.append(True)
                loop.close()

        def each() -> Iterator[int]:
            yield from loop
            if was_ended:
                raise driftsum.ConfigError(_NESTED)

        self._position.end_open_loop = end
        return each()

    def run(self, count: int, body: Callable[[int], object], name: str | None = None) -> None:
        """As `iterations`, but an error that `body` raises after an abort is dropped with it.

        So the body may assert on its results, divide by them, or unpickle them. But if the error
        makes only some of a replica's ranks skip calls in another library, they all raise.
        """
        loop = self._start(count, name, body)
        with self._calling():
            for iteration in loop:
                try:
                    body(iteration)
                except BaseException as error:
                    # A stand-in may also have led to `sys.exit(0)`.
                    is_done = isinstance(error, SystemExit) and not error.code
                    if not ((is_done or isinstance(error, Exception)) and self.aborted):
                        with contextlib.suppress(Raised):
                            loop.throw(Raised(error))
                        raise
                    self._attempts.drop(error)

    def stop(self) -> None:
        """Ends the loop on all ranks, after this iteration. Call it in the body or in `on_commit`.

        One rank is enough. A call in an aborted body doesn't count.
        """
        if not self._attempts.policy.is_in_loop:
            raise driftsum.ConfigError("stop() ends a loop, so call it in a body or in on_commit")
        self._position.history.wants_stop = True

    def record(self, function: Callable[[], _Result]) -> _Result:
        """Between loops: gives all ranks one small result of `function`, such as an evaluation's.

        All ranks call it, and get the result of the first whose own is not None. The job keeps
        that. A replacement that comes later gets it without running the function, and so takes the
        same way through the script. After a fault the function is run again, as a body is. If it
        needs a replica that is out, as a gather does, the job waits for that, up to `timeout`.

        The result may hold tensors, which arrive on the CPU, NumPy arrays, numbers and strings, in
        dicts, lists and tuples.
        """
        self._begin_loop()
        with self._calling():
            return cast(_Result, Recording(self._training, function).result())

    def average_gradients(self) -> None:
        """Averages now what `no_sync` has held back, as before clipping in a pipeline."""
        if self._attempts.policy.phase is not Phase.BEHIND:
            self._body.gradients.finish()

    def no_sync(self) -> contextlib.AbstractContextManager[None]:
        """Accumulates gradients locally. Wrap every `backward()` of an iteration but its last.

        Under FSDP2, use its own `set_requires_gradient_sync` instead.
        """
        return self._body.no_sync()

    def wait_for_all(self, seconds: float) -> list[int]:
        """Gives absent replicas time to come back and take the state, as before the job ends.

        All ranks call it at the same point. Returns the replicas that are still out.
        """
        self._begin_loop(is_wait=True)
        attempts, deadline, compared_in = self._attempts, time.monotonic() + seconds, None
        with attempts.loop(WAIT), self._seeding.loop():
            while attempts.go_on():
                with attempts.enter() as attempt:
                    attempts.join()
                    if compared_in != attempts.epoch and self._comparison.differs():
                        deadline = max(deadline, time.monotonic() + _OUTVOTED_S)
                    else:
                        compared_in = attempts.epoch
                        # Agreed on, so that all ranks leave after the same iteration.
                        is_over = np.array([time.monotonic() > deadline or not attempt.missing])
                        attempts.comm.all_reduce(is_over.view(np.uint8), op="max")
                        if is_over[0]:
                            attempts.at_commit(attempts.end_loop)
                self._comparison.raise_if_diverged()
                attempts.conclude()
                if attempts.go_on():
                    time.sleep(IDLE_S)
        return sorted(set(range(self.count)) - set(attempts.present))

    def save_checkpoint(self, folder: Folder) -> bool:
        """Writes a `torch.distributed.checkpoint`. Call it on every rank, in `on_commit`.

        The first replica that is present writes it, or the next if that is lost meanwhile, and the
        others wait here. Returns whether this rank helped to write one that is whole and on the
        disk. Until then `folder` holds what it held before.
        """
        return self._modes.note_save(self._saving.save, folder, self.iteration)

    def load_checkpoint(self, folder: Folder) -> None:
        """Starts from a checkpoint, or goes back to one. Call it on every rank, before a loop.

        A rank that has yet to catch up with a running job reads nothing, since it will take the
        job's own state. A job that resumes by itself takes the later of the two checkpoints.
        """
        self._saving.load(folder)

    def _heal(self, saved: list[Any]) -> None:
        self._healing.load(saved)
        self._saving.load_if_later()
        self._note_loaded()

    def _note_loaded(self) -> None:
        self._saving.note_modes()
        self._seeding.take_the_jobs_seed()

    def _close(self, loop: Loop) -> None:
        """Keeps the state in which a loop has ended, or takes it if this rank is behind."""
        attempts, position = self._attempts, self._position
        if position.refusal or position.is_torn:
            return
        if position.has_state:
            self._resuming.close(loop)
            if self.iteration < attempts.updates.value:
                old_files.files.protect()
            has_weights = self._initial.are_spread or attempts.updates.value
            if has_weights and not self._resuming.is_replaying:
                self._keep_final(loop)
            position.models[attempts.number - 1].note_end(not self._resuming.is_replaying)
            return
        position.models[attempts.number - 1].note_end(is_exact=False)
        attempts.protect_files(is_exact=loop in position.finals.kept)
        if loop in position.finals.kept:
            attempts.sharded.reshard()
            self._take_final(*position.finals.take(loop))
        elif small := position.history.small_parts.get(loop):
            finals.load_small_parts(self._state, small, next(iter(gpus_of(self._model)), None))

    def _keep_final(self, loop: Loop, progress: bytes = b"") -> None:
        attempts = self._attempts
        if progress or layout.may_heal(attempts.comm, attempts.policy):
            attempts.sharded.reshard()
            self._position.finals.keep(loop, self._shared.save(), progress)
            self._position.history.small_parts[tuple(loop)] = finals.small_parts(self._state)

    def _take_final(self, state: list[Any], progress: bytes) -> None:
        # The script may have changed the model in a hook, which this rank has not run.
        try:
            self._shared.load(state)
            self._position.models[self._attempts.number - 1].note_end(is_exact=True)
        except driftsum.Mismatch:
            old_files.files.protect()

    def _start(
        self, count: int, name: str | None, body: object, drops_errors: bool = True
    ) -> Generator[int, None, None]:
        if not isinstance(name, str | None):
            raise driftsum.InvalidArgument(f"a loop's name must be a string, not {name!r}")
        self._begin_loop()
        self._modes.settle()
        self._checks.before_loop()
        self._training.drops_errors = drops_errors
        # A loop is known by its count, which must be the same number whatever its type.
        return self._training.loop(math.ceil(min(count, sys.maxsize)), name or "", body)

    def _begin_loop(self, is_wait: bool = False) -> None:
        policy = self._attempts.policy
        if self._is_calling or policy.phase is Phase.ON_COMMIT:
            raise driftsum.ConfigError(_NESTED)
        self._position.end_open_loop()
        self._initial.note_writes()
        if self._follows_loop and not is_wait:
            policy.check_between_loops()
        self._follows_loop, policy.needed_all = not is_wait, None
        policy.partial_sums = self._partial_sums

    @contextlib.contextmanager
    def _calling(self) -> Iterator[None]:
        self._is_calling = True
        try:
            yield
        finally:
            self._is_calling = False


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


@functools.cache
def _show_environment() -> None:
    """Tells the launcher's standby whether the script sets variables before its later imports."""
    if "DRIFTSUM_LAUNCHER" in os.environ and hasattr(os, "memfd_create"):
        os.write(os.memfd_create("driftsum-environment"), marshal.dumps(dict(os.environb)))

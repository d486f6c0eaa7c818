"""With `max_missing=0`, an iteration is made again if a fault has kept its hooks from their end.

Hooks are whatever follows a commit: `on_commit`, or a framework's callbacks, logs and saves. They
may read what the body has left, so a replacement can run them only after that body. Each rank
copies its state as a body begins, and the next attempt's first call says what becomes of the copy.

A hook that runs twice may count twice, or find its own files changed. So if the other replicas have
ended an `on_commit` whose calls the job has recorded, only a replica that has met the fault runs it
again, and all then take the state that it had left. All ranks run it again if a reduction there has
lacked one, or if none has come to its end. Unsharded ranks also do if a fault has cut any short, or
if rank 0, which by custom logs, saves and decides, has missed its own. None runs a third time.
"""

import enum
import errno
import warnings
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer

import driftsum
from driftsum.torch._backend.results import ON_COMMIT
from driftsum.torch._replica import layout
from driftsum.torch._replica.attempts import Attempts
from driftsum.torch._replica.position import ENDED, OPEN, UNDONE
from driftsum.torch._replica.resuming import copy_of
from driftsum.torch._state.carried import SharedState, groups_of, has_values, local, write

# How long a rank whose repeated `on_commit` has failed waits for the others to end theirs.
_MEETING_S = 10.0
_OF_CHANGED_FILES = errno.ENOENT, errno.EEXIST, errno.ENOTEMPTY


class _Hook(enum.IntEnum):
    """What has become of this process's `on_commit` for the last commit."""

    MISSED = enum.auto()
    CUT = enum.auto()
    RECORDED = enum.auto()
    """It has ended, and any one rank could run it again."""
    RECORDED_ACROSS = enum.auto()
    """The same for a whole replica, since it makes calls within that too."""
    ENDED = enum.auto()
    LACKING = enum.auto()
    """It has had a reduction's result that is not an undisturbed run's."""


class GoingBack:
    def __init__(self, attempts: Attempts, shared: SharedState, parts: list[Any]) -> None:
        """`parts` are those of the state."""
        self._attempts, self._position = attempts, attempts.position
        self._shared, self._parts = shared, parts
        comm, policy = attempts.comm, attempts.policy
        self._shards = comm.replica_size or 1
        needs_all = self._shards < comm.world_size and not policy.may_lose_replicas
        self._applies = needs_all and layout.may_heal(comm, policy)
        self.has_hooks = self._any_has_hooks = False
        self.is_firm = False
        """Whether the script has come so far that only a new process can go back."""
        self.is_leaving = False
        """Whether this process only waits for another to have its state."""
        self.has_left_out: Callable[[], bool] = lambda: False
        """Whether the script takes the last step's hooks for done, and has no lines for them."""
        self.on_back: Callable[[], object] = lambda: None
        self._copy: list[Any] | None = None
        self._made_for: object = None
        self._heals, self._hook = 0, _Hook.MISSED
        self._addresses: dict[Tensor, int] = {}
        self._earlier = KeptWeights(attempts, self._of_earlier_models)
        self._earlier_after: KeptWeights | None = None

    @property
    def is_possible(self) -> bool:
        """Whether this rank may `go` at once. Shards need a commit, or a save could mix two."""
        return self._shards == 1 and self._has_copy

    def note_body(self) -> None:
        if not self._position.history.after_hooks:
            self._hook = _Hook.MISSED
        if self._any_has_hooks:
            self._attempts.sharded.reshard()
            self._copy = copy_of(self._shared.save(), self._copy)
            self._addresses = _addresses_of(self._own_tensors())
            self._earlier.keep()
            self._heals = self._position.heals
            self._made_for, self.is_firm = self._form(), False

    def note_commit(self) -> None:
        if self._any_has_hooks:
            self._position.history.hooks = OPEN

    def forget(self) -> None:
        self._copy, self._hook = None, _Hook.MISSED
        self._attempts.policy.results.kept.pop(ON_COMMIT, None)

    def run_hook(self, on_commit: Callable[[], bool]) -> None:
        """`on_commit` says whether it has come to its end."""
        history = self._position.history
        after, history.after_hooks, failure = history.after_hooks, None, None
        if history.is_repeat:
            self._copy = None
        try:
            if not after or self._hook is _Hook.MISSED:
                self._hook = self._record(on_commit, is_replay=bool(after))
            elif self._earlier_after:
                self._earlier_after.restore()
        except OSError as error:
            if not (history.is_repeat and error.errno in _OF_CHANGED_FILES):
                raise
            failure = error
        self._earlier_after = None
        if after:
            self._load(after[0])
            history.wants_stop |= after[1]
        if history.is_repeat and history.hooks == OPEN:
            self._end_repeat(failure)

    def go(self) -> None:
        attempts, history, copy = self._attempts, self._position.history, self._copy
        assert copy, "only a rank that has run the body goes back"
        with self._position.changing_state():
            self.on_back()
            self._copy = None
            _untie(self._addresses)
            self._earlier.restore()
            self._load(copy)
        history.hooks, history.is_repeat = UNDONE, True
        history.wants_stop &= attempts.may_be_told_to_end

    def votes(self) -> dict[str, int]:
        hooks, is_able = self._position.history.hooks, self._has_copy and not self.is_firm
        # A framework's hooks are not recorded.
        own = _Hook.ENDED if self._has_run_hooks and self._hook is _Hook.MISSED else self._hook
        is_past = (self._has_run_hooks and not is_able) or (hooks == OPEN and self.has_left_out())
        return {
            "has_hooks": self.has_hooks and self._applies,
            "hands_on": self.is_leaving,
            "undone": hooks == UNDONE,
            "hook": own if hooks == OPEN else _Hook.ENDED,
            "first_lacks": hooks == OPEN and own is _Hook.MISSED and self._attempts.comm.rank == 0,
            "can_go_back": is_able,
            "step_stands": hooks == ENDED or is_past,
        }

    def decide(self, bounds: dict[str, tuple[int, int]]) -> bool:
        """Says whether some rank must change its state or leave. If so the attempt runs no body."""
        history, some = self._position.history, {name: it[1] for name, it in bounds.items()}
        self._any_has_hooks = bool(some["has_hooks"])
        least, most = bounds["hook"]
        is_for_some = least <= _Hook.CUT and most in (_Hook.RECORDED, _Hook.RECORDED_ACROSS)
        is_for_all = some["first_lacks"] and some["can_go_back"] and self._shards == 1
        may_go = not (some["step_stands"] or bounds["undone"][0])
        if may_go and is_for_some and self._plan_for_some(most == _Hook.RECORDED_ACROSS):
            return True
        if may_go and most in (_Hook.CUT, _Hook.LACKING):
            is_for_all = self._has_all_shards()
        if may_go and (some["undone"] or is_for_all):
            if history.hooks == OPEN:
                self._attempts.at_commit(self.go if self._has_copy else self._attempts.give_up)
        elif bounds["undone"] == (False, True):
            if history.hooks == UNDONE:
                self._attempts.at_commit(self._attempts.give_up)
        elif not some["hands_on"]:
            if history.hooks == OPEN:
                history.hooks, history.new_files, history.logged = ENDED, [], 0
                history.is_repeat = False
            return False
        elif not bounds["hands_on"][0] or self._attempts.comm.replica != self._attempts.present[0]:
            # If all are leaving, as after an agent's death, the first waits for a new process.
            self._attempts.at_commit(lambda: setattr(self, "is_leaving", False))
        return True

    def _record(self, on_commit: Callable[[], bool], is_replay: bool) -> _Hook:
        policy = self._attempts.policy
        policy.results.begin(ON_COMMIT if self._any_has_hooks else None, is_replay)
        calls, stretch = policy.all_calls, policy.results.stretch
        try:
            has_ended = on_commit()
        finally:
            policy.results.begin(None)
        if stretch and stretch.lacks_a_rank:
            return _Hook.LACKING
        if not has_ended:
            return _Hook.CUT
        if not stretch or stretch.common_calls + stretch.own_calls != policy.all_calls - calls:
            return _Hook.ENDED
        is_across = stretch.own_calls or self._attempts.agree
        return _Hook.RECORDED_ACROSS if is_across else _Hook.RECORDED

    def _end_repeat(self, failure: Exception | None) -> None:
        """The first run may have removed or made the file at which the second has failed.

        So a rank fails only if others don't come here. They may be waiting for it in a call, which
        nothing else ends, and they have the state.
        """
        try:
            self._position.leavers.barrier_async().wait(_MEETING_S if failure else None)
        except driftsum.Error as error:
            if failure and isinstance(error, driftsum.Timeout):
                raise failure from None
        if failure:
            warnings.warn(f"on_commit ran again after a fault, and ends: {failure}", stacklevel=1)
            self._attempts.drop(failure)

    def _has_all_shards(self) -> bool:
        """Whether some rank has a copy of each."""
        copies = np.zeros(self._shards, np.uint8)
        copies[self._attempts.comm.shard] = self._has_copy
        self._attempts.together(lambda: self._position.world.all_reduce(copies, op="max"))
        return bool(copies.all())

    def _plan_for_some(self, is_across: bool) -> bool:
        """False if some shard has no rank that has ended the hook, and can go back."""
        attempts, comm = self._attempts, self._attempts.comm
        is_intact = self._has_copy and self._hook >= _Hook.RECORDED
        flags = np.zeros(self._shards + comm.world_size // self._shards, np.uint8)
        intact_shards, hit_replicas = np.split(flags, [self._shards])
        intact_shards[comm.shard], hit_replicas[comm.replica] = is_intact, not is_intact
        attempts.together(lambda: self._position.world.all_reduce(flags, op="max"))

        def go() -> None:
            history = self._position.history
            if not is_intact or (is_across and hit_replicas[comm.replica]):
                self._hook = _Hook.MISSED
            if not is_intact:
                attempts.give_up()
            attempts.sharded.reshard()
            history.after_hooks = [copy_of(self._shared.save()), history.wants_stop]
            self._earlier_after = KeptWeights(attempts, self._of_earlier_models)
            self._earlier_after.keep()
            self.go()

        if intact_shards.all():
            attempts.at_commit(go)
        return bool(intact_shards.all())

    def _own_tensors(self) -> list[Tensor]:
        modules = [it for it in self._parts if isinstance(it, nn.Module)]
        return [it for own in modules for it in (*own.parameters(), *own.buffers())]

    def _of_earlier_models(self) -> list[Tensor]:
        """Those are state too, and `update` may move them."""
        own, models = set(self._own_tensors()), self._position.models[: self._attempts.number - 1]
        return [it for model in models for _, it in model.named_tensors() if it not in own]

    def _load(self, state: list[Any]) -> None:
        with self._position.changing_state():
            self._attempts.sharded.reshard()
            self._shared.load(state)

    @property
    def _has_copy(self) -> bool:
        return self._has_run_hooks and self._made_for == self._form()

    @property
    def _has_run_hooks(self) -> bool:
        is_own = self._copy is not None and self._heals == self._position.heals
        return is_own and self._position.history.hooks == OPEN

    def _form(self) -> object:
        """No load takes a pruning back, or a new group of parameters."""
        modules = (it for it in self._parts if isinstance(it, nn.Module))
        return (
            [
                (name, it.shape)
                for root in modules
                for own in root.modules()
                for name, it in (*own._parameters.items(), *own._buffers.items())
                if it is not None and name not in own._non_persistent_buffers_set
            ],
            [len(groups_of(it)) for it in self._parts if isinstance(it, Optimizer)],
        )


class KeptWeights:
    """For code that may swap others in, and be cut short."""

    def __init__(self, attempts: Attempts, weights: Callable[[], Iterable[Tensor]]) -> None:
        self._sharded, self._weights = attempts.sharded, weights
        self._kept: dict[Tensor, Tensor] = {}
        self._addresses: dict[Tensor, int] = {}

    def keep(self) -> None:
        self._sharded.reshard()
        spare, self._kept = self._kept, {}
        for it in self._weights():
            if has_values(part := local(it)):
                old = spare.pop(it, None)
                if old is None or (old.shape, old.dtype) != (part.shape, part.dtype):
                    old = torch.empty_like(part, device="cpu")
                self._kept[it] = old.copy_(part)
        self._addresses = _addresses_of(self._kept)

    def restore(self) -> None:
        self._sharded.reset()
        _untie(self._addresses)
        for it, before in self._kept.items():
            if local(it).shape == before.shape:
                write(it, before)


def _addresses_of(tensors: Iterable[Tensor]) -> dict[Tensor, int]:
    return {it: it.data_ptr() for it in tensors if has_values(it.data)}


def _untie(addresses: dict[Tensor, int]) -> None:
    """After `weight.data = average.data`, a write to the one would change the other."""
    for it, address in _addresses_of(addresses).items():
        if address != addresses[it]:
            it.data = it.data.clone()

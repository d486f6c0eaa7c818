"""With `max_missing=0`, an iteration is made again if a fault has kept its hooks from their end.

Hooks are whatever follows a commit: `on_commit`, or a framework's callbacks, logs and saves. They
may read what the body has left, so a replacement can run them only after that body. Each rank
copies its state as a body begins, and the next attempt's first call says what becomes of the copy.

A hook that runs again counts twice in the script's own variables. So if the job's record has all
the calls of an `on_commit` that the survivors have ended, only the ranks that missed it run it, and
all then take the state that it had left. Otherwise all run their hooks again, but only if a fault
has cut one short, or if rank 0, which by custom logs, saves and decides, has missed its own.
"""

import enum
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from driftsum.torch._backend.results import ON_COMMIT
from driftsum.torch._replica import layout
from driftsum.torch._replica.attempts import Attempts
from driftsum.torch._replica.position import ENDED, OPEN, UNDONE
from driftsum.torch._replica.resuming import copy_of
from driftsum.torch._state.carried import SharedState, groups_of, has_values, local, write


class _Hook(enum.IntEnum):
    """What has become of this process's `on_commit` for the last commit."""

    MISSED = enum.auto()
    RECORDED = enum.auto()
    """It has ended, and a replacement could run it without the other replicas."""
    ENDED = enum.auto()
    CUT = enum.auto()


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
        self.on_back: Callable[[], object] = lambda: None
        self._copy: list[Any] | None = None
        self._made_for: object = None
        self._heals, self._hook = 0, _Hook.MISSED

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
            self._heals = self._position.heals
            self._made_for, self.is_firm = self._form(), False

    def note_commit(self) -> None:
        if self._any_has_hooks:
            self._position.history.hooks = OPEN

    def forget(self) -> None:
        self._copy, self._hook = None, _Hook.MISSED
        self._attempts.policy.results.kept.pop(ON_COMMIT, None)

    def run_hook(self, on_commit: Callable[[], None]) -> None:
        """`on_commit` drops the errors of a fault."""
        policy, history = self._attempts.policy, self._position.history
        after, history.after_hooks = history.after_hooks, None
        if not after or self._hook is _Hook.MISSED:
            policy.results.begin(ON_COMMIT if self._any_has_hooks else None, bool(after))
            calls, stretch = policy.all_calls, policy.results.stretch
            try:
                on_commit()
            finally:
                policy.results.begin(None)
            is_recorded = stretch and stretch.common_calls == policy.all_calls - calls
            self._hook = _Hook.RECORDED if is_recorded else _Hook.ENDED
            if policy.disturbed:
                # Without shards it has gone back by now, unless the script has caught the error.
                self._hook = _Hook.CUT if self._shards > 1 else _Hook.ENDED
        if after and history.hooks == OPEN:
            self._load(after[0])
            history.wants_stop |= after[1]

    def go(self) -> None:
        attempts, history, copy = self._attempts, self._position.history, self._copy
        assert copy, "only a rank that has run the body goes back"
        with self._position.changing_state():
            self.on_back()
            self._copy = None
            self._load(copy)
        history.hooks = UNDONE
        history.wants_stop &= attempts.may_be_told_to_end

    def votes(self) -> dict[str, int]:
        hooks, is_able = self._position.history.hooks, self._has_copy and not self.is_firm
        # A framework's hooks are not recorded.
        own = _Hook.ENDED if self._has_run_hooks and self._hook is _Hook.MISSED else self._hook
        return {
            "has_hooks": self.has_hooks and self._applies,
            "hands_on": self.is_leaving,
            "undone": hooks == UNDONE,
            "hook": own if hooks == OPEN else _Hook.ENDED,
            "first_lacks": hooks == OPEN and own is _Hook.MISSED and self._attempts.comm.rank == 0,
            "can_go_back": is_able,
            "step_stands": hooks == ENDED or (self._has_run_hooks and not is_able),
        }

    def decide(self, bounds: dict[str, tuple[int, int]]) -> bool:
        """Says whether some rank must change its state or leave. If so the attempt runs no body."""
        history, some = self._position.history, {name: it[1] for name, it in bounds.items()}
        self._any_has_hooks = bool(some["has_hooks"])
        is_for_some = bounds["hook"] == (_Hook.MISSED, _Hook.RECORDED)
        is_due = is_for_some or some["first_lacks"] or some["hook"] == _Hook.CUT
        is_wanted = some["undone"] or (is_due and some["can_go_back"] and self._has_all_shards())
        if is_wanted and not some["step_stands"] and not bounds["undone"][0]:
            if history.hooks == OPEN:
                if is_for_some and self._has_copy:
                    self._attempts.at_commit(self._keep_what_hooks_left)
                self._attempts.at_commit(self.go if self._has_copy else self._attempts.give_up)
        elif bounds["undone"] == (False, True):
            if history.hooks == UNDONE:
                self._attempts.at_commit(self._attempts.give_up)
        elif not some["hands_on"]:
            if history.hooks == OPEN:
                history.hooks, history.new_files, history.logged = ENDED, [], 0
            return False
        return True

    def _has_all_shards(self) -> bool:
        """Whether some rank has a copy of each."""
        copies = np.zeros(self._shards, np.uint8)
        copies[self._attempts.comm.shard] = self._has_copy
        self._attempts.together(lambda: self._position.world.all_reduce(copies, op="max"))
        return bool(copies.all())

    def _keep_what_hooks_left(self) -> None:
        history = self._position.history
        history.after_hooks = [copy_of(self._shared.save()), history.wants_stop]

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

    def __init__(self, attempts: Attempts, model: nn.Module) -> None:
        self._sharded, self._model = attempts.sharded, model
        self._kept: dict[Tensor, Tensor] = {}

    def keep(self) -> None:
        self._sharded.reshard()
        spare, self._kept = self._kept, {}
        for it in self._model.parameters():
            if has_values(part := local(it)):
                old = spare.pop(it, None)
                if old is None or (old.shape, old.dtype) != (part.shape, part.dtype):
                    old = torch.empty_like(part, device="cpu")
                self._kept[it] = old.copy_(part)

    def restore(self) -> None:
        self._sharded.reset()
        for it, before in self._kept.items():
            if local(it).shape == before.shape:
                write(it, before)

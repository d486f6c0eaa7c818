"""With `max_missing=0`, an iteration is made again if a fault has kept its hooks from their end.

Hooks are whatever follows a commit: `on_commit`, or a framework's callbacks, logs and saves. They
may read what the body has left, so a replacement can run them only after that body. Each rank
copies its state as a body begins, and the next attempt's first call says what becomes of the copy.

The job goes back if a fault has cut some rank's hooks short, or if rank 0, which by custom logs,
saves and decides, was lost in its own. Any other loss repeats nothing, since a hook that has ended
would count twice in the script's own variables.
"""

from collections.abc import Callable
from typing import Any

from torch import nn
from torch.optim import Optimizer

from driftsum.torch._replica import layout
from driftsum.torch._replica.attempts import Attempts
from driftsum.torch._replica.position import ENDED, OPEN, UNDONE
from driftsum.torch._replica.resuming import copy_of
from driftsum.torch._state.carried import SharedState, groups_of, has_values, local, write


class GoingBack:
    def __init__(self, attempts: Attempts, shared: SharedState, parts: list[Any]) -> None:
        """`parts` are those of the state."""
        self._attempts, self._position = attempts, attempts.position
        self._shared, self._parts = shared, parts
        comm, policy = attempts.comm, attempts.policy
        # The shards of a replica might go back at different times, and save a mixed checkpoint.
        is_whole = comm.replica_size == 1 < comm.world_size and not policy.may_lose_replicas
        self._applies = is_whole and layout.may_heal(comm, policy)
        self.has_hooks = self._any_has_hooks = False
        self.is_firm = False
        """Whether the script has come so far that only a new process can go back."""
        self.is_leaving = False
        """Whether this process only waits for another to have its state."""
        self.on_back: Callable[[], object] = lambda: None
        self._copy: list[Any] | None = None
        self._made_for: object = None
        self._heals = 0

    @property
    def is_possible(self) -> bool:
        return self._has_run_hooks and self._made_for == self._form()

    def note_body(self) -> None:
        if self._any_has_hooks:
            self._attempts.sharded.reshard()
            self._copy = copy_of(self._shared.save(), self._copy)
            self._heals = self._position.heals
            self._made_for, self.is_firm = self._form(), False

    def note_commit(self) -> None:
        if self._any_has_hooks:
            self._position.history.hooks = OPEN

    def forget(self) -> None:
        self._copy = None

    def go(self) -> None:
        attempts, history, copy = self._attempts, self._position.history, self._copy
        assert copy, "only a rank that has run the body goes back"
        with self._position.changing_state():
            self.on_back()
            attempts.sharded.reshard()
            self._copy = None
            self._shared.load(copy)
        history.hooks = UNDONE
        history.wants_stop &= attempts.may_be_told_to_end

    def votes(self) -> dict[str, int]:
        hooks, is_able = self._position.history.hooks, self.is_possible and not self.is_firm
        is_new = hooks == OPEN and not self._has_run_hooks
        return {
            "has_hooks": self.has_hooks and self._applies,
            "hands_on": self.is_leaving,
            "undone": hooks == UNDONE,
            "lacks_hooks": is_new and self._attempts.comm.rank == 0,
            "can_go_back": is_able,
            "step_stands": hooks == ENDED or (self._has_run_hooks and not is_able),
        }

    def decide(self, bounds: dict[str, tuple[int, int]]) -> bool:
        """Says whether some rank must change its state or leave. If so the attempt runs no body."""
        history, some = self._position.history, {name: it[1] for name, it in bounds.items()}
        self._any_has_hooks = bool(some["has_hooks"])
        is_wanted = some["undone"] or (some["lacks_hooks"] and some["can_go_back"])
        if is_wanted and not some["step_stands"] and not bounds["undone"][0]:
            if history.hooks == OPEN:
                self._attempts.at_commit(self.go if self.is_possible else self._attempts.give_up)
        elif bounds["undone"] == (False, True):
            if history.hooks == UNDONE:
                self._attempts.at_commit(self._attempts.give_up)
        elif not some["hands_on"]:
            if history.hooks == OPEN:
                history.hooks, history.new_files, history.logged = ENDED, [], 0
            return False
        return True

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


def keep_weights(attempts: Attempts, model: nn.Module) -> Callable[[], None]:
    """Before code that may swap others in, and be cut short. Gives what puts these back."""
    attempts.sharded.reshard()
    weights = (it for it in model.parameters() if has_values(local(it)))
    kept = [(it, local(it).to("cpu", copy=True)) for it in weights]

    def restore() -> None:
        attempts.sharded.reset()
        attempts.sharded.reshard()
        for it, before in kept:
            if local(it).shape == before.shape:
                write(it, before)

    return restore

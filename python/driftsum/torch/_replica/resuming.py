"""A script that has loaded a checkpoint goes through the loops before it as a replacement does.

The code between those loops has had its effect in the run that wrote the checkpoint, as in filling
a reference model or stepping a scheduler. A heal undoes its second run in a replacement. Here the
process keeps a copy of its state for that.
"""

from typing import Any

from driftsum.torch._replica.fsdp import ShardedModules
from driftsum.torch._replica.position import WAIT, Loop
from driftsum.torch._state.carried import SharedState


class Resuming:
    def __init__(self, shared: SharedState, sharded: ShardedModules) -> None:
        self._shared, self._sharded = shared, sharded
        self.iteration: int | None = None
        """While the script is between such loops: the iteration at which the last one ended."""
        self._past: dict[Loop, int] = {}
        self._kept: list[Any] | None = None

    @property
    def is_replaying(self) -> bool:
        """Whether the script may have made changes that are to be undone."""
        return self._kept is not None

    def begin(self, past: dict[Loop, int]) -> None:
        """After a load. `past` has the loops that the checkpoint has behind it, with their ends."""
        self._past, self._kept, self.iteration = past, None, None

    def open(self, loop: Loop) -> None:
        self.iteration = self._past.get(loop)
        if self.iteration is not None:
            if self._kept is None:
                self._sharded.reshard()
                self._kept = _copy_of(self._shared.save())
            return
        if self._kept is not None:
            self._sharded.reshard()
            self._shared.load(_copy_of(self._kept))
        # A checkpoint records no wait, so more of its past may follow one.
        if loop.kind != WAIT:
            self._kept = None


def _copy_of(saved: list[Any]) -> list[Any]:
    """A saved state shares the tensors' memory, and a loaded one may go on to use the arrays'."""
    tree, places, arrays = saved
    return [tree, places, [it.copy() for it in arrays]]

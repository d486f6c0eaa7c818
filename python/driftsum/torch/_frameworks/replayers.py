"""The barriers of an epoch's first lines, for the ranks that run those again after a heal.

The job has long passed them. But a replay writes the same files again, so those that replay
together, as after a host's loss or a resume, must wait for each other.
"""

from collections.abc import Callable

import numpy as np

import driftsum


class Replayers:
    def __init__(self, group_of: Callable[[list[int]], driftsum.Group]) -> None:
        self._group_of = group_of
        self.ranks: list[int] = []
        """Those of the open attempt, if this is one of several."""
        self.has_begun = False
        """Until then the script may be running its last epoch's last lines in vain."""
        self._is_broken = self._is_misled = False

    def barrier(self) -> None:
        if self.ranks and self.has_begun:
            self._meet(is_done=False)
            self._is_misled = self._is_broken

    def end(self) -> bool:
        """Lets the others through any further barriers. False if a fault has opened one early."""
        while self.ranks and not self._meet(is_done=True):
            pass
        is_misled, self.ranks = self._is_misled, []
        self.has_begun = self._is_broken = self._is_misled = False
        return not is_misled

    def _meet(self, is_done: bool) -> bool:
        """Says whether there is nobody left to wait for."""
        if not self._is_broken:
            flags = np.empty(len(self.ranks), np.uint8)
            try:
                self._group_of(self.ranks).all_gather(flags, np.array([is_done], np.uint8))
                return bool(flags.all())
            except (driftsum.Incomplete, driftsum.Aborted, driftsum.AgentLost):
                self._is_broken = True
        return True

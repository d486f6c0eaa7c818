"""Ends the calls that saves by only some ranks have left with the agents.

No call can be taken back, and an agent visits each open one ten times a second. But once a later
iteration has committed, nobody is still on the way to that save. So now and then the ranks tell
each other which roll calls are open, and those that never came make their calls. These don't match
the first ones, so the steps fail, and nobody looks at their outcome.
"""

import contextlib
import json
from dataclasses import dataclass, field

import numpy as np

import driftsum
from driftsum.torch._checkpoint.turns import FAULTS
from driftsum.torch._state.digest import spread

# How many commits lie between two searches. A search that finds nothing is one small call.
_EVERY = 16
# Each group of a roll call has a question and its withdrawal.
_CALLS = 2

_Key = tuple[str, tuple[int, ...]]
Found = dict[_Key, int]
"""For a name and its ranks, how many such groups there are, up to the last with an open call."""


@dataclass
class RecordedGroup:
    """A group of a roll call, with the calls that this rank has made to it."""

    group: driftsum.Group
    calls: list[driftsum.Handle] = field(default_factory=list)

    def is_open(self) -> bool:
        if not self.calls:
            return False
        try:
            if not self.calls[-1].done():
                return True
            self.calls[-1].wait(0)
        except driftsum.Error as error:
            # A call that has timed out counts as done, but stays with the agent.
            return isinstance(error, driftsum.Timeout)
        return False


class Leftovers:
    def __init__(self, comm: driftsum.Communicator) -> None:
        self._comm = comm
        self._world = comm.group(range(comm.world_size), name="replica's open roll calls")
        # In the order in which they were made, since the nth is the same group on every rank.
        self._groups: dict[_Key, list[RecordedGroup]] = {}

    def group(self, name: str, ranks: tuple[int, ...]) -> RecordedGroup:
        made = RecordedGroup(self._comm.group(ranks, name=name))
        self._groups.setdefault((name, ranks), []).append(made)
        return made

    def find(self, commits: int) -> Found | None:
        """All ranks of an attempt call it, and get the same. None if not due, or after an abort."""
        if not commits or commits % _EVERY:
            return None
        own = {
            key: count
            for key, groups in self._groups.items()
            for count, group in enumerate(groups, 1)
            if group.is_open()
        }
        found: Found = {}
        nobody = self._world.world_size
        with contextlib.suppress(driftsum.Aborted, driftsum.AgentLost):
            while True:
                news = [(*key, count) for key, count in own.items() if count > found.get(key, 0)]
                teller = np.array([self._world.rank if news else nobody], np.int64)
                self._world.all_reduce(teller, op="min")
                if teller[0] == nobody:
                    return found
                told = json.loads(spread(self._world, json.dumps(news), int(teller[0])))
                found |= {(name, tuple(ranks)): count for name, ranks, count in told}
        return None

    def end(self, found: Found) -> None:
        """Call it once the attempt of `find` has committed, since these calls belong to none.

        If a rank misses this, the calls are found again. So all remember them until they aren't.
        """
        self._groups = {key: groups for key, groups in self._groups.items() if key in found}
        with contextlib.suppress(*FAULTS):
            for key, count in found.items():
                if self._comm.rank not in key[1]:
                    continue
                while len(self._groups.get(key, [])) < count:
                    self.group(*key)
                for it in self._groups[key][:count]:
                    while len(it.calls) < _CALLS:
                        it.calls.append(it.group.barrier_async())

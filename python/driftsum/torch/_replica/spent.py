"""What a replica does if it must start again, but may be the last.

Either its other library has failed, or a fault has ended its script between loops. A heal and a
save need only Driftsum. So its ranks make empty attempts without that library, until a replica that
stays has their state. If none comes, they save it. If one of them has died, and the others are tied
to it, they only save if the job asks.
"""

import logging
import math
import time
from collections.abc import Callable

import numpy as np

import driftsum
from driftsum._native import running_time
from driftsum.torch._backend import inside

IS_SPENT = 2
"""Such a rank's vote. That of any other is a bool."""
# How long the ranks of a replica that has lost one wait for their agent to ask for a save.
_ASKED_WITHIN_S = 1.0
_ANSWER_S, _NEWS_S = 0.05, 3.0
_log = logging.getLogger("driftsum")


class _Incomplete(Exception):
    """This replica has lost a rank, so it can give its state to no other."""


class Spent:
    def __init__(self, comm: driftsum.Communicator) -> None:
        self._comm, self._deadline = comm, math.inf
        self._waits_until = running_time() + comm._native.timeout_s()
        self.has_saved = self._may_leave = self._is_needed = self._has_logged = False

    def hand_on(self, attempt: Callable[[], bool], must_save: Callable[[], bool]) -> None:
        """`attempt` makes one, and says whether it has committed.

        Args:
            must_save: says whether to, though no attempt has shown that this replica is the last.
        """
        inside.hang_up()
        try:
            while not (attempt() and self._may_leave):
                time.sleep(_ANSWER_S)
        except (_Incomplete, driftsum.Error):
            if must_save() or self._is_needed:
                self._comm._native.save_now()
            if self.has_saved:
                self._comm._native.fail()
        else:
            if self._is_needed:
                self._comm._native.save_now()

    def stand_in(self, _: object) -> None:
        """In place of `agree`, which is called ten times a second while the rank waits to enter."""
        if is_out(self._comm):
            self._deadline = min(self._deadline, time.monotonic() + _ASKED_WITHIN_S)
        if time.monotonic() > self._deadline:
            raise _Incomplete

    @property
    def is_late(self) -> bool:
        return running_time() > self._waits_until

    def decide(self, is_needed: bool, is_late: bool) -> None:
        self._is_needed, self._may_leave = is_needed, is_late or not is_needed
        if not (self._may_leave or self._has_logged):
            self._has_logged = True
            _log.warning(
                "rank %d must start again after a fault. It waits until another replica has its "
                "state",
                self._comm.rank,
            )


def ask_who_keeps(
    world: driftsum.Group, size: int, present: list[int], is_leaving: bool, is_late: bool
) -> tuple[bool, bool]:
    """Whether this replica must keep the state, and whether it has done so for `timeout`.

    The first keeps it until another, whose ranks all remain, has it too. Its ranks give up at one
    commit, so that their files make one checkpoint.
    """
    (first, *others), replica = present, world.rank // size
    flags = np.zeros(world.world_size // size + 1, np.uint8)
    flags[replica], flags[-1] = is_leaving, is_leaving and is_late and replica == first
    world.all_reduce(flags, op="max")
    return replica == first and all(flags[it] for it in others), bool(flags[-1])


def is_out(comm: driftsum.Communicator) -> bool:
    """Whether the agent says that this replica has lost a rank since the last commit."""
    return comm.rank in _away(comm)


def has_lost_more(comm: driftsum.Communicator, absent: frozenset[int]) -> bool:
    """Whether others are away too. The other library may tell of a death sooner than the agent."""
    deadline = time.monotonic() + _NEWS_S
    while not (lost := _away(comm) - absent) and time.monotonic() < deadline:
        pass
    return bool(lost)


def _away(comm: driftsum.Communicator) -> set[int]:
    """The ranks whose replicas have not been whole since the last commit."""
    comm._native.say_writing(True)
    time.sleep(_ANSWER_S)
    ranks = comm._native.say_writing(True)
    comm._native.say_writing(False)
    return set(ranks or ())

"""What a replica does once its other library has failed. It must start again, but may be the last.

A heal and a save need only Driftsum. So its ranks make empty attempts without that library, until
a replica that stays has their state. If one of them has died, the rest only save, if the job asks.
"""

import logging
import math
import time
from collections.abc import Callable

import driftsum
from driftsum._native import running_time
from driftsum.torch._backend import inside

IS_SPENT = 2
"""Such a rank's vote. That of any other is a bool."""
# How long the ranks of a replica that has lost one wait for their agent to ask for a save.
_ASKED_WITHIN_S = 1.0
_ANSWER_S = 0.05
_log = logging.getLogger("driftsum")


class _Incomplete(Exception):
    """This replica has lost a rank, so it can give its state to no other."""


class Spent:
    def __init__(self, comm: driftsum.Communicator) -> None:
        self._comm, self._deadline = comm, math.inf
        self._waits_until = running_time() + comm._native.timeout_s()
        self.has_saved = self._may_leave = self._has_logged = False

    def hand_on(self, attempt: Callable[[], bool]) -> None:
        """`attempt` makes one, and says whether it has committed."""
        inside.hang_up()
        try:
            while not (attempt() and self._may_leave):
                time.sleep(_ANSWER_S)
        except (_Incomplete, driftsum.Error):
            if self.has_saved:
                self._comm._native.fail()

    def stand_in(self, _: object) -> None:
        """In place of `agree`, which is called ten times a second while the rank waits to enter."""
        if is_out(self._comm):
            self._deadline = min(self._deadline, time.monotonic() + _ASKED_WITHIN_S)
        if time.monotonic() > self._deadline:
            raise _Incomplete

    def decide(self, are_all_spent: bool, present: list[int]) -> None:
        """The first replica keeps the state for `timeout`, as in `leaving`."""
        is_needed = are_all_spent and self._comm.replica == present[0]
        self._may_leave = not is_needed or running_time() > self._waits_until
        if not (self._may_leave or self._has_logged):
            self._has_logged = True
            _log.warning(
                "rank %d must start again, since its other library has failed. It waits until "
                "another replica has its state",
                self._comm.rank,
            )


def is_out(comm: driftsum.Communicator) -> bool:
    """Whether the agent says that this replica has lost a rank since the last commit."""
    comm._native.say_writing(True)
    time.sleep(_ANSWER_S)
    away = comm._native.say_writing(True)
    comm._native.say_writing(False)
    return comm.rank in (away or ())

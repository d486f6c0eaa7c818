"""Where the job is in its script, as data that a heal carries.

Each call of `run`, `iterations` or `wait_for_all` is a *loop*, known only by its arguments. The job
records how each has ended. A process that is behind runs the same script, in which the loops on
that record return at once, and takes part from the loop that the job is in.
"""

import hashlib
import weakref
from collections import Counter
from collections.abc import Callable, Generator
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from torch import nn

import driftsum

WAIT = "wait_for_all"
_USE_STOP = "End a phase with replica.stop(), which all ranks and any replacement follow"


class Loop(NamedTuple):
    replica: int
    """The number of its `Replica` in the process, from 1."""
    name: str
    until: int
    """Its count. For `wait_for_all`, the iteration at the call."""
    repeat: int
    """How many earlier loops had the same three fields."""

    def __str__(self) -> str:
        name = f" {self.name!r}" if self.name else ""
        return f"the loop{name} to {self.until} of Replica {self.replica}"


@dataclass(frozen=True)
class Answers:
    """What the ranks of an attempt have told each other before its body."""

    stops: bool
    objection: str | None
    """Why this rank may not go on."""
    is_split: bool
    """Whether any rank may not."""


class Position:
    """One process's place, over all its `Replica`s."""

    def __init__(self, comm: driftsum.Communicator) -> None:
        self.world = comm.group(range(comm.world_size), name="replica's position")
        self.leavers = comm.group(range(comm.world_size), name="replica's early exits")
        self.models: list[weakref.ref[nn.Module]] = []
        """Of each `Replica` so far."""
        self.has_state = not comm._joined_late
        self.here = Loop(0, "", 0, 0)
        """The loop that this process has opened last. Before the first, one of no `Replica`."""
        self.job: Loop | None = None
        """The job's loop, while this process is behind that."""
        self.refusal: Exception | None = None
        """Why this process's place can't be trusted. It never takes part again."""
        self.running: Callable[[], Generator[int, None, None] | None] = lambda: None
        self.has_left_early = False
        """Whether `break`, or an exception that no generator can see, has ended `here`."""
        self._opened = Counter[tuple[int, str, int]]()
        # What may be tried again, if an exception has ended `here`: a body, or None for any.
        self._retry: tuple[object] | None = None
        # The job's record, which a heal replaces.
        self.ended: dict[Loop, int] = {}
        """For each loop that is over, the model's iteration then."""
        self.wants_stop = False
        self._starts: dict[int, int] = {}
        self._early_exits = 0
        self._has_failed = False

    def open(
        self, replica: int, name: str, until: int, iteration: int, body: object, is_in_handler: bool
    ) -> Loop:
        if self.refusal:
            raise self.refusal
        last = self.here
        if self._retry:
            if last[:3] == (replica, name, until) and self._retry[0] in (None, body):
                self._retry = None
                return last
            self.end(iteration, is_early=last.name != WAIT)
            self._has_failed |= last.name != WAIT
        self._has_failed |= is_in_handler
        self._retry, self.has_left_early = None, False
        self.here = Loop(replica, name, until, self._opened[replica, name, until])
        self._opened[replica, name, until] += 1
        if self.has_state:
            self._starts.setdefault(replica, iteration)
        return self.here

    @property
    def follows_a_failure(self) -> bool:
        """Whether an exception has led to this loop, or to an earlier one."""
        return self._has_failed

    def end(self, iteration: int, *, is_early: bool = False) -> None:
        self._early_exits += is_early and self.here not in self.ended
        self.has_left_early |= is_early
        self.ended[self.here], self.wants_stop = iteration, False

    def fail(self, error: BaseException, body: object) -> None:
        """The loop stays open, so that the script can try it again."""
        self._retry = (None if isinstance(error, driftsum.Error) else body or object(),)

    def passed_at(self) -> int | None:
        """If this process is behind, and the job has been through `here`: its iteration then."""
        if not self.job or self.here == self.job:
            return None
        if self.here in self.ended:
            return self.ended[self.here]
        # A job that has resumed from a checkpoint may have skipped the loops before that.
        is_before = self.here.until <= self._starts.get(self.here.replica, -1)
        return self.here.until if is_before else None

    def check_reachable(self) -> None:
        """After a heal. The job is in this loop or has been, or else the script has gone astray."""
        if self.job and self._has_failed and self.job.name != WAIT:
            self.refusal = followed_failure()
        elif self.job and self.passed_at() is None:
            self.refusal = driftsum.ConfigError(
                f"this rank has come to {self.here}, but the job is in {self.job} and never was "
                "there. Which loop comes next may depend only on replica.iteration and on `state`"
            )
        if self.refusal:
            raise self.refusal

    def why_unfinished(self) -> Exception | None:
        if self.refusal or not self.job:
            return self.refusal
        return driftsum.ConfigError(
            f"this rank's script has ended, but the job is in {self.job}, so its state is not the "
            "job's. Which loop comes next may depend only on replica.iteration and on `state`"
        )

    def ask_all(self) -> Answers:
        """The first call of every attempt, so no commit joins ranks that are in different loops."""
        mark = int.from_bytes(hashlib.sha1(repr(tuple(self.here)).encode()).digest()[:7], "little")
        most = np.array([self._early_exits, mark, self.wants_stop], np.int64)
        self.world.all_reduce(both := np.concatenate([most, -most]), op="max")
        most, least, objection = both[:3], -both[3:], None
        if self._early_exits > least[0]:
            objection = f"this rank has left a loop early, and others have stayed. {_USE_STOP}"
        elif most[0] == least[0] and most[1] != least[1]:
            objection = f"this rank is in {self.here}, and others are in another loop"
        return Answers(bool(most[2]), objection, bool((most[:2] != least[:2]).any()))

    def state_dict(self) -> list[Any]:
        ended = [[*loop, iteration] for loop, iteration in self.ended.items()]
        counts = self._starts, self._early_exits, self._has_failed, self.wants_stop
        return [tuple(self.here), ended, *counts]

    def load_state_dict(self, state: list[Any]) -> None:
        job, ended, self._starts, self._early_exits, self._has_failed, self.wants_stop = state
        self.ended = {Loop(*it[:-1]): it[-1] for it in ended}
        self.job = None if Loop(*job) == self.here else Loop(*job)


def followed_failure() -> Exception:
    return driftsum.ConfigError(
        "an exception has led from one loop to another. A replacement would not raise it, and so "
        f"could take another way through the script. {_USE_STOP}"
    )


def doubtful_exit() -> Exception:
    return driftsum.ConfigError(
        "this rank has left its loop from a body that a fault had aborted, perhaps because of a "
        f"stand-in for a result. Use replica.run(), which tries such a body again. {_USE_STOP}"
    )


_positions = weakref.WeakKeyDictionary[driftsum.Communicator, weakref.ref[Position]]()


def position_in(comm: driftsum.Communicator) -> Position:
    if (position := _positions.get(comm, lambda: None)()) is None:
        _positions[comm] = weakref.ref(position := Position(comm))
        # This also keeps it alive.
        comm._hooks.why_unfinished = position.why_unfinished
    return position

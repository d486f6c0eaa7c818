"""Where in its script a process is. One that was replaced, or out, is at an earlier line."""

import weakref
from collections.abc import Iterable
from typing import Any

from torch import Tensor

import driftsum


class Place:
    """What the `Replica`s that one process makes, one after the other, must know of each other."""

    def __init__(self, is_replacement: bool) -> None:
        self.has_state = not is_replacement
        """Whether this process has had the job's state."""
        self.is_behind = False
        """Whether its last attempt found that the job had left its loop."""
        self.newest = 0
        """The number of its newest `Replica`, from 1."""
        self.kept: list[Any] | None = None
        """The job's state, if that is of a `Replica` that this process has yet to reach."""
        self._parameters: list[weakref.ref[Tensor]] = []

    def add_replica(self, parameters: Iterable[Tensor]) -> None:
        """`parameters` are all that a heal of the new `Replica` brings."""
        known = {id(it): it for it in parameters}
        if self.kept and any(id(it()) not in known for it in self._parameters):
            raise driftsum.ConfigError(
                "this rank has missed the training of an earlier Replica, and the job's present "
                "one lacks some of that model's parameters, so nothing can heal them. Keep the "
                "earlier model in this one or in `state`, or train each in a job of its own"
            )
        self.newest += 1
        self._parameters = [weakref.ref(it) for it in known.values()]


_places = weakref.WeakKeyDictionary[driftsum.Communicator, Place]()


def place_in(comm: driftsum.Communicator) -> Place:
    return _places.setdefault(comm, Place(comm._joined_late))


class Loop:
    """The loop that the job is in, as a part of the shared state.

    As a rule the number of updates shows whether a loop is over. But a checkpoint that is loaded
    between two loops turns that back, and then a loop is known by its count and its line.
    """

    def __init__(self) -> None:
        self.has_gone_back = False
        self.name = ""

    def is_other_than(self, name: str) -> bool:
        return self.has_gone_back and name != self.name

    def state_dict(self) -> tuple[bool, str]:
        return self.has_gone_back, self.name

    def load_state_dict(self, state: tuple[bool, str]) -> None:
        self.has_gone_back, self.name = state

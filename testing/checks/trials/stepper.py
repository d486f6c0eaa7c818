"""The simplest rank that callers.py's verifier can judge, for firewalls.py and launches.py.

Each call has a random ticket in its rank's place, and that ticket times a pattern in the rest.
"""

from __future__ import annotations

import secrets
import time
from collections.abc import Callable

import numpy as np

import driftsum
from testing.checks.trials.callers import LOSSES, WAITS


class Stepper:
    def __init__(self, note: Callable, length: int, **settings):
        self.note, self.is_transactional = note, bool(settings.get("replica_size"))
        self.pattern = np.random.PCG64(0).random_raw(length) | np.uint64(1)
        self.comm = self.persist(lambda: driftsum.init(**settings))
        # The fold of all commits, and the number of the last commit that lacked nobody.
        self.state = np.zeros(2, np.uint64)
        if self.is_transactional:
            self.comm.share_state(lambda: self.state, self.load)

    def load(self, saved: np.ndarray) -> None:
        np.copyto(self.state, saved)

    def persist(self, action: Callable):
        while True:
            try:
                return action()
            except (*WAITS, driftsum.AgentLost) as error:
                self.note("error", name=type(error).__name__, text=str(error))
                time.sleep(0.05)

    def start(self, group, key: int, **fields) -> tuple[int, np.ndarray, driftsum.Handle]:
        ticket = secrets.randbits(56) + 1
        self.note("drew", key=key, ticket=ticket, **fields)
        array = np.concatenate([np.zeros(group.world_size, np.uint64), self.pattern * ticket])
        array[group.rank] = ticket
        return ticket, array, group.all_reduce_async(array)

    def tickets_in(self, array: np.ndarray) -> list[int] | None:
        tickets, rest = np.split(array, [len(array) - len(self.pattern)])
        return tickets.tolist() if np.array_equal(rest, self.pattern * tickets.sum()) else None

    def step(self, group, key: int, persists: bool = True) -> None:
        """One call of a plain job."""
        try:
            ticket, array, handle = self.start(group, key)
            report = self.persist_wait(handle) if persists else handle.wait()
        except LOSSES as error:
            if not persists:
                raise
            self.note("error", name=type(error).__name__, text=str(error))
            self.persist(self.comm.rejoin)
        else:
            fields = {"members": list(report.members), "whole": not report.missing}
            self.note("result", key=key, ticket=ticket, tickets=self.tickets_in(array), **fields)

    def persist_wait(self, handle: driftsum.Handle) -> driftsum.Report:
        while True:
            try:
                return handle.wait()
            except WAITS as error:
                self.note("error", name=type(error).__name__, text=str(error))
                time.sleep(0.05)

    def attempt(self, meanwhile: Callable = lambda number: None) -> None:
        """One attempt of a transactional job. `meanwhile` runs while its call is in flight."""

        def update() -> None:
            tickets = self.tickets_in(array)
            self.state[0] = (int(self.state[0]) * 3 + sum(tickets or [])) % 2**64
            self.state[1] = self.state[1] if it.missing else it.number
            fields = {"members": list(it.members), "whole": not it.missing}
            self.note("result", key=it.number, ticket=ticket, tickets=tickets, **fields)

        with self.comm.iteration(update) as it:
            ticket, array, handle = self.start(self.comm, it.number, state=int(self.state[0]))
            meanwhile(it.number)
            handle.wait()

"""The rank program: an ordinary training loop, which records what it sends and gets.

Each attempt draws a random ticket. Its array has the ticket in the rank's own position, and the
ticket times a pattern after that. So a sum shows which attempt of which process is in it.
The job ends with the first step in which some rank has seen the file `stop`.
"""

from __future__ import annotations

import os
import random
import secrets
import sys
import time
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

import driftsum

from .job import Job, draw
from .record import Writer, fold

Words = NDArray[np.uint64]
WAITS = (driftsum.Timeout, driftsum.TooManyMissing, driftsum.NoQuorum)
HISTORY, SHARD, IS_DONE, PAYLOAD = range(4)  # Positions in the state.


def pattern(length: int) -> Words:
    return np.random.PCG64(0).random_raw(length) | np.uint64(1)


class Rank:
    def __init__(self, folder: Path, job: Job, note: Writer):
        self.folder, self.job, self.note = folder, job, note
        self.pattern = pattern(job.length)
        self.comm = driftsum.init()

    def contribution(self, group: driftsum.Group, ticket: int) -> Words:
        array = np.zeros(group.world_size + self.job.length, np.uint64)
        array[group.rank], array[group.world_size :] = ticket, self.pattern * np.uint64(ticket)
        return array

    def tickets_in(self, array: Words) -> list[int] | None:
        tickets, rest = np.split(array, [len(array) - self.job.length])
        return tickets.tolist() if np.array_equal(rest, self.pattern * tickets.sum()) else None

    def draw_ticket(self) -> int:
        """An odd one asks the job to end."""
        return 2 * (secrets.randbits(44) + 1) + (self.folder / "stop").exists()

    def compute(self) -> None:
        time.sleep(self.job.compute * random.random() ** 2)
        while (self.folder / f"hang-{os.getpid()}").exists():
            time.sleep(0.05)

    def note_error(self, error: Exception) -> None:
        self.note("error", name=type(error).__name__, text=str(error)[:400])


class PlainRank(Rank):
    def run(self) -> None:
        while True:
            try:
                if any(ticket % 2 for ticket in self.step() or []):
                    return
            except (driftsum.FellBehind, driftsum.AgentLost) as error:
                if not self.job.replacements:
                    raise
                self.note_error(error)
                self.comm.rejoin()

    def step(self) -> list[int] | None:
        self.compute()
        ticket = self.draw_ticket()
        array = self.contribution(self.comm, ticket)
        self.note("sent", number=self.comm.step, ticket=ticket)
        report = self.comm.all_reduce(array)
        tickets, members = self.tickets_in(array), list(report.members)
        self.note("commit", number=report.step, ticket=ticket, tickets=tickets, members=members)
        return tickets


class TransactionalRank(Rank):
    """Its state has a hash of all commits, one of its shard's sums, and a payload made of that."""

    def run(self) -> None:
        comm, job = self.comm, self.job
        self.filling = pattern(job.state_length)
        self.state = np.zeros(PAYLOAD + job.state_length, np.uint64)
        self.peers = comm.group(job.holders(comm.shard))
        comm.share_state(lambda: self.state, self.load)
        while not self.state[IS_DONE]:
            try:
                self.attempt()
            except WAITS as error:
                self.note_error(error)
                time.sleep(0.2)

    def hashes(self) -> list[int] | None:
        is_intact = np.array_equal(self.state[PAYLOAD:], self.filling * self.state[SHARD])
        return self.state[:IS_DONE].tolist() if is_intact else None

    def load(self, saved: Words) -> None:
        self.state[:] = saved
        self.note("loaded", state=self.hashes())

    def attempt(self) -> None:
        def update() -> None:
            tickets, shares = self.tickets_in(total), self.tickets_in(share)
            self.state[HISTORY] = fold(int(self.state[HISTORY]), tickets)
            self.state[SHARD] = fold(int(self.state[SHARD]), shares)
            self.state[IS_DONE] = any(ticket % 2 for ticket in tickets or [])
            self.state[PAYLOAD:] = self.filling * self.state[SHARD]
            sums = {"tickets": tickets, "shares": shares, "members": list(it.members)}
            self.note("commit", number=it.number, ticket=ticket, state=self.hashes(), **sums)

        with self.comm.iteration(update) as it:
            self.compute()
            ticket = self.draw_ticket()
            total, share = (self.contribution(group, ticket) for group in (self.comm, self.peers))
            self.note("sent", number=it.number, ticket=ticket, state=self.hashes())
            handle = self.comm.all_reduce_async(total)
            self.peers.all_reduce(share)
            handle.wait()
            self.compute()  # So that faults often find some ranks with a vote cast.


def main(folder: Path, job: Job) -> None:
    rank = int(os.environ.get("DRIFTSUM_RANK") or os.environ["RANK"])
    note = Writer(folder / f"rank-{rank}-{os.getpid()}.jsonl")
    host, run = int(os.environ["HOST_NUMBER"]), int(os.environ.get("DRIFTSUM_RUN", 0))
    note("born", rank=rank, pid=os.getpid(), host=host, run=run)
    try:
        program = (TransactionalRank if job.replica_size else PlainRank)(folder, job, note)
        program.run()
        while (folder / f"linger-{os.getpid()}").exists():  # As if it saved the model.
            time.sleep(0.05)
        program.comm.close()
    except Exception as error:
        note("failed", name=type(error).__name__, text=str(error)[:400])
        raise
    note("finished")


if __name__ == "__main__":
    main(Path(sys.argv[1]), draw(int(sys.argv[2])))

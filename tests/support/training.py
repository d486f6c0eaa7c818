"""A transactional training loop for the ranks of a `harness.Job`, which checks all that it gets.

Every provisional result must be the exact sum of the attempt's members, of that very iteration and
call. A rank's state must be the fold of the committed iterations whenever a body begins.
"""

import hashlib
import os
import signal
import time

import numpy as np
from harness import HANG_SECONDS, MEMORY, assert_same_bits, data

import driftsum

SIZE = 1000
_MAX_CALLS = 100


class Trainer:
    """`calls` are the ranks of each call's group, or None for the world. A rank makes its own.

    Without `shares`, it offers no state, and so keeps none from one iteration to the next.
    """

    def __init__(self, comm, calls=None, *, ballast_bytes=0, shares=True, sizes=()):
        self.comm, self.shares, self.sizes = comm, shares, dict(sizes)
        self.peers = list(range(comm.shard, comm.world_size, comm.replica_size))
        self.weights, self.log, self.loads = np.zeros(SIZE, np.float32), [], 0
        self.ballast = data(comm.shard, 0, ballast_bytes // 8, np.uint64)
        self.groups, self.calls = {None: comm}, []
        self.add_calls([None, self.peers, None] if calls is None else calls)
        if shares:
            comm.share_state(self.save, self.load)
        MEMORY.trainer = self

    def add_calls(self, calls):
        for ranks in (None if it is None else tuple(it) for it in calls):
            if ranks is None or self.comm.rank in ranks:
                if ranks not in self.groups:
                    self.groups[ranks] = self.comm.group(ranks)
                self.calls.append(ranks)

    def save(self):
        return {"weights": self.weights, "log": self.log, "ballast": self.ballast}

    def load(self, state):
        self.weights, self.log, self.ballast = state["weights"], state["log"], state["ballast"]
        self.loads += 1

    def begin(self):
        """Opens a block, for a test that stops in the middle of one."""
        self.made, self.gradient = 0, np.zeros(SIZE, np.float32)
        self.attempt = self.comm.iteration(self.update).__enter__()
        if self.shares:
            assert len(self.log) == self.attempt.number

    def call(self, until=None):
        """Makes the open block's next calls, up to that index."""
        for ranks in self.calls[self.made : until]:
            group, size = self.groups[ranks], self.sizes.get(ranks, SIZE)
            turn = self.attempt.number * _MAX_CALLS + self.calls[: self.made].count(ranks)
            array = data(self.comm.rank, turn, size)
            report = group.all_reduce(array)
            members = [rank for rank in group.ranks if rank in self.attempt.members]
            assert [group.ranks[index] for index in report.members] == members and report.included
            assert_same_bits(array, self.sum(group, members, turn, size))
            if group.ranks == self.peers:
                self.gradient += array[:SIZE]
            self.made += 1

    def finish(self, die_before=None):
        """Makes the rest of the calls and leaves the block. Says whether it committed."""
        try:
            self.call(die_before)
            if die_before is not None:
                os.kill(os.getpid(), signal.SIGKILL)
        except BaseException as error:
            if not self.attempt.__exit__(type(error), error, error.__traceback__):
                raise
        else:
            self.attempt.__exit__(None, None, None)
        return self.attempt.committed

    def update(self):
        self.weights += self.gradient
        self.log.append(self.attempt.missing)

    def iterate(self, die_before=None):
        """Tries until an iteration commits, and returns the ranks that it lacked."""
        while True:
            self.begin()
            if self.finish(die_before):
                assert self.comm.committed == self.attempt.number + 1
                return self.attempt.missing

    def train(self, count, die_before=None):
        while self.comm.committed < count:
            self.iterate(die_before)
        return self.comm.committed

    def until_whole(self):
        """All ranks stop after the first iteration that has them all."""
        deadline = time.monotonic() + HANG_SECONDS
        while self.iterate():
            assert time.monotonic() < deadline, "somebody never came back"
            time.sleep(0.02)

    @staticmethod
    def sum(group, members, turn, size):
        parts = {group.ranks.index(rank): data(rank, turn, size) for rank in members}
        return driftsum.reference_sum(parts, group.layout)

    def digest(self):
        """Checks the weights against the log, and gives what all ranks of a shard must share."""
        expected = np.zeros(SIZE, np.float32)
        for number, missing in enumerate(self.log):
            gradient = np.zeros(SIZE, np.float32)
            for index, ranks in enumerate(self.calls):
                if self.groups[ranks].ranks == self.peers:
                    turn = number * _MAX_CALLS + self.calls[:index].count(ranks)
                    members = [rank for rank in self.peers if rank not in missing]
                    size = self.sizes.get(ranks, SIZE)
                    gradient += self.sum(self.groups[ranks], members, turn, size)[:SIZE]
            expected += gradient
        assert_same_bits(self.weights, expected)
        return self.log, self.comm.shard, hashlib.sha1(self.ballast).digest()


def start(*arguments, **options):
    return lambda comm: Trainer(comm, *arguments, **options) and None


def train(count, die_before=None):
    return lambda _: MEMORY.trainer.train(count, die_before)


def iterate(_):
    return MEMORY.trainer.iterate()


def until_whole(_):
    MEMORY.trainer.until_whole()


def loads(_):
    return MEMORY.trainer.loads


def assert_same_state(job):
    """Returns the log: for each committed iteration, the ranks that it lacked."""
    logs, shards, ballasts = zip(*job.run(lambda _: MEMORY.trainer.digest()), strict=True)
    assert all(log == logs[0] for log in logs)
    assert len(set(zip(shards, ballasts, strict=True))) == len(set(shards))
    return logs[0]

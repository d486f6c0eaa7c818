"""A replica that is left out replays the updates that it has missed, and nobody waits for it.

The ranks wait for each other by files, so no verdict depends on speed. A busy machine may have a
healthy replica left out too, which then follows like any other.
"""

import os
import signal
import time

import numpy as np
import pytest
from harness import MEMORY, data, pause, until, until_stopped
from training import SIZE, Trainer, assert_same_state

import driftsum

# The iteration in which the fault comes. It is the first with a grace, so every replica is in it.
FAULT = 2
# Three replicas of one rank, or of two ranks on two hosts. The last rank meets the fault.
LAYOUTS = {1: [[0], [1], [2]], 2: [[0, 1], [2, 3], [4], [5]]}
sharded_or_not = pytest.mark.parametrize("size", LAYOUTS)


class Follower(Trainer):
    """Its `in_body(number)`, `in_load()` and `in_replay()` run first in those."""

    def __init__(self, comm, folder, ballast_bytes=8 << 20):
        super().__init__(comm, [], ballast_bytes=ballast_bytes)
        self.add_calls([self.peers])
        self.folder, self.replayed, self.bodies, self.heals = folder, [], [], 0
        comm.share_updates(self.record, self.replay)

    def in_body(self, number):
        pass

    def in_load(self):
        pass

    def in_replay(self):
        pass

    def record(self):
        return self.gradient, self.attempt.missing

    def replay(self, recorded):
        self.in_replay()
        self.replayed.append(len(self.log))
        self.weights += recorded[0]
        self.log.append(recorded[1])

    def load(self, state):
        self.in_load()
        super().load(state)

    def call(self, until=None):
        """It doesn't ask for the members, so a drop aborts nobody. `digest` checks the sums."""
        number = self.attempt.number
        self.heals += not self.attempt._attempt.had_state
        self.bodies.append(number)
        self.mark(f"body {number}")
        self.in_body(number)
        time.sleep(0.05)
        self.gradient = data(self.comm.rank, number * 100, SIZE)
        self.groups[tuple(self.peers)].all_reduce(self.gradient)

    def mark(self, name):
        (self.folder / name).touch()

    def wait_for(self, name):
        until((self.folder / name).exists)

    def until_back(self):
        """All stop after the first whole iteration since the last rank was left out."""
        last = self.comm.world_size - 1
        while not any(last in it for it in self.log[FAULT:]) or self.log[-1]:
            self.iterate()


def start(launch, kind, folder, size):
    job = launch(LAYOUTS[size], replica_size=size, max_missing=size, patience="60s")
    job.run(lambda comm: kind(comm, folder) and None)
    job.start(lambda _: MEMORY.trainer.until_back())
    return job


def finish(job):
    """Gives the last rank's trainer's counts, once all ranks have the same bits."""
    job.results()
    log = assert_same_state(job)
    names = "replayed", "bodies", "loads", "heals"
    counts = job.run(lambda _: {it: getattr(MEMORY.trainer, it) for it in names})
    return log, counts


class Held(Follower):
    """The others commit three iterations without the last rank, and then let it catch up."""

    def in_body(self, number):
        if self.comm.rank == self.comm.world_size - 1 and number >= FAULT and not self.replayed:
            self.meet_fault(number)
        elif self.comm.replica < 2 and sum(self.comm.world_size - 1 in it for it in self.log) == 3:
            self.mark("gone on")
            self.wait_for("replays")

    def meet_fault(self, number):
        self.wait_for("gone on")

    def in_replay(self):
        if self.comm.rank == self.comm.world_size - 1 and len(self.log) >= FAULT:
            self.mark("replays")


def assert_followed(job, size):
    log, counts = finish(job)
    for rank, own in list(enumerate(counts))[-size:]:
        assert own["replayed"] == [at for at, missing in enumerate(log) if rank in missing]
        assert len(own["replayed"]) >= 3 and own["loads"] == own["heals"] == 0
    return counts


@sharded_or_not
def test_a_late_rank_replays_what_it_has_missed_and_costs_the_others_no_body(
    launch, tmp_path, size
):
    counts = assert_followed(start(launch, Held, tmp_path, size), size)
    for own in counts[:-size]:
        assert own["bodies"][: FAULT + 3] == list(range(FAULT + 3))


@sharded_or_not
def test_a_paused_host_replays_what_it_has_missed(launch, tmp_path, size):
    class Paused(Held):
        def meet_fault(self, number):
            if not (self.folder / "agent").exists():
                pause(self.comm.agent_pid)
                (self.folder / "agent").write_text(str(self.comm.agent_pid))
                os.kill(os.getpid(), signal.SIGSTOP)

    job = start(launch, Paused, tmp_path, size)
    until((tmp_path / "gone on").exists)
    until_stopped(job[3 * size - 1].process.pid)
    os.kill(int((tmp_path / "agent").read_text()), signal.SIGCONT)
    job[3 * size - 1].resume()
    assert_followed(job, size)


class Killed(Follower):
    """Its replacement's `load` lasts until the others have begun two more iterations."""

    def in_body(self, number):
        is_last = self.comm.rank == self.comm.world_size - 1
        if is_last and number >= FAULT and not self.comm.joined_late:
            os.kill(os.getpid(), signal.SIGKILL)
        # Each iteration leaves time for a snapshot, however busy the machine is.
        time.sleep(0.5 * (number > FAULT))

    def in_load(self):
        if self.comm.joined_late and not self.loads:
            self.wait_for(f"body {len(list(self.folder.glob('body *'))) + 1}")


@sharded_or_not
def test_a_replacement_loads_the_state_while_the_others_go_on(launch, tmp_path, size):
    job, last = start(launch, Killed, tmp_path, size), 3 * size - 1
    job[last].process.wait()
    job.restart(last)
    job[last].run(lambda comm: Killed(comm, tmp_path, ballast_bytes=0) and None)
    job[last].start(lambda _: MEMORY.trainer.until_back())
    own = finish(job)[1][last]
    assert own["loads"] >= 1 and len(own["replayed"]) >= 2 and own["heals"] == 0


def test_a_rank_that_is_further_behind_than_the_backlog_takes_the_state(launch, tmp_path):
    class FarBehind(Follower):
        def record(self):
            # Few records of this size are kept.
            return *super().record(), self.ballast

        def in_body(self, number):
            if self.comm.rank == 2 and number >= FAULT and not self.loads:
                self.wait_for(f"body {number + 20}")

    log, counts = finish(start(launch, FarBehind, tmp_path, 1))
    assert counts[2]["loads"] >= 1 and len(counts[2]["replayed"]) < sum(2 in it for it in log)


@pytest.mark.parametrize(
    "mistake", [lambda: None, lambda: 1 / 0, object], ids=["none", "raises", "odd"]
)
def test_without_records_a_rank_heals_and_no_holder_is_lost(launch, tmp_path, mistake):
    class Opaque(Follower):
        def record(self):
            return mistake()

        def in_body(self, number):
            if self.comm.rank == 2 and number >= FAULT and not self.loads:
                self.wait_for(f"body {number + 2}")

    own = finish(start(launch, Opaque, tmp_path, 1))[1][2]
    assert own["loads"] >= 1 and not own["replayed"]


def test_a_rank_whose_replay_raises_counts_as_crashed(launch, tmp_path):
    class Failing(Held):
        def in_replay(self):
            super().in_replay()
            if self.comm.rank == 2 and len(self.log) >= FAULT and not self.loads:
                self.weights[:] = np.nan
                raise ZeroDivisionError

    job = start(launch, Failing, tmp_path, 1)
    job[2].error(ZeroDivisionError)
    job[2].start(lambda _: MEMORY.trainer.until_back())
    assert finish(job)[1][2]["loads"] >= 1


def test_mates_that_wait_for_each_other_round_a_call_across_replicas_do_not_deadlock(launch):
    def rank(comm):
        mates = comm.group([comm.rank // 2 * 2, comm.rank // 2 * 2 + 1])
        leaders = comm.group([0, 2]) if comm.shard == 0 else None
        comm.share_state(lambda: None, lambda _: None)
        comm.share_updates(lambda: (), lambda _: None)
        with comm.iteration(lambda: None) as it:
            total = np.ones(1)
            if leaders:
                leaders.all_reduce(total)
            mates.broadcast(total, 0)
        return it.committed, total[0]

    job = launch([[0, 1], [2, 3]], replica_size=2, max_missing=2, patience="60s")
    assert job.run(rank) == [(True, 2)] * 4


def test_the_hooks_need_a_state_and_a_place_between_iterations(launch):
    def rank(comm):
        with pytest.raises(driftsum.ConfigError, match=r"call share_state\(\) first"):
            comm.share_updates(list, print)
        comm.share_state(lambda: None, lambda _: None)
        with pytest.raises(driftsum.InvalidArgument, match="needs functions"):
            comm.share_updates(list, None)
        with comm.iteration(list), pytest.raises(driftsum.InvalidArgument, match="between"):
            comm.share_updates(list, print)

    launch([[0]], replica_size=1).run(rank)

"""A newcomer starts all its groups in one iteration, though no other rank is in them all."""

import os
import signal
import time

import numpy as np
import pytest
from harness import HANG_SECONDS, MEMORY, pause, step, until

import driftsum

SIDE = 2
LAYOUT = [[0, 1], [2], [3]]
VICTIM = 3
OTHERS = [0, 1, 2]


class Grid:
    """Rows and columns, as with tensor and data parallelism. All calls have the same size."""

    def __init__(self, comm, *, state, groups_first, world):
        self.comm, self.count, self.state, self.world = comm, 0, state, world
        if groups_first:
            self.make_groups()
        self.rejoin()
        if not groups_first:
            self.make_groups()
        if not state:
            self.count = self.column.step
        comm.share_state(lambda: str(self.count).encode())
        MEMORY.grid = self

    def make_groups(self):
        row, column = divmod(self.comm.rank, SIDE)
        self.row = self.comm.group(range(row * SIDE, (row + 1) * SIDE))
        self.column = self.comm.group(range(column, SIDE * SIDE, SIDE))
        # Making a group never fails, even if an earlier one has shown that this rank must rejoin.
        self.comm.group(range(SIDE * SIDE), name="spare")

    def rejoin(self):
        self.comm.rejoin(self.load if self.state else None)

    def load(self, saved):
        self.count = int(saved)

    def train(self, count, die_before=None):
        while self.count < count:
            try:
                self.iterate(die_before)
            except driftsum.FellBehind:
                self.rejoin()
                self.count = self.count if self.state else self.column.step
        return self.count

    def iterate(self, die_before):
        with self.comm.iteration():
            groups = [self.comm] * self.world + [self.row, self.row, self.column]
            for number, group in enumerate(groups):
                if number - len(groups) == die_before:
                    os.kill(os.getpid(), signal.SIGKILL)
                array = np.full(10, self.count)
                report = group.all_reduce(array)
                assert (array == self.count * len(report.members)).all(), (self.count, array)
        self.count += 1


def train(count, die_before=None):
    return lambda _: MEMORY.grid.train(count, die_before)


def variants(test):
    for name in ("state", "groups_first", "world"):
        test = pytest.mark.parametrize(name, [False, True], ids=[f"no_{name}", name])(test)
    return test


@variants
def test_while_the_others_run_on(launch, state, groups_first, world):
    def start(comm):
        return Grid(comm, state=state, groups_first=groups_first, world=world).count

    def slowly(_):
        while MEMORY.grid.train(MEMORY.grid.count + 1) < 60:
            time.sleep(0.05)

    def newcomer(comm):
        MEMORY.grid = Grid(comm, state=state, groups_first=groups_first, world=world)
        return MEMORY.grid.train(60)

    job = launch(LAYOUT, max_missing=1)
    job.run(start)
    job.run(train(3))
    job[VICTIM].kill()
    job.run(train(6), OTHERS)
    job.restart(VICTIM)
    job.start(slowly, OTHERS)
    assert job[VICTIM].run(newcomer) == 60
    job.results(OTHERS)


@variants
@pytest.mark.parametrize("die_before", [-2, -1])
def test_while_some_are_stuck_and_others_have_gone_ahead(
    launch, state, groups_first, world, die_before
):
    def start(comm):
        return Grid(comm, state=state, groups_first=groups_first, world=world).count

    job = launch(LAYOUT)
    job.run(start)
    job.run(train(3))
    job.start(train(6), OTHERS)
    job[VICTIM].start(train(6, die_before))
    job[VICTIM].process.wait(HANG_SECONDS)
    job.restart(VICTIM)
    job[VICTIM].run(start)
    job[VICTIM].start(train(6))
    assert job.results() == [6] * 4


def test_the_last_member_of_a_group_comes_back_while_the_others_run(launch):
    def rank(comm):
        deadline, failures = time.monotonic() + HANG_SECONDS, 0
        while time.monotonic() < deadline:
            try:
                with comm.iteration():
                    skip = comm.lag > 0
                    report = comm.barrier()
                    MEMORY.own.barrier()
                    time.sleep(0 if skip else 0.001)
            except driftsum.FellBehind:
                failures += 1
                comm.rejoin(lambda _: time.sleep(0.2))
            else:
                if report.step > 50 and not report.missing:
                    return failures
        pytest.fail("the rank never came back")

    def start(comm):
        MEMORY.own = comm.group([comm.rank])
        comm.share_state(bytes)
        comm.barrier()

    job = launch([[0, 1], [2], [3]], max_missing=1, patience="1s")
    job.run(start)
    job.start(rank, [0, 2, 3])
    job[1].run(lambda comm: until(lambda: comm.lag > 60))
    assert job[1].run(rank) <= 1
    job.results([0, 2, 3])


@pytest.mark.parametrize("load", [None, print])
def test_rejoin_raises_if_the_run_was_lost_with_every_agent(launch, load):
    job = launch([[0, 1]])
    job.run(step)
    os.kill(job.agent(0), signal.SIGKILL)
    job.start(step)
    for rank in (0, 1):
        job[rank].error(driftsum.AgentLost)
    job.start(lambda comm: comm.rejoin(load))
    for rank in (0, 1):
        job[rank].error(driftsum.GroupLost, "checkpoint")
    assert [report.step for report in job.run(step)] == [0, 0]


def test_a_group_can_be_made_between_the_loss_of_the_agent_and_the_rejoin(launch):
    def make(comm):
        MEMORY.pair = comm.group([1, 2])
        comm.share_state(bytes)

    job = launch([[0], [1], [2]])
    job.run(step)
    os.kill(job.agent(2), signal.SIGKILL)
    job[2].start(step)
    job[2].error(driftsum.AgentLost)
    job.run(make, [1, 2])
    job[2].run(lambda comm: comm.rejoin())
    assert [it.step for it in job.run(lambda _: step(MEMORY.pair), [1, 2])] == [0, 0]


def test_a_rejoin_outlives_its_agent(launch):
    def save():
        # The newcomer is in `rejoin` by now.
        if MEMORY.agents:
            os.kill(MEMORY.agents.pop(), signal.SIGKILL)
        return b"state"

    def offer(comm):
        MEMORY.agents = [agent]
        comm.share_state(save)

    def come_back(comm):
        loaded = []
        comm.rejoin(loaded.append)
        return bytes(loaded[-1]), step(comm).step

    job = launch([[0], [1], [2]])
    job.run(step)
    agent = job.agent(2)
    job[0].run(offer)
    job.start(step, [0, 1])
    assert job[2].run(come_back) == (b"state", 1)
    job.results([0, 1])


@pytest.mark.parametrize("is_waiting", [False, True])
def test_a_rank_that_wants_state_hears_at_once_that_the_world_is_lost(launch, is_waiting):
    job = launch([[0], [1], [2]], max_missing=2, timeout="1h")
    job.run(step)
    agent = job.agent(0)
    for rank in (1, 2):
        job[rank].kill()
    assert job[0].run(step).missing == [1, 2]
    job.restart(1, 2)
    # Neither makes a call, so neither becomes a member, and rank 0 shares no state.
    if is_waiting:
        job[1].start(lambda comm: comm.rejoin(print))
    os.kill(agent, signal.SIGKILL)
    job[2].start(lambda comm: comm.rejoin(print))
    job[2].error(driftsum.GroupLost)
    if not is_waiting:
        job[1].start(lambda comm: comm.rejoin(print))
    job[1].error(driftsum.GroupLost)


def test_a_newcomer_that_gets_no_answer_has_its_group_and_must_rejoin(launch):
    def make(comm):
        MEMORY.pair = comm.group([1, 2])

    job = launch([[0], [1], [2]])
    job.run(step)
    job[1].run(make)
    job[2].kill()
    job.restart(2, timeout="4s")
    agent = job.agent(2)
    pause(agent)
    job[2].run(make)
    job[2].start(step)
    job[2].error(driftsum.FellBehind, "place was not found")
    os.kill(agent, signal.SIGCONT)
    job[2].run(lambda comm: comm.rejoin())
    assert [it.step for it in job.run(lambda _: step(MEMORY.pair), [1, 2])] == [0, 0]

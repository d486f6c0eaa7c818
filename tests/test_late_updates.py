"""A loop that goes on after leaving a block has timed out, so that `update` runs late."""

import contextlib
import os
import signal
from collections import deque
from types import SimpleNamespace

import numpy as np
import pytest
from harness import pause

import driftsum


class Stall:
    """Stops the agent as the rank is about to vote on iteration 2, for some number of timeouts."""

    def __init__(self, comm, timeouts):
        self.agent, self.left = comm.agent_pid, timeouts

    def before_the_vote(self, it):
        if it.number == 2 and self.left > 0:
            pause(self.agent)

    @contextlib.contextmanager
    def catching(self):
        try:
            yield
        except driftsum.Timeout:
            self.left -= 1
            if self.left == 0:
                os.kill(self.agent, signal.SIGCONT)


@pytest.fixture
def run(launch):
    def run(rank):
        job = launch([[0]], init=False, replica_size=1, timeout="1.5s")
        # So short a timeout may run out before a busy machine has started the agent.
        while True:
            with contextlib.suppress(driftsum.Timeout):
                job.init()
                break
        return job[0].run(rank)

    return run


@pytest.mark.parametrize("timeouts", [1, 2])
def test_a_loop_makes_no_iteration_past_its_end(run, timeouts):
    def rank(comm):
        updates, stall = [], Stall(comm, timeouts)
        while comm.committed < 3:
            with stall.catching(), comm.iteration(lambda: updates.append(None)) as it:
                stall.before_the_vote(it)
        return len(updates)

    assert run(rank) == 3


@pytest.mark.parametrize("timeouts", [1, 2])
def test_a_late_update_reads_what_the_block_left(run, timeouts):
    def rank(comm):
        weights, cleared, stall = np.zeros(4), np.zeros(1), Stall(comm, timeouts)
        model, named, replaced = SimpleNamespace(gradient=None), {}, None

        def gradients():
            return [cleared[0], replaced[0], model.gradient or 0, named.get("gradient", 0)]

        def update():
            weights[:] += gradients()

        number = 0
        while number < 4:
            cleared[:], replaced, model.gradient = 0, np.zeros(1), None
            named.clear()
            with stall.catching(), comm.iteration(update) as it:
                assert gradients() == [0] * 4
                cleared[:] = replaced[:] = model.gradient = named["gradient"] = 1
                number = it.number
                stall.before_the_vote(it)
        return comm.committed, weights.tolist()

    committed, weights = run(rank)
    assert weights == [committed] * 4


def clear_a_queue_before_each_block(comm, timeouts):
    """No snapshot covers a deque."""
    total, gradients, stall = np.zeros(1), deque(), Stall(comm, timeouts)

    def update():
        total[:] += sum(gradients)

    while comm.committed < 4:
        gradients.clear()
        with stall.catching(), comm.iteration(update) as it:
            gradients.append(1)
            stall.before_the_vote(it)
    return total[0]


def test_the_loops_test_applies_a_late_update_before_anything_is_cleared(run):
    assert run(lambda comm: clear_a_queue_before_each_block(comm, 1)) == 4


@pytest.mark.xfail(strict=True, reason="the loop's own lines run while the vote is still open")
def test_a_late_update_reads_what_the_block_left_in_any_object(run):
    assert run(lambda comm: clear_a_queue_before_each_block(comm, 2)) == 4


def test_a_snapshot_leaves_a_librarys_state_alone():
    """The library is not in this interpreter's own site-packages, as after `pip install --user`."""
    library = {"__file__": "/elsewhere/library.py", "count": 0}
    exec("def read(): return count", library)
    read = library["read"]
    snapshot = driftsum._snapshot.Snapshot(lambda: read())
    library["count"] = 1
    with snapshot.restored():
        assert read() == 1

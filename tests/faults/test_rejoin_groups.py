"""A newcomer starts all its groups in one iteration, though no other rank is in them all."""

import contextlib
import os
import signal
import time

import pytest
import training
from harness import HANG_SECONDS, MEMORY, pause, step
from training import Trainer, assert_same_state, train

import driftsum

LAYOUT = [[0, 1], [2], [3]]
VICTIM = 3
OTHERS = [0, 1, 2]
# As with tensor and data parallelism. All calls have the same size.
ROWS, COLUMNS = [[0, 1], [2, 3]], [[0, 2], [1, 3]]


def grid(shares, groups_first, world):
    """Without `groups_first`, a rank makes its subgroups inside its first attempt."""
    calls = [*[None] * world, *ROWS, *ROWS, *COLUMNS]

    class Late(Trainer):
        def begin(self):
            super().begin()
            if not self.calls:
                self.add_calls(calls)

    def start(comm):
        (Trainer if groups_first else Late)(comm, calls if groups_first else [], shares=shares)
        comm.group(range(4), name="spare")

    return start


def variants(test):
    for name in ("shares", "groups_first", "world"):
        test = pytest.mark.parametrize(name, [False, True], ids=[f"no_{name}", name])(test)
    return pytest.mark.parametrize("replica_size", [1, 2])(test)


@variants
def test_while_the_others_run_on(launch, replica_size, shares, groups_first, world):
    def slowly(comm):
        while MEMORY.trainer.train(comm.committed + 1) < 60:
            time.sleep(0.05)
        MEMORY.trainer.until_whole()

    def newcomer(_):
        MEMORY.trainer.train(60)
        MEMORY.trainer.until_whole()

    start, present = grid(shares, groups_first, world), range(4 - replica_size)
    job = launch(LAYOUT, replica_size=replica_size, max_missing=replica_size)
    job.run(start)
    job.run(train(3))
    job[VICTIM].kill()
    job.run(train(6), present)
    job.restart(VICTIM)
    job[VICTIM].run(start)
    job.start(slowly, present)
    job.start(newcomer, range(4 - replica_size, 4))
    job.results()
    assert len(set(job.run(lambda comm: comm.committed))) == 1
    if shares:
        assert assert_same_state(job)[:6] == [[]] * 3 + [[*range(4 - replica_size, 4)]] * 3


@variants
@pytest.mark.parametrize("die_before", [-2, -1])
def test_while_some_are_stuck_and_others_have_made_all_their_calls(
    launch, replica_size, shares, groups_first, world, die_before
):
    start = grid(shares, groups_first, world)
    job = launch(LAYOUT, replica_size=replica_size)
    job.run(start)
    job.run(train(3))
    job.start(train(6), OTHERS)
    job[VICTIM].start(train(6, die_before))
    job[VICTIM].process.wait(HANG_SECONDS)
    job.restart(VICTIM)
    job[VICTIM].run(start)
    job[VICTIM].start(train(6))
    assert job.results() == [6] * 4
    if shares:
        assert assert_same_state(job) == [[]] * 6


def test_the_last_member_of_a_group_comes_back_while_the_others_run(launch):
    class Slow(Trainer):
        def load(self, state):
            time.sleep(0.2)
            super().load(state)

    job = launch([[0, 1], [2], [3]], replica_size=1, max_missing=1, patience="1s")
    job.run(lambda comm: Slow(comm, [None, [0], [1], [2], [3]]) and None)
    job.run(training.iterate)
    job.run(train(62), [0, 2, 3])
    job.run(training.until_whole)
    assert assert_same_state(job)[:62] == [[]] + [[1]] * 61
    assert job.run(training.loads) == [0, 1, 0, 0]


def test_rejoin_raises_if_the_run_was_lost_with_every_agent(launch):
    job = launch([[0, 1]])
    job.run(step)
    os.kill(job.agent(0), signal.SIGKILL)
    job.start(step)
    for rank in (0, 1):
        job[rank].error(driftsum.AgentLost)
    job.start(lambda comm: comm.rejoin())
    for rank in (0, 1):
        job[rank].error(driftsum.GroupLost, "checkpoint")
    assert [report.step for report in job.run(step)] == [0, 0]


def lose_a_shard_with_every_agent(launch):
    job = launch([[0, 1]], replica_size=2, timeout="1h")
    job.run(training.start())
    job.run(training.iterate)
    os.kill(job.agent(0), signal.SIGKILL)
    job[0].start(training.iterate)
    job[1].kill()
    job.restart(1)
    return job


def test_entering_raises_if_a_shard_was_lost_with_every_agent(launch):
    job = lose_a_shard_with_every_agent(launch)
    job[1].run(training.start())
    job[1].start(training.iterate)
    for rank in (0, 1):
        job[rank].error(driftsum.StateLost, "checkpoint")

    job.run(lambda comm: comm.close())
    job.init()
    job.run(training.start())
    assert job.run(train(1)) == [1, 1]


def test_the_set_up_calls_of_a_job_restarted_around_a_survivor_hear_of_the_loss(launch):
    job = lose_a_shard_with_every_agent(launch)
    job[1].start(step)
    for rank in (0, 1):
        job[rank].error(driftsum.StateLost, "checkpoint")


def test_a_group_can_be_made_between_the_loss_of_the_agent_and_the_next_iteration(launch):
    job = launch([[0], [1], [2]], replica_size=1)
    job.run(step)
    os.kill(job.agent(2), signal.SIGKILL)
    job[2].start(step)
    job[2].error(driftsum.AgentLost)
    job.run(training.start([[1, 2], None]))
    assert job.run(training.iterate) == [[]] * 3
    assert assert_same_state(job) == [[]]


def test_a_newcomer_outlives_the_agent_through_which_its_state_was_to_come(launch):
    def offer(comm):
        def save():
            # The newcomer waits for the state by now.
            with contextlib.suppress(ProcessLookupError):
                os.kill(agent, signal.SIGKILL)
            return MEMORY.trainer.save()

        comm.share_state(save, MEMORY.trainer.load)

    job = launch([[0], [1], [2]], replica_size=1)
    job.run(training.start())
    job.run(training.iterate)
    job[2].kill()
    job.restart(2)
    agent = job.agent(2)
    job.run(offer, [0, 1])
    job[2].run(training.start())
    assert job.run(training.iterate) == [[]] * 3
    assert job.agent(2) != agent
    assert assert_same_state(job) == [[]] * 2


@pytest.mark.parametrize("is_waiting", [False, True])
def test_ranks_that_want_state_get_it_from_a_rank_whose_agent_has_died(launch, is_waiting):
    job = launch([[0], [1], [2]], replica_size=1, max_missing=2, timeout="1h")
    job.run(training.start())
    job.run(training.iterate)
    agent = job.agent(0)
    for rank in (1, 2):
        job[rank].kill()
    assert job[0].run(training.iterate) == [1, 2]
    job.restart(1, 2)
    job.run(training.start(), [1, 2])
    # Rank 0 enters no iteration, so it gives its state to nobody.
    job.start(training.until_whole, [1] if is_waiting else [])
    os.kill(agent, signal.SIGKILL)
    job.start(training.until_whole, [0, 2] if is_waiting else None)
    job.results()
    assert assert_same_state(job)[:2] == [[], [1, 2]]


def test_a_newcomer_whose_agent_does_not_answer_has_its_groups_and_may_enter_again(launch):
    job = launch([[0], [1], [2]], replica_size=1)
    start = training.start([[1, 2], None])
    job.run(start)
    job.run(training.iterate)
    job[2].kill()
    job.restart(2, timeout="4s")
    agent = job.agent(2)
    pause(agent)
    job[2].run(start)
    job[2].start(training.iterate)
    job[2].error(driftsum.Timeout, "does not answer")
    os.kill(agent, signal.SIGCONT)
    assert job.run(training.iterate) == [[]] * 3
    assert assert_same_state(job) == [[]] * 2

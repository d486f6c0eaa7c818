"""A rank's state and vote outlive its agent and its run, and the next run goes on from them."""

import os
import signal

import pytest
import training
from harness import MEMORY, pause, until
from training import assert_same_state

import driftsum


def trained(launch, layout, **settings):
    job = launch(layout, **{"replica_size": 1, "patience": "2s"} | settings)
    job.run(training.start())
    job.run(training.train(3))
    return job


def agents(job):
    return [job.agent(ranks[0]) for ranks in job.layout]


def kill(pids):
    for pid in pids:
        os.kill(pid, signal.SIGKILL)


def reach_the_vote(_):
    MEMORY.trainer.begin()
    MEMORY.trainer.call()


def vote(_):
    return MEMORY.trainer.finish()


@pytest.mark.parametrize("layout", [[[0]], [[0, 1]], [[0], [1]], [[0, 1], [2], [3]]], ids=str)
def test_the_count_and_the_state_go_on_after_all_agents_have_died(launch, layout):
    job = trained(launch, layout, replica_size=sum(map(len, layout)))
    for count in 5, 7:
        kill(agents(job))
        job.run(training.train(count))
    assert assert_same_state(job) == [[]] * 7
    assert not any(job.run(training.loads) + job.run(lambda comm: comm.joined_late))


def test_workers_of_torchrun_know_the_new_run_for_their_own(launch):
    """They never join a job that runs without them, since it may be an earlier launch's."""
    job = launch([[0], [1]], init=False, replica_size=2, patience="2s")
    job.run(lambda _: os.environ.update(TORCHELASTIC_RUN_ID="none"))
    job.init()
    job.run(training.start())
    job.run(training.train(3))
    kill(agents(job))
    job.run(training.train(5))
    assert assert_same_state(job) == [[]] * 5


def test_a_new_process_in_a_run_that_began_from_a_state_has_joined_late(launch):
    job = trained(launch, [[0], [1]])
    kill(agents(job))
    job[1].kill()
    job[0].start(training.train(5))
    job.restart(1)
    assert job[1].run(lambda comm: (comm.joined_late, comm.committed)) == (True, 0)
    job[1].run(training.start())
    job[1].run(training.train(5))
    job[0].result()
    assert len(assert_same_state(job)) == 5 and job.run(training.loads) == [0, 1]


def test_a_vote_is_applied_if_it_committed_while_its_agent_was_dying(launch):
    """Rank 1 is the only holder of its shard, and is stopped between its vote and the outcome."""
    job = trained(launch, [[0], [1]], replica_size=2, patience="1h")
    pids = agents(job)
    job.run(reach_the_vote)
    job.start(vote, [1])
    until(lambda: has_voted(job[1]))
    job[1].pause()
    assert job[0].run(vote) is True
    kill(pids)
    job[0].start(training.train(6))
    job[1].resume()
    assert job[1].result() is True
    job[1].run(training.train(6))
    job[0].result()
    assert assert_same_state(job) == [[]] * 6 and job.run(training.loads) == [0, 0]


def has_voted(rank):
    """It sleeps in the wait for the outcome, and not in the harness's read."""
    with open(f"/proc/{rank.process.pid}/wchan") as file:
        return "poll" in file.read()


@pytest.mark.parametrize("voters", [[0], [0, 1]], ids=str)
def test_votes_that_no_agent_has_read_have_one_outcome(launch, voters):
    job = trained(launch, [[0], [1]], replica_size=2)
    pids = agents(job)
    job.run(reach_the_vote)
    for pid in pids:
        pause(pid)
    job.start(vote, voters)
    kill(pids)
    job.start(vote, {0, 1} - set(voters))
    for rank in job:
        rank.start(training.train(6))
    assert len(set(job.results())) == 1 and job.results() == [6, 6]
    assert assert_same_state(job) == [[]] * 6 and job.run(training.loads) == [0, 0]


def test_a_rank_that_makes_no_call_still_offers_its_state(launch):
    job = trained(launch, [[0], [1]], replica_size=2)
    before = agents(job)
    kill(before)
    until(lambda: not set(before) & set(agents(job)))
    job.run(training.train(5))
    assert assert_same_state(job) == [[]] * 5


def test_a_state_that_was_offered_and_then_spoilt_is_not_used(launch):
    job = trained(launch, [[0], [1]])

    def spoil(comm):
        def update():
            MEMORY.trainer.weights[:] = 13
            os.kill(agent := comm.agent_pid, signal.SIGKILL)
            until(lambda: comm.agent_pid != agent)
            raise FloatingPointError

        trainer = MEMORY.trainer
        trainer.update, trainer.make_update = update, trainer.update
        with pytest.raises(FloatingPointError):
            trainer.iterate()
        trainer.update = trainer.make_update
        trainer.train(6)

    job[0].start(training.train(6))
    job[1].run(spoil)
    job[0].result()
    assert len(assert_same_state(job)) == 6 and job.run(training.loads) == [0, 1]


def test_the_state_is_lost_only_if_no_host_that_is_left_has_some_shard(launch):
    job = trained(launch, [[0], [1]], replica_size=2)
    kill(agents(job))
    job[1].kill()
    job[0].start(training.train(5))
    job.restart(1)
    job[0].error(driftsum.StateLost)
    assert job[0].run(lambda comm: (comm.committed, len(MEMORY.trainer.log))) == (3, 3)

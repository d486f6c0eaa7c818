"""A block is left only with its vote's outcome, so `update` runs inside it or never."""

import os
import signal
import threading
import time

import pytest
import training
from harness import MEMORY, captured_stderr, pause, until
from training import assert_same_state

WAITS_ON = "waits for the outcome of its vote"


def start(launch, layout):
    job = launch(layout, replica_size=1, timeout="3s")
    job.run(training.start())
    return job


def reach_the_vote(_):
    MEMORY.trainer.begin()
    MEMORY.trainer.call()


def vote(_):
    return MEMORY.trainer.finish()


def test_a_vote_that_times_out_aborts_the_attempt_on_every_rank(launch):
    job = start(launch, [[0], [1]])
    job.run(reach_the_vote)
    assert job[0].run(vote) is False
    assert job[1].run(vote) is False
    assert job.run(lambda comm: comm.committed) == [0, 0]
    job.run(training.train(2))
    assert assert_same_state(job) == [[], []] and job.run(training.loads) == [0, 0]


def test_a_rank_that_always_votes_later_than_the_timeout_does_not_end_the_job(launch):
    def loop(comm):
        while comm.committed < 1:
            with comm.iteration(lambda: None):
                time.sleep(4 * comm.rank)
        return comm.committed

    assert start(launch, [[0], [1]]).run(loop) == [1, 1]


def test_a_frozen_agent_is_waited_for_beyond_the_timeout(launch, capfd):
    job = start(launch, [[0, 1]])
    agent = job.agent(0)
    job.run(reach_the_vote)
    pause(agent)
    job.start(vote)
    until(lambda: WAITS_ON in captured_stderr())
    assert not any(rank.is_done() for rank in job)
    os.kill(agent, signal.SIGCONT)
    first, second = job.results()
    assert job.run(lambda comm: (comm.committed, len(MEMORY.trainer.log))) == [(first, second)] * 2
    job.run(training.train(2))
    assert assert_same_state(job) == [[], []] and job.run(training.loads) == [0, 0]


def test_a_vote_without_a_quorum_is_waited_for_beyond_the_timeout(launch, capfd):
    job = start(launch, [[0], [1]])
    agent = job.agent(1)
    job.run(reach_the_vote)
    pause(agent)
    job.start(vote, [0])
    until(lambda: WAITS_ON in captured_stderr())
    assert not job[0].is_done()
    os.kill(agent, signal.SIGCONT)
    assert job[0].result() is False and job[1].run(vote) is False
    job.run(training.train(2))
    assert assert_same_state(job) == [[], []] and job.run(training.loads) == [0, 0]


def test_update_reads_what_its_block_left_and_the_count_is_that_of_the_state(launch, capfd):
    """The loop counts by its own state, and clears a file that `update` reads before each block."""

    def loop(comm):
        gradient, total, counts = os.memfd_create("gradient"), [], []
        while len(total) < 3:
            os.pwrite(gradient, b"0", 0)
            with comm.iteration(lambda: total.append(int(os.pread(gradient, 1, 0)))):
                os.pwrite(gradient, b"1", 0)
                if len(counts) == 2:
                    pause(comm.agent_pid)
            counts.append((len(total), comm.committed))
        return total, counts

    job = start(launch, [[0]])
    agent = job.agent(0)
    job.start(loop)
    until(lambda: WAITS_ON in captured_stderr())
    os.kill(agent, signal.SIGCONT)
    total, counts = job[0].result()
    assert total == [1, 1, 1] and all(updates == committed for updates, committed in counts)


def vote_and_be_interrupted(comm):
    threading.Timer(1, os.kill, (os.getpid(), signal.SIGINT)).start()
    with pytest.raises(KeyboardInterrupt):
        MEMORY.trainer.finish()
    return comm.committed, len(MEMORY.trainer.log)


def test_an_interrupt_before_the_others_have_voted_aborts_the_attempt(launch):
    job = launch([[0], [1]], replica_size=1)
    job.run(training.start())
    job.run(reach_the_vote)
    assert job[0].run(vote_and_be_interrupted) == (0, 0)
    job[0].start(training.train(2))
    job[1].run(vote)
    job[1].run(training.train(2))
    job[0].result()
    assert len(assert_same_state(job)) == 2


def test_an_interrupt_while_the_outcome_is_unknown_is_a_crash_of_that_rank(launch):
    job = launch([[0], [1]], replica_size=1)
    job.run(training.start())
    agent = job.agent(0)
    job.run(reach_the_vote)
    pause(agent)
    job.start(vote, [1])
    assert job[0].run(vote_and_be_interrupted) == (0, 0)
    os.kill(agent, signal.SIGCONT)
    job[1].result()
    job.run(training.train(2))
    assert len(assert_same_state(job)) == 2 and job.run(training.loads) == [1, 0]

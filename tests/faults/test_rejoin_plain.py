"""A rank of a plain job loses its agent, or can't reach it, on its way back."""

import os
import signal

from harness import MEMORY, pause, step

import driftsum


def lose_the_agent(job):
    job.run(step)
    os.kill(job.agent(2), signal.SIGKILL)
    job[2].start(step)
    job[2].error(driftsum.AgentLost)


def test_a_group_can_be_made_between_the_loss_of_the_agent_and_the_rejoin(launch):
    lose_the_agent(job := launch([[0], [1], [2]]))
    job[2].run(lambda comm: setattr(MEMORY, "pair", comm.group([1, 2])))
    job[2].run(lambda comm: comm.rejoin())
    assert [report.step for report in job.run(step)] == [1] * 3
    job[2].start(lambda _: step(MEMORY.pair))
    job[2].error(driftsum.ConfigError, "replica_size")


def test_a_rejoin_outlives_its_agent(launch):
    job = launch([[0], [1], [2]])
    job.run(step)
    pause(agent := job.agent(2))
    job[2].start(lambda comm: comm.rejoin())
    os.kill(agent, signal.SIGKILL)
    job[2].result()
    assert [report.step for report in job.run(step)] == [1] * 3


def test_a_rejoin_that_runs_out_of_time_may_be_made_again(launch):
    job = launch([[0], [1], [2]])
    job.run(step)
    job[2].kill()
    job.restart(2, timeout="4s")
    job.run(step)
    pause(agent := job.agent(2))
    job[2].start(lambda comm: comm.rejoin())
    job[2].error(driftsum.Timeout, "does not answer")
    job[2].start(step)
    job[2].error(driftsum.FellBehind, "rejoin")
    os.kill(agent, signal.SIGCONT)
    job[2].run(lambda comm: comm.rejoin())
    assert [report.step for report in job.run(step)] == [2] * 3

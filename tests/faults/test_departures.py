"""A step that needs a rank which has left for good fails on every rank, and names that rank.

The jobs' timeout is longer than the harness waits, so an error that comes at all came early.
"""

import contextlib
import os
import signal
import threading
import time

import numpy as np
import pytest
import training
from asking import ask
from harness import MEMORY, pause, step, until
from launching import free_ports, run_together
from needs import needs_torch

import driftsum

NEVER = {"timeout": "1h", "patience": "1h"}
LAYOUTS = [[[0, 1]], [[0], [1]], [[0, 2], [1], [3]], [[rank] for rank in range(9)]]


def others(job):
    return [rank for ranks in job.layout for rank in ranks if rank != 1]


def all_blame_rank_1(job, call=step):
    job.start(call, others(job))
    for rank in others(job):
        assert job[rank].error(driftsum.TooManyMissing, "needs rank 1").ranks == [1]


def kill_agent(job, pid):
    os.kill(pid, signal.SIGKILL)
    until(lambda: pid not in job.agents())


@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_rank_has_closed(launch, layout):
    job = launch(layout, **NEVER)
    job.run(step)
    job[1].exit()
    all_blame_rank_1(job)
    all_blame_rank_1(job, lambda comm: comm.barrier())


@pytest.mark.parametrize("layout", LAYOUTS[1:])
def test_the_launcher_kills_the_agent_of_a_rank_that_has_closed(launch, layout):
    job = launch(layout, **NEVER)
    job.run(step)
    agent = job.agent(1)
    job[1].exit()
    all_blame_rank_1(job)
    kill_agent(job, agent)
    all_blame_rank_1(job)


@pytest.mark.parametrize("with_agent", [False, True])
@pytest.mark.parametrize("layout", LAYOUTS[1:])
def test_a_rank_dies_where_no_replacement_can_enter(launch, layout, with_agent):
    # An agent's death that nobody has seen looks like a firewall, which gets `patience`.
    job = launch(layout, replacements=False, timeout="1h", patience="2s" if with_agent else "1h")
    job.run(step)
    if with_agent:
        kill_agent(job, job.agent(1))
    job[1].kill()
    all_blame_rank_1(job)


def test_a_callback_hears_of_it_though_nobody_waits(launch):
    def call(comm):
        done = []
        comm.barrier_async().add_done_callback(done.append)
        until(lambda: done)
        done[0].wait()

    job = launch([[0], [1]], **NEVER)
    job[1].exit()
    all_blame_rank_1(job, call)


def test_steps_that_can_do_without_the_rank_go_on(launch):
    job = launch([[0], [1], [2], [3], [4]], max_missing=1, replacements=False, **NEVER)
    job[1].kill()
    job[4].start(lambda comm: (time.sleep(1), step(comm))[1])
    job.start(step, [0, 2, 3])
    assert [report.missing for report in job.results([0, 2, 3, 4])] == [[1]] * 4
    job[4].exit()
    job.run(lambda comm: step(comm.group([0, 2, 3])), [0, 2, 3])
    job.start(step, [0, 2, 3])
    assert [job[rank].error(driftsum.TooManyMissing).ranks for rank in (0, 2, 3)] == [[1, 4]] * 3


def test_the_call_stays_bound_for_a_new_process(launch):
    job = launch([[0], [1]], **NEVER)
    job[1].exit()
    all_blame_rank_1(job, lambda comm: comm.all_reduce(np.ones(1)))
    job.restart(1)
    job[1].start(lambda comm: (time.sleep(1), comm.all_reduce(np.ones(1)))[1])
    job[0].start(lambda _: MEMORY.error.handle.wait())
    assert [report.members for report in job.results()] == [[0, 1]] * 2


TRAINS = """if True:
    import sys, torch, torch.distributed as dist, driftsum.torch
    dist.init_process_group("driftsum")
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(4, 1))
    for iteration in range(6):
        if iteration == 3 and dist.get_rank() == 1:
            eval(sys.argv[1])
        model(torch.ones(4)).sum().backward()
"""


@needs_torch
@pytest.mark.parametrize("end", ["1 / 0", "sys.exit(0)", "__import__('os')._exit(0)"])
def test_one_of_two_torchrun_nodes_ends_early(end):
    torchrun = ["python", "-m", "torch.distributed.run", "--nnodes=2", "--no-python"]
    torchrun.append(f"--master-port={free_ports(1)[0]}")
    nodes = [
        ["env", f"DRIFTSUM_HOST={node}", *torchrun, f"--node-rank={node}", "python", "-c", TRAINS]
        for node in range(2)
    ]
    commands = [["sh", "-c", '"$@"; true', "sh", *node, end] for node in nodes]
    assert "needs rank 1" in run_together(*commands, timeout="1h")


def test_an_iteration_is_entered_again_once_the_ranks_that_left_are_replaced(launch):
    job = launch([[0], [1], [2]], replica_size=1, **NEVER)
    job.run(training.start())
    job.run(training.train(2))
    job[1].exit()
    all_blame_rank_1(job, training.iterate)
    all_blame_rank_1(job, training.iterate)
    job.restart(1)
    job[1].run(training.start())

    def keep_trying(_):
        while True:
            with contextlib.suppress(driftsum.TooManyMissing):
                return MEMORY.trainer.train(4)
            time.sleep(0.02)

    job.run(keep_trying)
    assert training.assert_same_state(job) == [[]] * 4


@pytest.mark.parametrize("waits_for", ["a step", "a call"])
def test_a_host_that_wakes_after_the_job_has_ended_gets_an_error_at_its_timeout(launch, waits_for):
    """It can't tell the end from a firewall, behind which the others may be going on."""
    size, work = (None, step) if waits_for == "a step" else (1, training.iterate)
    job = launch([[0], [1], [2]], replica_size=size, max_missing=1, patience="2s", timeout="10s")
    if size:
        job.run(training.start([None]))
    agent = job.agent(1)
    pause(agent)
    job.run(work, [0, 2])
    job.run(lambda comm: comm.close(), [0, 2])
    until(lambda: job.agents() == [agent])
    os.kill(agent, signal.SIGCONT)
    for _ in range(2):
        job[1].start(work)
        assert job[1].error(driftsum.NoQuorum).ranks == [0, 2]


def test_a_replacement_does_not_wait_for_a_job_that_has_ended_without_a_quorum(launch):
    job = launch([[0, 1, 2], [3], [4]], replica_size=1, max_missing=2, **NEVER)
    job.run(training.start())
    survivor, *others = (job.agent(rank) for rank in (0, 3, 4))
    for rank in (3, 4):
        job[rank].kill()
    job.run(lambda _: MEMORY.trainer.train(2), [0, 1, 2])
    for agent in others:
        os.kill(agent, signal.SIGKILL)
    until(lambda: job.agents() == [survivor])
    replacement = job.spawn(job[4].settings)
    replacement.start_init()
    until(lambda: "has not admitted" in ask(job, 2).stdout)
    job.run(lambda comm: comm.close(), [0, 1, 2])
    replacement.error(driftsum.Closed, "has finished, after 2 iterations")


def test_a_restarted_rank_is_not_told_what_was_meant_for_its_predecessor(launch):
    job = launch([[0], [1], [2, 3]], replica_size=1, **NEVER)
    job.run(training.start())
    job.run(training.train(2))
    agent = job.agent(0)
    job[1].exit()
    job[2].start(training.iterate)
    job[2].error(driftsum.TooManyMissing)
    # No view can follow without this host, so the present one goes on listing the old process.
    pause(agent)
    job[2].kill()
    job.restart(2)
    job[2].run(training.start())
    job[2].start(training.iterate)
    time.sleep(1)
    assert not job[2].is_done()
    os.kill(agent, signal.SIGCONT)


def test_close_waits_for_a_slow_agent_which_a_launcher_might_kill_next(launch):
    def close(comm):
        pause(comm.agent_pid)
        began = time.monotonic()
        threading.Timer(0.5, os.kill, [comm.agent_pid, signal.SIGCONT]).start()
        comm.close()
        return time.monotonic() - began

    job = launch([[0], [1]], **NEVER)
    job.run(step)
    assert job[1].run(close) >= 0.5
    all_blame_rank_1(job)

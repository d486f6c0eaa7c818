"""One process is in several jobs at once."""

import os
import secrets

import numpy as np
import pytest
from harness import MEMORY, step
from ports import free_port

import driftsum
from driftsum._job import join


def test_ranks_of_two_jobs_form_a_third_and_all_three_go_on(launch):
    trainers, sampler = launch([[0], [1]]), launch([[0]])
    ranks, port, token = [*trainers, *sampler], free_port(), secrets.token_hex(8)
    bridge = {"world_size": 3, "job": "bridge", "port": port, "token": token}

    def cross(rank):
        def run(_):
            MEMORY.bridge = driftsum.init(rank=rank, seeds=f"127.0.0.1:{port}", **bridge)
            MEMORY.bridge.all_reduce(array := np.array([10**rank]))
            return array[0]

        return run

    for number, rank in enumerate(ranks):
        rank.start(cross(number))
    assert [rank.result() for rank in ranks] == [111] * 3
    trainers.run(step)
    sampler.run(step)
    for rank in ranks:
        rank.run(lambda _: MEMORY.bridge.close())
    assert [report.members for report in trainers.run(step)] == [[0, 1]] * 2


def test_a_job_beside_the_launchers_ignores_its_variables(launch):
    def run(_):
        theirs = {"REPLICA_SIZE": "4", "WORLD_SIZE": "8", "REPLACEMENTS": "on", "TIMEOUT": "77s"}
        os.environ.update({f"DRIFTSUM_{name}": value for name, value in theirs.items()})
        with join({"job": secrets.token_hex(8)}, beside=True) as comm:
            native = comm._native
            return comm.world_size, comm.replica_size, native.is_restarted(), native.timeout_s()

    assert launch([[0]])[0].run(run) == (1, None, False, 77)


def test_a_start_may_have_a_shorter_limit_than_the_calls(launch):
    job = launch([[0, 1]], init=False, timeout="1h")
    with pytest.raises(driftsum.Timeout):
        job[0].run(lambda _, settings=job[0].settings: join(settings, start_timeout=1))

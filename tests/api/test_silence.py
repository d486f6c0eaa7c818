"""A host that answers nobody has a limit of its own."""

import time

import numpy as np
import pytest
from harness import pause

import driftsum


def who_is_missing(comm):
    if comm.replica_size is None:
        return comm.all_reduce(np.ones(4)).missing
    committed = comm.committed
    while comm.committed == committed:
        with comm.iteration(lambda: None):
            missing = comm.all_reduce(np.ones(4)).missing
    return missing


@pytest.mark.parametrize("settings", [{"replica_size": 1}, {"silence": "2s"}], ids=str)
def test_a_frozen_host_is_left_out_however_long_patience_is(launch, settings):
    job = launch([[0], [1], [2]], max_missing=1, patience="1h", **settings)
    assert job.run(who_is_missing) == [[]] * 3
    pause(job.agent(2))
    assert job.run(who_is_missing, range(2)) == [[2]] * 2


def test_a_host_that_froze_between_sums_costs_the_others_no_attempt(launch):
    def sum_own_shard(comm):
        shard = comm.group(range(comm.shard, comm.world_size, 2))
        with comm.iteration(lambda: None) as it:
            total = np.ones(4)
            shard.all_reduce(total)
        return it.committed, it.missing, total[0]

    job = launch([[rank] for rank in range(6)], replica_size=2, max_missing=2, patience="1h")
    assert job.run(sum_own_shard) == [(True, [], 3)] * 6
    pause(job.agent(5))
    # The even ranks' sum doesn't need that host, so they must have heard of its silence by then.
    time.sleep(5)
    assert job.run(sum_own_shard, range(4)) == [(True, [4, 5], 2)] * 4


def test_ranks_must_agree_on_it(launch):
    job = launch([[0], [1]], init=False)
    job[0].start_init(silence="1s")
    job[1].start_init(silence="3s")
    for rank in job:
        rank.error(driftsum.Mismatch, "DRIFTSUM_SILENCE")


@pytest.mark.parametrize("value", ["soon", -1, 0])
def test_it_must_be_a_time(launch, value):
    job = launch([[0]], init=False)
    job[0].start_init(silence=value)
    job[0].error(driftsum.ConfigError, "silence")

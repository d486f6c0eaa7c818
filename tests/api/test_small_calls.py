"""Runs of small calls take ways of their own between hosts, and have the usual bits."""

import numpy as np
import pytest
from harness import assert_same_bits, check_sum, data

LAYOUT = [[0], [1, 2], [3], [4], [5], [6]]


def small_sums(comm, first_step):
    """Each result is at once overwritten by the next input, while other hosts may still lack it."""
    shared = comm.empty(1 << 20, np.uint8)
    kinds = [(np.float32, 1000), (np.float16, 777), (np.int64, 1), (np.float64, 3000)]
    for step, (dtype, size) in enumerate(kinds * 15, first_step):
        array = shared.view(dtype)[:size]
        array[:] = data(comm.rank, step, size, dtype)
        check_sum(comm, array, comm.all_reduce(array))


def test_small_sums_and_gathers_back_to_back(launch):
    def rank(comm):
        small_sums(comm, comm.step)
        gathered = np.empty((comm.world_size, 500), np.float32)
        for step in range(30):
            parts = [data(it, step, 500) for it in range(comm.world_size)]
            comm.all_gather(gathered, parts[comm.rank])
            assert_same_bits(gathered, np.stack(parts))

    launch(LAYOUT).run(rank)


@pytest.mark.parametrize("max_missing", [0, 1])
def test_small_sums_of_an_iteration_back_to_back(launch, max_missing):
    def rank(comm):
        for _ in range(3):
            with comm.iteration(lambda: None) as attempt:
                small_sums(comm, 0)
            assert attempt.committed

    launch(LAYOUT, replica_size=1, max_missing=max_missing, patience="60s", silence="60s").run(rank)

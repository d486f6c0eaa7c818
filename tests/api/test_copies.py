"""Large results reach the caller in parts, or on several threads."""

import numpy as np
import pytest
from harness import assert_same_bits, check_sum, data

SIZE = 5_000_003


@pytest.mark.parametrize("shared", [False, True], ids=["ordinary", "shared"])
def test_large_and_small_calls_of_an_iteration_are_in_flight_together(launch, shared):
    def rank(comm):
        def array(size):
            return (comm.empty if shared else np.empty)(size, np.float32)

        parts = [data(rank, 9, SIZE) for rank in range(3)]
        apart, in_place = array((3, SIZE)), array((3, SIZE))
        in_place[comm.rank] = parts[comm.rank]
        sums = [array(size) for size in (SIZE, 100_000, SIZE)]
        for step, buffer in enumerate(sums):
            buffer[:] = data(comm.rank, step, buffer.size)
        with comm.iteration(lambda: None) as attempt:
            handles = [comm.all_reduce_async(buffer) for buffer in sums]
            comm.all_gather_async(in_place, in_place[comm.rank])
            comm.all_gather(apart, parts[comm.rank])
        assert attempt.committed
        for buffer, handle in zip(sums, handles, strict=True):
            check_sum(comm, buffer, handle.wait())
        for gathered in apart, in_place:
            assert_same_bits(gathered, np.stack(parts))

    launch([[0, 1], [2]], replica_size=1).run(rank)

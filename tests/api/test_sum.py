"""Every result has the bits that `reference_sum` defines."""

import itertools
import os
from pathlib import Path

import numpy as np
import pytest
from harness import assert_same_bits, check_sum, data, step

import driftsum
from driftsum import reference_sum

OPS = ["sum", "avg", "min", "max"]
FLOATS = ["float16", "float32", "float64"]
INTEGERS = [f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)]
LAYOUTS = {
    "one rank": [[0]],
    "one host": [[0, 1, 2]],
    "one rank a host": [[0], [1], [2], [3], [4]],
    "uneven": [[0, 1, 2], [3], [4, 5]],
    "interleaved": [[0, 3, 5], [1, 6], [2, 4]],
}


def floats(*values):
    return np.array(values, np.float32)


def test_the_reference_adds_neighbours_first_and_within_hosts_first():
    parts = dict(enumerate(floats(1e8, 1, -1e8, 1).reshape(4, 1)))
    assert reference_sum(parts, [[0, 1, 2, 3]]) == [0]
    assert reference_sum(parts, [[3, 1], [0, 2]]) == [2]


def test_the_reference_keeps_an_absent_ranks_position():
    parts = {1: floats(1), 2: floats(1e8), 3: floats(-1e8)}
    assert reference_sum(parts, [[0], [1], [2], [3]]) == [1]
    assert reference_sum(parts, [[1], [2], [3]]) == [0]


def test_the_reference_orders_zeros_and_has_one_nan():
    parts = {0: floats(0.0, -0.0, -np.nan), 1: floats(-0.0, 0.0, 1)}
    assert_same_bits(reference_sum(parts, [[0, 1]], "min"), floats(-0.0, -0.0, np.nan))
    assert_same_bits(reference_sum(parts, [[0, 1]], "max"), floats(0.0, 0.0, np.nan))


def test_the_reference_rounds_short_floats_once():
    parts = {rank: np.float16([value]) for rank, value in enumerate([2048, 1, 1])}
    assert reference_sum(parts, [[0, 1, 2]]) == [2050]
    parts = {rank: np.uint16([bits]) for rank, bits in enumerate([0x4380, 0x3F80, 0x3F80])}
    assert reference_sum(parts, [[0, 1, 2]], dtype="bfloat16") == [0x4381]


@pytest.mark.parametrize("layout", LAYOUTS.values(), ids=LAYOUTS)
def test_sizes_that_change_every_step(launch, layout):
    def rank(comm):
        assert comm.layout == layout
        for size in [0, 1, 2, 7, 1023, 65_537, 3, 1_000_003, 0, 4096, 2_500_000, 100]:
            assert step(comm, size).members == list(range(comm.world_size))

    launch(layout).run(rank)


def test_a_gradient_of_280_mb(launch):
    launch([[0, 1], [2]]).run(lambda comm: step(comm, 70_000_000))


def awkward(rank, dtype):
    """Across four ranks, every combination of the values that arithmetic gets wrong."""
    info = np.finfo(dtype)
    tiny = info.smallest_subnormal
    values = np.array(
        [np.nan, -np.nan, np.inf, -np.inf, 0.0, -0.0, tiny, -tiny, info.max, 1], dtype
    )
    values.view(f"u{values.itemsize}")[1] |= 1
    return values[np.arange(10**4) // 10**rank % 10]


@pytest.mark.parametrize("layout", [[[0]], [[0, 1], [2], [3]]], ids=["one rank", "four ranks"])
def test_every_type_and_op(launch, layout):
    def contribution(rank, dtype):
        if dtype == "bfloat16":
            return (contribution(rank, "float32").view(np.uint32) >> 16).astype(np.uint16)
        values = data(rank, 0, 30_011, dtype)
        return np.concatenate([values, awkward(rank, dtype)]) if dtype in FLOATS else values

    def rank(comm):
        for dtype, op in itertools.product([*FLOATS, "bfloat16", *INTEGERS], OPS):
            parts = {rank: contribution(rank, dtype) for rank in range(comm.world_size)}
            array = parts[comm.rank].copy()
            comm.all_reduce(array, op, dtype=dtype)
            assert_same_bits(array, reference_sum(parts, layout, op, dtype))

    launch(layout).run(rank)


def test_many_calls_in_flight_complete_in_order(launch):
    def rank(comm):
        # More than the agent takes at once.
        sizes = [300_000 if number % 500 == 0 else number % 7 for number in range(5000)]
        arrays = [data(comm.rank, number, size) for number, size in enumerate(sizes)]
        handles = [comm.all_reduce_async(array) for array in arrays]
        assert handles[-1].wait().step == 4999
        assert all(handle.done() for handle in handles)
        for number, (array, handle) in enumerate(zip(arrays, handles, strict=True)):
            assert handle.step == handle.wait().step == number
            check_sum(comm, array, handle.wait())

    launch([[0, 1], [2]]).run(rank)


def test_shared_arrays_and_their_views(launch):
    def rank(comm):
        whole = comm.empty((3, 400_001), np.float32)
        comm.all_reduce(whole, borrow=True)
        comm.all_reduce(whole[1, 5:200_000])
        # Nothing was copied, or there would be a second segment. A large sum in place makes one.
        maps = Path("/proc/self/maps").read_text().splitlines()
        assert sum("memfd:driftsum" in line and " rw-s " in line for line in maps) == 1
        for _ in range(2):
            whole.reshape(-1)[:] = data(comm.rank, comm.step, whole.size)
            check_sum(comm, whole.reshape(-1), comm.all_reduce(whole))
            for index, row in enumerate(whole):
                row[:] = data(comm.rank, comm.step + index, row.size)
            handles = [comm.all_reduce_async(row) for row in whole]
            for row, handle in zip(whole, handles, strict=True):
                check_sum(comm, row, handle.wait())
        assert comm.empty(0).shape == (0,)
        assert comm.is_shared(whole[1]) and not comm.is_shared(whole.copy())

    launch([[0, 1], [2]]).run(rank)


def test_one_shared_array_in_two_calls_at_once_binds_its_bytes_to_both(launch):
    def start(comm):
        array = comm.empty(500_000)
        array[:] = 1
        return array, [comm.all_reduce_async(array, borrow=it) for it in (True, False)]

    def early(comm):
        array, handles = start(comm)
        comm.group([0, 1]).barrier()
        handles[1].wait()
        return {*array, *handles[0].wait().result}

    def late(comm):
        comm.group([0, 1]).barrier()
        arrays = [np.ones(500_000, np.float32) for _ in range(2)]
        for array in arrays:
            comm.all_reduce(array)
        return {*arrays[0], *arrays[1]}

    job = launch([[0], [1]])
    job[0].start(early)
    job[1].start(late)
    assert job.results() == [{2}, {2}]


def test_memory_and_descriptors_stay_bounded(launch):
    def usage(pid):
        maps = [line.split()[0] for line in open(f"/proc/{pid}/maps") if "memfd:" in line]  # noqa: SIM115
        spans = [[int(end, 16) for end in span.split("-")] for span in maps]
        return sum(end - start for start, end in spans), len(os.listdir(f"/proc/{pid}/fd"))

    def rank(comm):
        for size in np.random.default_rng(0).integers(1, 1 << 20, 300):
            comm.all_reduce(np.ones(size, np.float32))
            comm.all_reduce(comm.empty(size))
        return usage(os.getpid()), usage(comm.agent_pid)

    # The steps' sizes add up to 1,200 MiB a rank.
    for usages in launch([[0, 1], [2]]).run(rank):
        for shared_bytes, descriptors in usages:
            assert shared_bytes < 200 << 20
            assert descriptors < 100


def test_a_job_of_one_needs_no_settings(launch):
    def rank(_):
        os.environ["DRIFTSUM_HOST"] = str(os.getpid())
        with driftsum.init(token=os.environ["HARNESS_JOB"]) as comm:
            return comm.rank, comm.world_size, step(comm).members

    assert launch([[0]], init=False).run(rank) == [(0, 1, [0])]

"""The collectives other than all-reduce, and groups."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import assert_same_bits, data, step

import driftsum
from driftsum import reference_sum

LAYOUT = [[0, 3], [1], [2, 4]]
SIZES = [0, 1, 333, 200_003]


def exercise(comm):
    """Every collective, blocking and not, from ordinary and from shared memory."""
    ranks = range(comm.world_size)
    for size, dtype, op in zip(
        SIZES * 2, "fdefqBef", ["sum", "avg", "min", "max"] * 2, strict=True
    ):
        for shared in (False, True):

            def new(values, shared=shared):
                array = (comm.empty if shared else np.empty)(values.size, values.dtype)
                array[:] = values
                return array

            def call(name, *arguments, shared=shared):
                if shared:
                    return getattr(comm, f"{name}_async")(*arguments).wait()
                return getattr(comm, name)(*arguments)

            parts = {rank: data(rank, comm.step, size * len(ranks), dtype) for rank in ranks}
            array, out = new(parts[comm.rank]), new(np.zeros(size, dtype))
            call("reduce_scatter", out, array, op)
            expected = reference_sum(parts, comm.layout, op)
            assert_same_bits(out, expected[comm.rank * size : (comm.rank + 1) * size])
            assert_same_bits(array, parts[comm.rank])

            call("all_gather", array, out)
            assert_same_bits(array, expected)

            root = comm.step % len(ranks)
            array = new(parts[comm.rank])
            call("broadcast", array, root)
            assert_same_bits(array, parts[root])
            assert call("barrier").members == list(ranks)


@pytest.mark.parametrize("layout", [[[0]], LAYOUT], ids=["one rank", "five ranks"])
def test_every_collective(launch, layout):
    launch(layout).run(exercise)


def test_copies_keep_every_bit_of_any_plain_type(launch):
    def rank(comm):
        nans = np.full(1000, 0xFFC12345 + comm.rank, np.uint32)
        gathered = np.empty(2000, np.float32)
        comm.all_gather(gathered, nans.view(np.float32))
        comm.broadcast(nans.view(np.float32), 1)
        flags = np.array([comm.rank == 0, comm.rank == 1])
        comm.broadcast(flags, 1)
        return set(gathered.view(np.uint32)), set(nans), list(flags)

    expected = ({0xFFC12345, 0xFFC12346}, {0xFFC12346}, [False, True])
    assert launch([[0], [1]]).run(rank) == [expected] * 2


def test_the_output_may_overlap_the_input(launch):
    def rank(comm):
        for whole in (np.empty((3, 50_000), np.int32), comm.empty((3, 50_000), np.int32)):
            whole[comm.rank] = comm.rank + 1
            comm.all_gather(whole, whole[comm.rank])
            assert (whole == [[1], [2], [3]]).all()
            comm.reduce_scatter(whole[comm.rank], whole)
            assert (whole[comm.rank] == 3 * (comm.rank + 1)).all()

    launch([[0, 1], [2]]).run(rank)


def test_a_barrier_waits_for_everyone(launch):
    job = launch([[0], [1]])
    job[0].start(lambda comm: comm.barrier())
    assert job[1].run(lambda comm: [step(comm.group([1])) for _ in range(20)])
    assert not job[0].is_done()
    assert job[1].run(lambda comm: comm.barrier()).step == job[0].result().step == 0


def test_a_group_has_its_own_numbers_layout_and_steps(launch):
    def rank(comm):
        step(comm)
        ranks = [1, 3, 4] if comm.rank in (1, 3, 4) else [0, 2]
        group = comm.group(reversed(ranks))
        assert (group.ranks, group.rank, group.step) == (ranks, ranks.index(comm.rank), 0)
        assert group.layout == [[index] for index in range(len(ranks))]
        exercise(group)
        if group.rank > 0:
            assert step(group.group(range(1, group.world_size))).step == 0
        assert step(comm).step == 1

    launch(LAYOUT).run(rank)


def test_groups_of_the_same_ranks_are_distinct(launch):
    def rank(comm):
        # Named groups may be made in any order, and any groups may be called in any order.
        order = slice(None, None, -1 if comm.rank else 1)
        named = {name: comm.group([0, 1], name=name) for name in "ab"[order]}
        groups = [comm.group([0, 1]), comm.group([0, 1]), named["a"], named["b"]]
        arrays = [np.array([number]) for number in range(4)]
        calls = list(zip(groups, arrays, strict=True))[order]
        handles = [group.all_reduce_async(array) for group, array in calls]
        return [handle.wait().step for handle in handles], [int(array[0]) for array in arrays]

    assert launch([[0], [1]]).run(rank) == [([0] * 4, [0, 2, 4, 6])] * 2


def test_threads_use_different_groups_at_once(launch):
    def rank(comm):
        groups = [comm, *(comm.group(range(3)) for _ in range(3))]
        with ThreadPoolExecutor(len(groups)) as threads:
            steps = threads.map(lambda it: [step(it, n * 3001).step for n in range(40)], groups)
            assert list(steps) == [list(range(40))] * len(groups)

    launch([[0, 1], [2]]).run(rank)


def test_a_collective_that_cannot_be_whole_fails_and_uses_its_step(launch):
    def rank(comm):
        small, large = np.ones(100, np.float32), np.full(300, 2, np.float32)
        for number, call in enumerate(
            [
                lambda: comm.broadcast(small, root=2),
                lambda: comm.all_gather(large, small),
                lambda: comm.reduce_scatter(small, large),
            ]
        ):
            with pytest.raises(driftsum.Incomplete, match=f"step {number} .* rank 2"):
                call()
            assert (set(small), set(large)) == ({1}, {2})
        assert comm.broadcast(small, root=1).missing == comm.barrier().missing == [2]
        assert step(comm).step == 5

    job = launch([[0], [1, 2]], max_missing=1)
    job[2].kill()
    job.run(rank, [0, 1])

"""A call whose input is the output of an earlier one, with no wait between them."""

import numpy as np
import pytest
from harness import MEMORY

import driftsum

SIZE = 600_000


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("then", ["gather", "blocking gather", "another group", "sum", "half"])
def test_it_gets_the_earlier_calls_result(launch, is_shared, then):
    def chain(comm):
        whole, part = ((comm.empty if is_shared else np.empty)(it, "f4") for it in (2 * SIZE, SIZE))
        other, seen = comm.group([0, 1]), set()
        for _ in range(10):
            whole[:], part[:], result = 1, 0, whole
            first = comm.reduce_scatter_async(part, whole)
            if then == "blocking gather":
                comm.all_gather(whole, part)
            elif then in ("sum", "half"):
                result = part if then == "sum" else part[SIZE // 2 :]
                comm.all_reduce_async(result, op="avg").wait()
            else:
                (other if then == "another group" else comm).all_gather_async(whole, part).wait()
            first.wait()
            seen |= set(np.unique(result).tolist())
        return seen

    assert launch([[0], [1]]).run(chain) == [{2}, {2}]


def test_it_uses_no_step_if_the_earlier_call_times_out(launch):
    def start_both(comm):
        MEMORY.array = np.ones(4)
        MEMORY.first = comm.all_reduce_async(MEMORY.array)
        with pytest.raises(driftsum.Timeout, match="output of an unfinished call") as caught:
            comm.all_reduce_async(MEMORY.array)
        assert caught.value.handle is None

    job = launch([[0], [1]], init=False)
    job[0].settings["timeout"] = "3s"
    job.init()
    job[0].run(start_both)
    job[1].run(lambda comm: comm.all_reduce(np.ones(4)))
    job[0].run(lambda _: MEMORY.first.wait())
    assert job[0].run(lambda comm: (comm.step, MEMORY.array.tolist())) == (1, [2] * 4)


def test_calls_that_only_share_an_input_do_not_wait_for_each_other(launch):
    def start(comm):
        array = np.ones(4)
        MEMORY.handles = [comm.broadcast_async(array, 0), comm.all_gather_async(np.empty(8), array)]

    job = launch([[0], [1]])
    job[0].run(start)
    job[1].run(lambda comm: comm.broadcast(np.ones(4), 0))
    job[1].run(lambda comm: comm.all_gather(np.empty(8), np.ones(4)))
    assert job[0].run(lambda _: [it.wait().step for it in MEMORY.handles]) == [0, 1]

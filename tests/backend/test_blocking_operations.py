"""A lone blocking operation runs with no task, until something unusual happens to it."""

from datetime import timedelta
from unittest import mock

import pytest
from harness import HANG_SECONDS, MEMORY, until

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from torch_jobs import started  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch._backend import line  # noqa: E402


@pytest.fixture
def job(launch):
    return started(launch, [[0], [1]], replica_size=None, patience=HANG_SECONDS)


def test_only_operations_that_the_program_may_not_wait_for_get_a_task(job):
    def run(_):
        rank, start = dist.get_rank(), line.Line.start
        tensor = torch.full((3, 4), rank + 1.0).t()
        with mock.patch.object(line.Line, "start", autospec=True, side_effect=start) as tasks:
            dist.all_reduce(tensor)
            dist.send(tensor * 2, 1) if rank == 0 else dist.recv(tensor, 0)
            assert tasks.call_count == 0
            (dist.irecv if rank == 0 else dist.isend)(tensor, 1 - rank).wait()
            dist.all_reduce(tensor, async_op=True).wait()
            assert tasks.call_count == 2
        return tensor.unique().item()

    assert job.run(run) == [12, 12]


def test_a_blocking_receive_that_has_timed_out_keeps_its_place_and_its_tensor(job):
    def time_out(_):
        MEMORY.first = torch.zeros(3, 4).t()
        dist.group.WORLD.set_timeout(timedelta(milliseconds=50))
        with pytest.raises(driftsum.Timeout) as caught:
            dist.recv(MEMORY.first, 1)
        dist.group.WORLD.set_timeout(timedelta(seconds=HANG_SECONDS))
        MEMORY.handle = caught.value.handle

    def go_on(_):
        until(MEMORY.handle._task.is_done)
        with pytest.raises(driftsum.ConfigError, match="was not made"):
            dist.recv(second := torch.zeros(12), 1)
        untouched = MEMORY.first.unique().item()
        MEMORY.handle.wait()
        dist.recv(second, 1)
        return untouched, MEMORY.first.unique().item(), second.unique().item()

    job[0].run(time_out)
    job[1].start(lambda _: [dist.send(torch.full((12,), it), 0) for it in (1.0, 2.0)])
    assert job[0].run(go_on) == (0, 1, 2)

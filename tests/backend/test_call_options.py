"""Each timeout is for what it was given for, and a tensor that wraps another is unwrapped."""

import os
import time
from datetime import timedelta

import pytest
from harness import MEMORY
from launching import free_ports

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from torch._C import _distributed_c10d as options  # noqa: E402
from torch.distributed._functional_collectives import all_reduce  # noqa: E402
from torch.distributed.device_mesh import init_device_mesh  # noqa: E402
from torch.distributed.tensor import DTensor  # noqa: E402
from torch_jobs import started  # noqa: E402

import driftsum  # noqa: E402
from driftsum.torch._backend.registration import group_or_default  # noqa: E402


def test_every_collective_heeds_the_timeout_in_its_options(launch):
    def script(_):
        one, two = torch.ones(1), torch.ones(2)
        calls = [
            ("allreduce", options.AllreduceOptions, [one]),
            ("allreduce_coalesced", options.AllreduceCoalescedOptions, [one]),
            ("reduce", options.ReduceOptions, [one]),
            ("broadcast", options.BroadcastOptions, [one]),
            ("allgather", options.AllgatherOptions, [list(two.split(1))], [one]),
            ("all_gather_single", options.AllgatherOptions, two, one),
            ("gather", options.GatherOptions, [list(two.split(1))], [one]),
            ("scatter", options.ScatterOptions, [one], [list(two.split(1))]),
            ("reduce_scatter", options.ReduceScatterOptions, [one], [list(two.split(1))]),
            ("reduce_scatter_single", options.ReduceScatterOptions, one, two),
            ("alltoall", options.AllToAllOptions, [one, one.clone()], list(two.split(1))),
            ("all_to_all_single", options.AllToAllOptions, two, two.clone(), [], []),
            ("barrier", options.BarrierOptions),
        ]
        for call, kind, *arguments in calls:
            (own := kind()).timeout = timedelta(milliseconds=100)
            with pytest.raises(driftsum.Timeout):
                getattr(dist.new_group(), call)(*arguments, own).wait()

    started(launch, [[0], [1]], replica_size=None, timeout="1h", patience="1h")[0].run(script)


def test_the_default_groups_timeout_is_not_that_of_other_groups(launch):
    def script(rank):
        dist.init_process_group("driftsum", url, timedelta(seconds=5), 2, rank)
        group = dist.new_group()
        time.sleep(7 * rank)
        dist.all_reduce(total := torch.ones(1), group=group)
        if rank == 0:
            with pytest.raises(driftsum.Timeout, match="own timeout of 5 s"):
                dist.barrier()
        return total.item()

    url, job = f"tcp://127.0.0.1:{free_ports(1)[0]}", launch([[0, 1]], init=False)
    job.run(lambda _, port=str(job.ports[0]): os.environ.update(DRIFTSUM_PORT=port))
    for rank in range(2):
        job[rank].start(lambda _, rank=rank: script(rank))
    assert job.results() == [2, 2]


def test_a_wrapped_tensor_is_summed_or_refused_without_pytorchs_dispatcher(launch):
    """torchft calls the group in this way, and so does PyTorch 2.11."""

    def script(_):
        group, totals = group_or_default(None), []
        for part in (lambda it: it, lambda it: it.view(2, 4)[1]):
            wrapped = part(all_reduce(torch.ones(8), "sum", dist.group.WORLD))
            assert type(wrapped) is not torch.Tensor
            group.allreduce([wrapped]).wait()
            totals.append((wrapped + 0).unique().item())
        with pytest.raises(NotImplementedError, match="no DTensor"):
            group.allreduce([DTensor.from_local(torch.ones(8), init_device_mesh("cpu", (2,)))])
        group.allreduce([parameter := torch.nn.Parameter(torch.ones(1))]).wait()
        return *totals, parameter.item(), MEMORY.comm.step

    assert started(launch, [[0], [1]], replica_size=None).run(script) == [(4, 4, 2, 5)] * 2

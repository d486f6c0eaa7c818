"""Driftsum shares a process group with another backend, and each gets its own device's tensors."""

import pytest
from launching import free_ports, run_together

pytest.importorskip("torch")

PROGRAM = """if True:
    import sys, pytest, torch, torch.distributed as dist, driftsum.torch
    import torch.distributed._functional_collectives as functional
    backends, device = sys.argv[1:]
    dist.init_process_group(backends)
    comm, rank = driftsum.torch.communicator(), dist.get_rank()
    is_ours = f"{device}:driftsum" in backends
    torch.set_default_device(device)

    def mine():
        return torch.full((2,), rank + 1.0)

    dist.all_reduce(total := mine())
    assert total.tolist() == [3, 3] and comm.step == is_ours
    dist.broadcast(copy := mine(), 1)
    dist.all_gather_into_tensor(gathered := torch.empty(4), mine())
    dist.reduce_scatter_tensor(part := torch.empty(1), mine())
    dist.all_to_all_single(swapped := torch.empty(2), mine())
    got = torch.cat([copy, gathered, part, swapped])
    assert got.tolist() == [2, 2, 1, 1, 2, 2, 3, 1, 2]
    assert (functional.all_reduce(mine(), "sum", dist.group.WORLD) + 0).tolist() == [3, 3]
    dist.all_reduce(total := mine(), group=dist.new_group([0, 1]))
    dist.send(total, 1) if rank == 0 else dist.recv(total := mine(), 0)
    assert total.tolist() == [3, 3]

    for hook in [None, driftsum.torch.average_hook][: 1 + is_ours]:
        model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(2, 1))
        if hook:
            model.register_comm_hook(None, hook)
        model(mine()).sum().backward()
        assert model.module.weight.grad.tolist() == [[1.5, 1.5]]
    assert is_ours or comm.step == 0

    if is_ours:
        with pytest.raises(RuntimeError, match="was skipped"):
            dist.all_reduce(torch.ones(rank + 1))
    dist.barrier()
    dist.destroy_process_group()
    with pytest.raises(driftsum.Closed):
        comm.barrier()
"""


@pytest.fixture(autouse=True)
def new_enough(request):
    """Only a backend can share a group, and older versions can't subclass one in Python."""
    from torch._C._distributed_c10d import Backend

    if "backends" in request.fixturenames:
        try:
            type("Probe", (Backend,), {})(0, 1)
        except TypeError:
            pytest.skip("this PyTorch is too old to mix driftsum with another backend in one group")


@pytest.mark.parametrize(
    "backends", ["cpu:gloo,cuda:driftsum", "cuda:driftsum,cpu:gloo", "cpu:driftsum,cuda:gloo"]
)
def test_each_device_gets_the_backend_that_is_named_for_it(backends, device):
    if device == "cuda" and "cuda:gloo" in backends:
        pytest.skip("Gloo lacks some of these collectives on a GPU")
    torchrun = ["python", "-m", "torch.distributed.run", "--nproc-per-node=2", "--no-python"]
    port = f"--master-port={free_ports(1)[0]}"
    run_together([*torchrun, port, "python", "-c", PROGRAM, backends, device])


def test_errors_are_runtime_errors():
    import driftsum

    assert issubclass(driftsum.Error, RuntimeError)

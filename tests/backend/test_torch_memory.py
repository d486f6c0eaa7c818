"""DDP's, FSDP2's and `Replica`'s buffers lie in shared memory, and are reused only when free."""

import sys
from unittest import mock

import pytest
from launching import run_on_hosts

torch = pytest.importorskip("torch")
dist = torch.distributed


@pytest.mark.parametrize("replica_size", ["none", "1", "2"])
def test_buffers_are_shared(replica_size):
    run_on_hosts([1, 1], "env", "CUDA_VISIBLE_DEVICES=", "python", __file__, replica_size)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DDP asks only a Backend for memory")
def test_ddps_buckets_are_shared_though_pytorch_has_no_backends_in_python():
    program = f"""if True:
        import runpy, unittest.mock
        from driftsum.torch._backend.device_backend import DeviceBackend
        DeviceBackend.__init__ = unittest.mock.Mock(side_effect=TypeError)
        runpy.run_path({__file__!r}, run_name="__main__")
    """
    run_on_hosts([1, 1], "env", "CUDA_VISIBLE_DEVICES=", "python", "-c", program, "none")


def is_shared(tensor):
    with open("/proc/self/maps") as maps:
        spans = [line.split()[0].split("-") for line in maps if "memfd:driftsum" in line]
    return any(int(start, 16) <= tensor.data_ptr() < int(end, 16) for start, end in spans)


def backward(model):
    """Every weight's gradient is the mean of the ranks' inputs."""
    from driftsum.torch._backend.channel import Channel

    model.zero_grad()
    with mock.patch.object(Channel, "_call", autospec=True, side_effect=Channel._call) as call:
        model(torch.full((1, 256), 2.0 * dist.get_rank())).sum().backward()
    inputs = [it.args[3] for it in call.call_args_list]
    assert {is_shared(tensor) for tensor in inputs if tensor.numel() > 256} == {True}
    (gradient,) = (parameter.grad for parameter in model.parameters())
    gradient = gradient.to_local() if hasattr(gradient, "to_local") else gradient
    assert gradient.eq(1).all()


def layer():
    return torch.nn.Linear(256, 256, bias=False)


def plain():
    from torch.distributed.fsdp import fully_shard

    dist.init_process_group("driftsum")
    cpu = torch.device("cpu")
    backend = dist.group.WORLD._get_backend(cpu)

    def allocate():
        return backend.allocate_tensor(1 << 20, dtype=torch.bfloat16, device=cpu)

    whole, other = allocate(), allocate()
    part, address = whole[5:], whole.data_ptr()
    del whole
    assert (third := allocate()).data_ptr() not in (address, other.data_ptr())
    del part
    assert allocate().data_ptr() == address and is_shared(third)

    ddp = torch.nn.parallel.DistributedDataParallel(layer(), gradient_as_bucket_view=True)
    for _ in range(3):
        backward(ddp)
    borrowing()

    # The backend learns of FSDP2 from its first backward.
    sharded = fully_shard(layer())
    sharded(torch.ones(1, 256)).sum().backward()
    backward(sharded)


def borrowing():
    """A result for separate tensors goes straight to them, and they stay the caller's own."""
    from driftsum.torch._backend.channel import Channel

    mine = torch.full((4, 6), dist.get_rank() + 1.0)
    parts = [torch.empty_like(mine) for _ in range(2)]
    with mock.patch.object(Channel, "_call", autospec=True, side_effect=Channel._call) as call:
        dist.all_gather(parts, mine)
        dist.all_reduce(mine[:, ::2])
        dist.all_reduce(mine[0])
    assert [it.args[2] is None for it in call.call_args_list] == [True, True, False]
    assert parts[0].eq(1).all() and parts[1].add_(1).eq(3).all()
    assert mine[1].tolist() == [3, dist.get_rank() + 1] * 3 and mine[0].tolist() == [6, 3] * 3


def under_replica(size):
    from torch.distributed.fsdp import fully_shard

    import driftsum.torch

    driftsum.torch.init_process_group(replica_size=size)
    model = fully_shard(layer()) if size > 1 else layer()
    for _ in driftsum.torch.Replica(model, torch.optim.SGD(model.parameters())).iterations(3):
        backward(model)


if __name__ == "__main__":
    under_replica(int(sys.argv[1])) if sys.argv[1].isdigit() else plain()
    dist.destroy_process_group()

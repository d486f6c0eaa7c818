"""What each rank checks: `python torch_checks.py DEVICE CHECK...`, launched as four ranks."""

import copy
import inspect
import os
import sys
import tempfile
from datetime import timedelta

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch import nn
from torch.distributed import ReduceOp
from torch.distributed import _functional_collectives as functional
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks
from torch.distributed.checkpoint.state_dict import StateDictOptions, set_model_state_dict
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.nn.parallel import DistributedDataParallel
from torch.testing import assert_close

import driftsum
import driftsum.torch

DEVICE = sys.argv[1]
RANK, WORLD = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
EVERYONE = range(WORLD)


def data(rank, *shape, dtype=torch.float32):
    """Small whole numbers, whose sums are exact in every type."""
    draw = torch.Generator().manual_seed(rank)
    return torch.randint(0, 4, shape, generator=draw).to(DEVICE, dtype)


def stacked(*shape, dtype=torch.float32, ranks=EVERYONE):
    return torch.stack([data(rank, *shape, dtype=dtype) for rank in ranks])


def same(actual, expected):
    assert_close(actual, expected, rtol=0, atol=0)


def reductions():
    floats = [torch.float64, torch.float32, torch.float16, torch.bfloat16]
    for dtype in [*floats, torch.int64, torch.int32, torch.int8, torch.uint8]:
        rows = stacked(WORLD * 5, dtype=dtype)
        cases = {
            ReduceOp.SUM: rows.sum(0),
            ReduceOp.MIN: rows.amin(0),
            ReduceOp.MAX: rows.amax(0),
            ReduceOp.PRODUCT: rows.prod(0),
            ReduceOp.AVG: rows.mean(0) if dtype in floats else rows.sum(0) // WORLD,
        }
        for op, expected in cases.items():
            tensor, part = rows[RANK].clone(), rows.new_empty(5)
            dist.reduce_scatter_tensor(part, tensor, op)
            same(tensor, rows[RANK])
            same(part, expected.to(dtype).view(WORLD, 5)[RANK])
            dist.all_reduce(tensor, op)
            same(tensor, expected.to(dtype))

    flags = data(RANK, 64) > 2
    dist.all_reduce(flags)
    same(flags, (stacked(64) > 2).any(0))


def exact_bits():
    """Sums that round, of several frames, in tensors that are contiguous or not."""
    layout = driftsum.torch.communicator().layout

    def noise(rank, dtype):
        draw = torch.Generator().manual_seed(rank)
        return torch.randn(WORLD * 101, 307, generator=draw).to(dtype)

    for dtype in (torch.float64, torch.float32, torch.float16, torch.bfloat16):
        name = str(dtype).removeprefix("torch.")
        raw = torch.uint16 if dtype == torch.bfloat16 else dtype
        parts = {rank: noise(rank, dtype).view(raw).numpy() for rank in EVERYONE}
        total = torch.from_numpy(driftsum.reference_sum(parts, layout, dtype=name)).view(dtype)
        for arrange in (torch.clone, lambda tensor: tensor.t().contiguous().t()):
            tensor = arrange(noise(RANK, dtype).to(DEVICE))
            part, rows = arrange(tensor[:101] * 0), [arrange(tensor * 0) for _ in EVERYONE]
            dist.reduce_scatter_tensor(part, tensor)
            same(part.cpu(), total.chunk(WORLD)[RANK])
            dist.all_gather(rows, tensor)
            same([row.cpu() for row in rows], [noise(rank, dtype) for rank in EVERYONE])
            dist.broadcast(rows[RANK], src=2)
            same(rows[RANK].cpu(), noise(2, dtype))
            dist.all_reduce(tensor)
            same(tensor.cpu(), total)


def awkward_tensors():
    for shape in [(), (0,), (1,), (3, 0)]:
        tensor = data(RANK, *shape)
        dist.all_reduce(tensor)
        same(tensor, stacked(*shape).sum(0))

    whole = data(RANK, 6, 4)
    dist.all_reduce(whole[:, 1])
    same(whole[:, 1], stacked(6, 4).sum(0)[:, 1])
    same(whole[:, 2], data(RANK, 6, 4)[:, 2])

    # In place, as FSDP does it: the input is a part of the output.
    rows = torch.zeros(WORLD, 7, device=DEVICE)
    rows[RANK] = data(RANK, 7)
    dist.all_gather_into_tensor(rows.view(-1), rows[RANK])
    same(rows, stacked(7))

    with torch.inference_mode():
        tensor = data(RANK, 4, 3).t()
        dist.all_reduce(tensor)
    same(tensor, stacked(4, 3).sum(0).t())
    same(functional.all_reduce(data(RANK, 9), "sum", dist.group.WORLD) + 0, stacked(9).sum(0))


def many_in_flight():
    tensors = [data(RANK, size) for size in range(1, 6000, 60)]
    works = [dist.all_reduce(tensor, async_op=True) for tensor in tensors]
    for work, tensor in reversed(list(zip(works, tensors, strict=True))):
        same(work.get_future().wait(), [stacked(len(tensor)).sum(0)])

    strided = data(RANK, 1000, 1000).t()
    dist.all_reduce(strided, async_op=True)
    dist.barrier()
    same(strided.clone(), stacked(1000, 1000).sum(0).t())

    def again(future):
        dist.all_reduce(future.value()[0])
        return future.value()[0]

    nested = dist.all_reduce(data(RANK, 8), async_op=True).get_future().then(again)
    same(nested.wait(), stacked(8).sum(0) * WORLD)


def dependent_calls():
    """NCCL runs a group's calls on one stream, so each reads what those before it have written."""
    for is_strided in (False, True) * 3:
        whole = data(RANK, WORLD * 300, 300)
        part = torch.zeros(300, 300, device=DEVICE)
        part = part.t() if is_strided else part
        works = [
            dist.reduce_scatter(part, list(whole.chunk(WORLD)), async_op=True),
            dist.all_reduce(data(RANK, 5), async_op=True),
            dist.all_reduce(part[100:], ReduceOp.MAX, async_op=True),
            dist.all_gather(list(whole.chunk(WORLD)), part, async_op=True),
        ]
        dist.all_reduce(whole)
        assert all(work.is_completed() for work in works)
        expected = stacked(WORLD * 300, 300).sum(0).view(WORLD, 300, 300)
        expected[:, 100:] = expected[:, 100:].amax(0)
        same(whole, WORLD * expected.view(-1, 300))


def derived_collectives():
    def sent(source, destination):
        return data(source * WORLD + destination, (source + 2 * destination) % 3, 2)

    expected = [sent(source, RANK) for source in EVERYONE]
    parts = [sent(RANK, destination) for destination in EVERYONE]
    out = torch.empty_like(torch.cat(expected))
    dist.all_to_all_single(out, torch.cat(parts), [*map(len, expected)], [*map(len, parts)])
    same(out, torch.cat(expected))

    mine = torch.empty(3, device=DEVICE)
    dist.scatter(mine, list(stacked(3)) if RANK == 1 else None, src=1)
    same(mine, data(RANK, 3))
    rows = torch.zeros(WORLD, 3, device=DEVICE)
    dist.gather(mine, list(rows) if RANK == 2 else None, dst=2)
    same(rows, stacked(3) * (RANK == 2))
    dist.reduce(mine, dst=3)
    same(mine, stacked(3).sum(0) if RANK == 3 else data(RANK, 3))

    # Tags are received in another order than they were sent in.
    right, left = (RANK + 1) % WORLD, (RANK - 1) % WORLD
    sends = [dist.isend(data(RANK, 3) + tag, right, tag=tag) for tag in (0, 1)]
    for tag in (1, 0):
        dist.recv(mine, left, tag=tag)
        same(mine, data(left, 3) + tag)
    assert all(send.wait() for send in sends)


def exchanges():
    """Parts of unequal sizes, also where the group's order isn't that of the job."""
    orders = [(list(EVERYONE), None)]
    if "sort_ranks" in inspect.signature(dist.new_group).parameters:
        orders.append(([2, 0, 3, 1], dist.new_group([2, 0, 3, 1], sort_ranks=False)))

    def sent(source, destination):
        return data(source * WORLD + destination, 20_000 * ((source + 2 * destination) % 3), 2)

    def check(call, expected, *arguments):
        outputs = [torch.zeros_like(it) for it in expected]
        call(outputs, *arguments, group=group)
        same(outputs, expected)

    for ranks, group in orders:
        check(dist.all_to_all, [sent(it, RANK) for it in ranks], [sent(RANK, it) for it in ranks])
        check(dist.all_gather, [sent(it, 0) for it in ranks], sent(RANK, 0))
        parts, mine = [data(rank, 3, 5).t() for rank in ranks], data(0, 3, 5).t()
        dist.scatter(mine, parts if RANK == 3 else None, src=3, group=group)
        same(mine, data(RANK, 3, 5).t())
        rows = [torch.zeros_like(it) for it in parts]
        dist.gather(mine, rows if RANK == 2 else None, dst=2, group=group)
        same(rows, [part * (RANK == 2) for part in parts])

        # Every rank sends before it receives, as the stages of a pipeline do.
        others = [rank for rank in ranks if rank != RANK]
        received = [torch.zeros_like(sent(it, RANK)) for it in others]
        operations = [dist.P2POp(dist.isend, sent(RANK, it), it, group) for it in others]
        for source, tensor in zip(others, received, strict=True):
            operations.append(dist.P2POp(dist.irecv, tensor, source, group))
        for work in dist.batch_isend_irecv(operations):
            work.wait()
        same(received, [sent(it, RANK) for it in others])

    with pytest.raises(driftsum.Mismatch, match="to rank 1, which expects"):
        dist.all_to_all_single(data(0, WORLD * (1 + (RANK == 1))), data(0, WORLD))


def groups():
    first, second = dist.new_group([1, 3]), dist.new_group([1, 3])
    if RANK in (1, 3):
        tensors = {first: data(RANK, 4), second: data(RANK, 9)}
        order = [first, second] if RANK == 1 else [second, first]
        for work in [dist.all_reduce(tensors[g], group=g, async_op=True) for g in order]:
            work.wait()
        same(tensors[second], stacked(9, ranks=[1, 3]).sum(0))


def unsorted_group():
    if "sort_ranks" not in inspect.signature(dist.new_group).parameters:
        return  # This version of PyTorch has no such groups.
    ranks = [2, 0, 3, 1]
    group = dist.new_group(ranks, sort_ranks=False)
    rows, part = torch.empty(WORLD, 2, device=DEVICE), data(RANK, 2)
    dist.all_gather_into_tensor(rows.view(-1), part, group=group)
    same(rows, stacked(2, ranks=ranks))
    dist.reduce_scatter_tensor(part, rows.view(-1), group=group)
    same(part, data(RANK, 2) * WORLD)
    dist.broadcast(part, src=3, group=group)
    same(part, data(3, 2) * WORLD)


def errors_reach_the_caller():
    def uneven():
        return data(RANK, 4 + RANK % 2)

    with pytest.raises(driftsum.Mismatch):
        dist.all_reduce(uneven())
    with pytest.raises(RuntimeError, match="Mismatch"):
        dist.all_reduce(uneven(), async_op=True).get_future().wait()
    with pytest.raises(driftsum.Mismatch):
        functional.all_reduce(uneven(), "sum", dist.group.WORLD) + 0
    for hook in (None, default_hooks.fp16_compress_hook, driftsum.torch.average_hook):
        layer = nn.Linear(4 + RANK % 2, 1, device=DEVICE)
        model = DistributedDataParallel(layer, init_sync=False)
        if hook:
            model.register_comm_hook(None, hook)
        with pytest.raises((RuntimeError, driftsum.Mismatch), match="was skipped"):
            model(uneven()).sum().backward()

    with pytest.raises(NotImplementedError, match="float8"):
        dist.group.WORLD.allreduce([data(RANK, 4, dtype=torch.float8_e5m2)]).wait()

    impatient = dist.new_group([0, 3], timeout=timedelta(milliseconds=200))
    if RANK == 0:
        with pytest.raises(driftsum.Timeout, match="waiting for rank 3"):
            dist.all_reduce(data(RANK, 1 << 16), group=impatient)
    dist.barrier()
    if RANK == 3:
        impatient.set_timeout(timedelta(minutes=2))
        dist.all_reduce(tensor := data(RANK, 1 << 16), group=impatient)
        same(tensor, stacked(1 << 16, ranks=[0, 3]).sum(0))
    dist.all_reduce(tensor := data(RANK + 1, 1 << 16))
    same(tensor, stacked(1 << 16, ranks=range(1, WORLD + 1)).sum(0))

    # A wait that runs out leaves the operation under way.
    side = dist.new_group()
    if RANK == 0:
        work = dist.barrier(async_op=True)
        with pytest.raises(driftsum.Timeout, match="has not completed"):
            work.wait(timedelta(milliseconds=10))
    dist.barrier(side)
    work.wait() if RANK == 0 else dist.barrier()


def network():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(8, 33), nn.Tanh(), nn.Linear(33, 3)).to(DEVICE)


def loss(model, iteration, rank):
    return model(data(iteration * WORLD + rank, 5, 8)).float().square().mean()


def trained(model, ranks):
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
    for iteration in range(4):
        optimizer.zero_grad()
        (sum(loss(model, iteration, rank) for rank in ranks) / len(ranks)).backward()
        optimizer.step()
    return list(model.parameters())


def ddp():
    for hook in (None, driftsum.torch.average_hook):
        model = DistributedDataParallel(network(), bucket_cap_mb=1e-4)
        if hook:
            model.register_comm_hook(None, hook)
        assert_close(trained(model, [RANK]), trained(network(), EVERYONE))


def compiled_ddp():
    model = torch.compile(DistributedDataParallel(network()), backend="aot_eager")
    assert_close(trained(model, [RANK]), trained(network(), EVERYONE))


def replica():
    model = network()
    nn.init.constant_(model[0].bias, RANK)
    alone = copy.deepcopy(model)
    nn.init.zeros_(alone[0].bias)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
    replica = driftsum.torch.Replica(model, optimizer, bucket_bytes=64)
    for iteration in replica.iterations(4):
        with replica.no_sync():
            (loss(model, iteration, RANK) / 2).backward()
        (loss(model, iteration, RANK) / 2).backward()
    assert_close(list(model.parameters()), trained(alone, EVERYONE))


def sharded(mesh, dtype=None):
    model = network()
    for module in (model[0], model[2], model):
        fully_shard(module, mesh=mesh, mp_policy=MixedPrecisionPolicy(param_dtype=dtype))
    return model


def fsdp():
    expected = trained(network(), EVERYONE)
    flat = init_device_mesh(DEVICE, (WORLD,))
    hybrid = init_device_mesh(DEVICE, (2, WORLD // 2), mesh_dim_names=("replicate", "shard"))
    for mesh, dtype in [(flat, None), (hybrid, None), (hybrid, torch.bfloat16)]:
        whole = [weight.full_tensor() for weight in trained(sharded(mesh, dtype), [RANK])]
        assert_close(whole, expected, rtol=0, atol=1e-2 if dtype else 1e-6)


def checkpoint():
    mesh = init_device_mesh(DEVICE, (WORLD,))
    saved, loaded = sharded(mesh), sharded(mesh).state_dict()
    trained(saved, [RANK])
    with tempfile.TemporaryDirectory() as own:
        folder = [own]
        dist.broadcast_object_list(folder)
        dcp.save(saved.state_dict(), checkpoint_id=folder[0])
        dcp.load(loaded, checkpoint_id=folder[0])
        dist.barrier()
        # As with any backend, saving in the background needs a group to itself.
        background = dist.new_group()
        dcp.async_save(
            loaded, checkpoint_id=f"{folder[0]}/again", process_group=background
        ).result()
        dist.barrier()
    for name, weight in saved.state_dict().items():
        same(loaded[name].full_tensor(), weight.full_tensor())

    whole = network().state_dict()
    options = StateDictOptions(full_state_dict=True, broadcast_from_rank0=True)
    set_model_state_dict(saved, dict(whole) if RANK == 0 else {}, options=options)
    same({name: weight.full_tensor() for name, weight in saved.state_dict().items()}, dict(whole))
    with pytest.raises(driftsum.ConfigError, match="replica_size"):
        driftsum.torch.Replica(saved, torch.optim.SGD(saved.parameters()))


def starts_again():
    dist.destroy_process_group()
    driftsum.torch.init_process_group()
    groups()
    awkward_tensors()


def a_rank_dies():
    """Needs DRIFTSUM_MAX_MISSING=1."""
    model = DistributedDataParallel(network())
    model.register_comm_hook(None, driftsum.torch.average_hook)
    alone = network()
    for iteration in range(4):
        members = range(WORLD - 1) if iteration >= 2 else EVERYONE
        if RANK not in members:
            os._exit(0)
        model.zero_grad(), alone.zero_grad()
        loss(model, iteration, RANK).backward()
        (sum(loss(alone, iteration, rank) for rank in members) / len(members)).backward()
        assert_close([p.grad for p in model.parameters()], [p.grad for p in alone.parameters()])
    with pytest.raises(driftsum.Error, match=rf"lacks ranks \[{WORLD - 1}\]"):
        dist.all_reduce(data(RANK, 4))


def a_rank_restarts():
    """Needs `driftsum run --restart`."""
    if os.environ["DRIFTSUM_RESTARTS"] == "0":
        dist.barrier()
        if RANK == 1:
            os._exit(1)
    else:
        with pytest.raises(driftsum.ConfigError, match="has none of its state"):
            dist.all_reduce(data(RANK + 1, 4))
        driftsum.torch.communicator().rejoin()
    dist.all_reduce(tensor := data(RANK, 4))
    same(tensor, stacked(4).sum(0))


def main(checks):
    torch.set_num_threads(1)
    if DEVICE == "cuda":
        torch.cuda.set_device(RANK % torch.cuda.device_count())
    driftsum.torch.init_process_group()
    for check in sys.argv[2:]:
        checks[check]()
        print("passed", check)
    dist.destroy_process_group()


if __name__ == "__main__":
    main(globals())

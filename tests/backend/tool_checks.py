"""What each rank of test_torch_tools.py checks: `python tool_checks.py CHECK...`, as four ranks."""

import contextlib
import itertools
import json
import os
import pickle
import sys
import tempfile
import time
from datetime import timedelta
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch._C._distributed_c10d import _dump_fr_trace
from torch.distributed import distributed_c10d as c10d
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.testing import assert_close

import driftsum
import driftsum.torch

RANK, WORLD = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
STARTS = itertools.count()


@contextlib.contextmanager
def started(backend, **options):
    store = dist.PrefixStore(f"start {next(STARTS)}", STORE)
    dist.init_process_group(backend, store=store, rank=RANK, world_size=WORLD, **options)
    yield
    dist.barrier()
    dist.destroy_process_group()


def gathered(group):
    out = torch.empty(group.size(), dtype=torch.int64)
    dist.all_gather_into_tensor(out, torch.tensor([RANK]), group=group)
    return out.tolist()


def splits():
    with started("driftsum"):
        three = dist.split_group(split_ranks=[[3, 0, 2]], group_desc="three")
        if RANK == 1:
            assert three == dist.GroupMember.NON_GROUP_MEMBER
            return
        assert gathered(three) == [3, 0, 2] == dist.get_process_group_ranks(three)
        assert (dist.get_backend(three), three.group_desc) == ("driftsum", "three")

        part = dist.split_group(three, [[0, 2], [1]], timeout=timedelta(milliseconds=200))
        if RANK == 3:
            with pytest.raises(driftsum.Timeout, match="waiting for rank 2") as caught:
                dist.barrier(part)
        dist.barrier(three)
        part.set_timeout(timedelta(minutes=2))
        if RANK == 2:
            dist.barrier(part)
        elif RANK == 3:
            caught.value.handle.wait()
        assert gathered(part) == ([0] if RANK == 0 else [3, 2])


def unsupported():
    """What docs/guide/pytorch.md lists, as far as it needs no GPU."""
    with started("driftsum"):
        world, ones, cpu = dist.group.WORLD, torch.ones(2), torch.device("cpu")
        backend = world._get_backend(cpu)
        calls = [
            lambda: world.send([ones], RANK, 0),
            lambda: dist.all_reduce(ones.to(torch.float8_e4m3fn)),
            lambda: dist.all_reduce(ones.bool(), dist.ReduceOp.AVG),
            lambda: dist.all_reduce(ones.to_sparse(), dist.ReduceOp.MAX),
            lambda: world.allreduce([ones, ones], dist.ReduceOp.AVG),
            lambda: world._start_coalescing(cpu),
            lambda: c10d._time_estimator(device=cpu).__enter__(),
            lambda: c10d._reconfigure(1, ["handle"]),
            lambda: c10d._new_window(ones),
            lambda: backend.shrink([0]),
            lambda: backend.suspend(),
            lambda: world._register_on_completion_hook(print),
            lambda: world._enable_collectives_timing(),
        ]
        for call in calls:
            with pytest.raises(RuntimeError, match="driftsum"):
                call()
        assert gathered(world) == list(range(WORLD))


def splits_a_mixed_group():
    with started("cpu:driftsum,cuda:gloo"):
        half = dist.split_group(split_ranks=[[0, 2], [1, 3]])
        assert gathered(half) == [RANK % 2, RANK % 2 + 2]
        assert half._get_backend(torch.device("cpu")).name() == "driftsum"


def bound_to_a_device():
    with started("driftsum", device_id=torch.device("cpu", 0)):
        pair = dist.new_group([1, 2])
        assert RANK not in (1, 2) or gathered(pair) == [1, 2]


def trained(mesh):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(8, 32), nn.Tanh(), nn.Linear(32, 4))
    if mesh:
        fully_shard(model, mesh=mesh)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    for _ in range(3):
        optimizer.zero_grad()
        batches = torch.randn(WORLD, 5, 8)
        model(batches[RANK] if mesh else batches).square().mean().backward()
        optimizer.step()
    return [weight.full_tensor() if mesh else weight for weight in model.parameters()]


def meshes_of_two_backends():
    """HSDP with Driftsum across replicas and Gloo within, whichever of them is the default."""
    for default, override in [("driftsum", {"shard": "gloo"}), ("gloo", {"across": "driftsum"})]:
        with started(default):
            names = ("across", "shard")
            mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=names, backend_override=override)
            assert [dist.get_backend(mesh.get_group(it)) for it in names] == ["driftsum", "gloo"]
            assert_close(trained(mesh), trained(None))


def profiler():
    with started("driftsum"):
        pair = dist.split_group(split_ranks=[[0, 1], [2, 3]], group_desc="pair")
        with torch.profiler.profile(record_shapes=True) as profile:
            if RANK == 0:
                work = dist.all_reduce(torch.ones(5, 3), async_op=True)
                with torch.profiler.record_function("meanwhile"):
                    time.sleep(0.01)
            dist.all_gather_into_tensor(torch.empty(14).half(), torch.ones(7).half(), pair)
            work.wait() if RANK == 0 else dist.all_reduce(torch.ones(5, 3))
        with tempfile.NamedTemporaryFile("r", suffix=".json") as file:
            profile.export_chrome_trace(file.name)
            trace = json.loads(Path(file.name).read_text())["traceEvents"]

    spans = {event["name"]: event for event in trace if event["ph"] == "X"}
    reduction, gather = spans["driftsum:all_reduce"], spans["driftsum:all_gather"]
    assert (reduction["args"]["Input Dims"], gather["args"]["Input Dims"]) == ([[5, 3]], [[7]])
    assert "finished" not in {*reduction["args"], *gather["args"]}, "a span was left open"
    if RANK == 0:
        # Rank 1 comes to the sum only after the gather.
        assert reduction["ts"] < spans["meanwhile"]["ts"] < gather["ts"]
        assert gather["ts"] < reduction["ts"] + reduction["dur"]
    details = [event["args"] for event in trace if event["name"] == "driftsum_arguments"]
    (of_gather,) = (it for it in details if it["Collective name"] == "all_gather")
    expected = {
        "In msg nelems": 7,
        "Out msg nelems": 14,
        "dtype": "float16",
        "Group size": 2,
        "Process Group Name": pair.group_name,
        "Process Group Description": "pair",
        "Process Group Ranks": str([RANK & 2, RANK | 1]),
    }
    assert {key: of_gather[key] for key in expected} == expected


def flight_recorder():
    with started("driftsum"):
        pair = dist.new_group([0, 3], timeout=timedelta(milliseconds=200), group_desc="pair")
        dist.all_reduce(torch.ones(5, 3))
        last = pickle.loads(_dump_fr_trace(backend="driftsum"))["entries"][-1]
        assert (last["profiling_name"], last["state"]) == ("driftsum:all_reduce", "completed")
        assert last["input_sizes"] == [[5, 3]]

        if RANK == 0:
            with pytest.raises(driftsum.Timeout):
                dist.broadcast(torch.ones(9), 3, pair)
            file = Path(f"{os.environ['TORCH_FR_DUMP_TEMP_FILE']}0")
            dump = pickle.loads(file.read_bytes())
            last = dump["entries"][-1]
            assert (last["profiling_name"], last["state"]) == ("driftsum:broadcast", "scheduled")
            assert (last["process_group"], last["timeout_ms"]) == ((pair.group_name, "pair"), 200)
            assert dump["pg_config"][pair.group_name]["ranks"] == "[0, 3]"
        dist.barrier()
        if RANK == 3:
            pair.set_timeout(timedelta(minutes=2))
            dist.broadcast(torch.ones(9), 3, pair)


def debugging():
    with started("driftsum"):
        model = nn.parallel.DistributedDataParallel(nn.Linear(2, 1))
        model.register_comm_hook(None, driftsum.torch.average_hook)
        model(torch.full((2,), float(RANK))).sum().backward()
        assert model.module.weight.grad.tolist() == [[1.5, 1.5]]
        with pytest.raises(RuntimeError, match="mismatch between collectives"):
            dist.all_reduce(torch.ones(1 + RANK))
        with pytest.raises(RuntimeError, match="NaN"):
            dist.all_reduce(torch.tensor([torch.nan]))


if __name__ == "__main__":
    address = os.environ["MASTER_ADDR"], int(os.environ["MASTER_PORT"])
    STORE = dist.TCPStore(*address, WORLD, is_master=RANK == 0)
    for name in sys.argv[1:]:
        globals()[name]()
        print("passed", name)

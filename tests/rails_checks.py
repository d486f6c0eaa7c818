"""Checks every route of `RailGroup` and `balance_rails` on this cluster, and times each.

On every host, with at least two hosts and two ranks on each, and the same DRIFTSUM_TOKEN:

    torchrun --nnodes 2 --nproc-per-node 8 --rdzv-endpoint HOST:29500 --rdzv-backend c10d \\
        tests/rails_checks.py

It takes NCCL if there is a GPU, and else Gloo. No NIC need be slow: the routes are drawn at random.
"""

import argparse
import os
import random
import time
import warnings

import numpy as np
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

import driftsum.torch
from driftsum.torch import RailGroup, balance_rails
from driftsum.torch._rails import group as rail_group
from driftsum.torch._rails.policy import Look, Order, Policy, Route, Schedule
from driftsum.torch._rails.streams import Inline

KINDS = "all_reduce", "all_gather", "reduce_scatter"
OPS = {
    dist.ReduceOp.SUM: lambda parts: parts.sum(0),
    dist.ReduceOp.MAX: lambda parts: parts.amax(0),
    dist.ReduceOp.AVG: lambda parts: parts.sum(0) / len(parts),
}


class Erratic(Policy):
    """Draws a new route for every report, the same on all ranks. Now and then it orders a look."""

    orders = 0

    def __init__(self, hosts, rails):
        super().__init__(hosts, rails)
        self.hosts, self.rails, self.draws = hosts, rails, random.Random(hosts * 100 + rails)

    def handle_calls(self, calls, times):
        pass

    def handle_look(self, times):
        self.awaited = None

    def poll_order(self):
        if self.awaited is Look.SURVEY:
            return None
        Erratic.orders += 1
        self.route = self.draw(self.draws.choice(list(Schedule)))
        look = self.draws.choices([None, Look.PROBE, Look.SURVEY], [20, 2, 1])[0]
        if look is Look.PROBE and (self.awaited or self.route.schedule is not Schedule.DETOUR):
            look = None
        self.awaited = look or self.awaited
        return Order(self.route, look)

    def draw(self, schedule):
        rails = self.draws.sample(range(self.rails), self.draws.randrange(1, self.rails))
        nics = {(self.draws.randrange(self.hosts), rail) for rail in 2 * rails}
        if schedule is Schedule.STRAIGHT:
            return Route()
        return Route(schedule, frozenset(rails), frozenset(nics))


def fixed(route):
    class Fixed(Erratic):
        def poll_order(self):
            is_new, self.route = self.route != route, route
            return Order(route, None) if is_new else None

        def handle_look(self, times):
            self.awaited, self.located = None, route.nics

    return Fixed


def grid(comm, backend, hosts):
    """The native groups of this rank among some hosts: across them, and within its own."""
    layout = comm.layout
    size = hosts or len(layout)
    blocks = [layout[first : first + size] for first in range(0, len(layout), size)]
    rails = [list(rail) for block in blocks for rail in zip(*block, strict=True)]
    across, _ = dist.new_subgroups_by_enumeration(rails, backend=backend)
    (block,) = (it for it in blocks if any(comm.rank in host for host in it))
    return across, comm.group(sorted(rank for host in block for rank in host))


def check_switches(comm, args):
    """Two dimensions share `within`: all hosts, and each half of them if that is a block."""
    rail_group.Policy = Erratic
    within, _ = dist.new_subgroups_by_enumeration(comm.layout, backend=args.backend)
    count, groups = len(comm.layout), []
    for hosts, ahead in [(count, None), (count // 2 if count in (4, 6) else count, 5)]:
        across, block = grid(comm, args.backend, hosts)
        groups.append((RailGroup(across, within, block, ahead), across))
    shared, own, pending = random.Random(args.seed), random.Random(comm.rank), []
    least = rail_group._LEAST_BYTES[args.device.type]
    # Small integers, so that sums and averages are exact in any order, also in bfloat16.
    values = np.random.default_rng(0).integers(-3, 4, 64 * least + 9973)
    pool = torch.from_numpy(values).to(args.device)
    for index in range(args.calls):
        (group, across), kind = shared.choice(groups), shared.choice(KINDS)
        op = shared.choice(list(OPS)) if kind != "all_gather" else dist.ReduceOp.SUM
        dtypes = [torch.float32, torch.bfloat16] + [torch.int64] * (op != dist.ReduceOp.AVG)
        dtype, hosts = shared.choice(dtypes), across.size()
        large = least // dtype.itemsize + shared.randrange(least // 8)
        columns = (
            shared.choice([0, 1, 7, *[large] * 9]) // (1 if kind == "all_reduce" else hosts) + 1
        )
        size = columns * (hosts if kind == "reduce_scatter" else 1)
        starts = [(index * 31 + rank * 977) % 9973 for rank in dist.get_process_group_ranks(across)]
        parts = torch.stack([pool[start : start + size] for start in starts])
        parts = (parts * (hosts if op == dist.ReduceOp.AVG else 1)).to(dtype)
        mine, want = parts[across.rank()].clone(), OPS[op](parts)
        if kind == "all_reduce":
            work = group.all_reduce(got := mine, op)
        elif kind == "all_gather":
            got, want = parts.new_empty(parts.shape), parts
            if index % 2:  # In place, as FSDP2 calls it.
                mine = got[across.rank()].copy_(mine)
            work = group.all_gather(got, mine)
        else:
            got, want = mine.new_empty(columns), want.chunk(hosts)[across.rank()]
            work = group.reduce_scatter(got, mine, op)
        pending.append((index, work, got, want))
        if own.random() < 0.01:
            time.sleep(own.choice([0.002, 0.02, 0.1]))
        while pending and (len(pending) > own.randrange(60) or index == args.calls - 1):
            at, work, got, want = pending.pop(own.randrange(len(pending)))
            work.wait()
            # NCCL divides before it adds, which is exact only for a power of two.
            assert torch.allclose(got, want, rtol=0, atol=0.2 * args.device.type.count("cuda")), at
    for group, _ in groups:
        group.finish()
    assert Erratic.orders > args.calls // 40, Erratic.orders
    return f"{args.calls} calls through {Erratic.orders} switches"


def check_bits(comm, args):
    """Pairs adds in the order of `reference_sum`."""
    rail_group.Policy = fixed(Route(Schedule.PAIRS, frozenset([0]), frozenset([(1, 0)])))
    within, _ = dist.new_subgroups_by_enumeration(comm.layout, backend=args.backend)
    across, block = grid(comm, args.backend, None)
    group, ranks = RailGroup(across, within, block, 1), dist.get_process_group_ranks(across)
    parts = {it: np.random.default_rng(it).standard_normal(300_001, np.float32) for it in ranks}
    for _ in range(2):
        group.all_reduce(got := torch.tensor(parts[comm.rank], device=args.device)).wait()
    assert np.array_equal(got.cpu().numpy(), driftsum.reference_sum(parts, comm.layout))
    return "reference_sum's bits"


def check_models(comm, args):
    """The losses are those without `balance_rails`."""
    rail_group.Policy = Erratic
    hosts, rails, kind = len(comm.layout), len(comm.layout[0]), args.device.type
    width = 1024 if kind == "cuda" else 256

    def mesh(*shape):
        names = ("replicate", "shard", "tp")[-len(shape) :]
        return init_device_mesh(kind, shape, mesh_dim_names=names)[names[:-1]]

    meshes = {"DDP": None, "FSDP": mesh(hosts * rails, 1), "FSDP x TP": mesh(hosts, rails)}
    if hosts % 2 == 0 and hosts > 2:
        meshes["HSDP x TP"] = mesh(2, hosts // 2, rails)

    def train(mesh, balance):
        torch.manual_seed(0)
        layers = [nn.Sequential(nn.Linear(width, width + 1), nn.Tanh()) for _ in range(3)]
        layers = [layer.append(nn.Linear(width + 1, width)) for layer in layers]
        model = nn.Sequential(*layers).to(args.device)
        for module in [*layers, model] if mesh else ():
            fully_shard(module, mesh=mesh)
        model = model if mesh else DistributedDataParallel(model, bucket_cap_mb=width / 256)
        before, rails = Erratic.orders, balance and balance_rails(model, ahead=4)
        optimizer, losses = torch.optim.SGD(model.parameters(), 0.5), []
        batch = torch.randn(8, width, generator=torch.Generator().manual_seed(comm.rank))
        for _ in range(args.iterations):
            optimizer.zero_grad()
            losses.append((model(batch.to(args.device)) - batch.to(args.device)).square().mean())
            losses[-1].backward()
            optimizer.step()
        if rails:
            assert set(rails.slow) >= {"shard" if mesh else "replicate"} and Erratic.orders > before
            for group in rails.groups.values():
                group.finish()
        return torch.stack(losses).detach()

    for each in meshes.values():
        torch.testing.assert_close(train(each, True), train(each, False), rtol=1e-4, atol=0)
    return f"the losses of plain {', '.join(meshes)}"


def check_speed(comm, args):
    """Nothing is asserted. With no NIC slow, a detour of one rail in R should cost R / (R - 1)."""
    within, _ = dist.new_subgroups_by_enumeration(comm.layout, backend=args.backend)
    across, block = grid(comm, args.backend, None)
    buckets, lines = torch.zeros(20, args.bucket_bytes // 4, device=args.device), []
    slow = frozenset([0]), frozenset([(0, 0)])
    policies = {"the native call": None, "RailGroup": Policy}
    policies |= {it.name.lower(): fixed(Route(it, *slow)) for it in list(Schedule)[1:]}
    for name, rail_group.Policy in policies.items():
        group = rail_group.Policy and RailGroup(across, within, block)
        start = group.all_reduce if group else lambda bucket: across.allreduce([bucket])
        seconds = []
        for _ in range(5):
            comm.barrier()
            began = time.perf_counter()
            for work in [start(bucket) for bucket in buckets]:
                work.wait()
            buckets[0, 0].item()
            seconds.append(time.perf_counter() - began)
            if group:
                group.finish()
        lines.append(f"{name} {1e3 * np.median(seconds[2:]) / len(buckets):.2f} ms")
    return ", ".join(lines)


def main():
    checks = {name[6:]: it for name, it in globals().items() if name.startswith("check_")}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checks", nargs="*", default=list(checks))
    parser.add_argument("--backend", default="nccl" if torch.cuda.is_available() else "gloo")
    parser.add_argument("--calls", type=int, default=1000)
    parser.add_argument("--iterations", type=int, default=8)
    parser.add_argument("--bucket-bytes", type=int, default=32 << 20)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--inline", action="store_true", help="launch as for NCCL, also on Gloo")
    args = parser.parse_args()
    torch.set_num_threads(1)
    warnings.filterwarnings("error", ".*(slow NICs|balance_rails).*")
    args.device = torch.device("cpu")
    if args.backend == "nccl":
        torch.cuda.set_device(int(os.environ["LOCAL_RANK"]) % torch.cuda.device_count())
        args.device = torch.device("cuda", torch.cuda.current_device())
    if args.inline:
        rail_group.Pipeline = lambda stages: Inline(args.device)
    dist.init_process_group(args.backend)
    with driftsum.init() as comm:
        for name in args.checks:
            outcome = checks[name](comm, args)
            comm.barrier()
            if comm.rank == 0:
                print(f"{name} passed on {args.backend}: {outcome}", flush=True)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()

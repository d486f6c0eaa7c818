"""A rank under `Replica` and `balance_rails`, on hosts of two ranks, which take turns to fail.

Each round has one fault, at a random moment, and ends when all replicas are back. The gradients are
whole numbers, so every commit's average is checked exactly, and so are the final weights.
"""

import argparse
import json
import os
import random
import signal
import threading
import time
from pathlib import Path

import torch
import torch.distributed as dist
from rails_checks import Erratic, rail_group
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

import driftsum.torch

ROUND, LAYERS, WIDTH = 8, 6, 50_001


class Layer(nn.Module):
    def __init__(self):
        super().__init__()
        self.weight = nn.Parameter(torch.zeros(2, WIDTH))

    def forward(self, pair):
        total, slope = pair
        return total + (self.weight * slope).sum(), slope


def slope(iteration, replica):
    """Multiples of 60, so that the average of up to six replicas is exact."""
    return 60.0 * ((torch.arange(WIDTH) * (replica + 1) + iteration) % 11)


def average(iteration, replicas):
    return sum(slope(iteration, replica) for replica in replicas) / len(replicas)


def build(args):
    size = {"plain": 1, "hsdp": 2, "inside": 4}[args.shape]
    store = args.stores and args.stores[int(os.environ["RANK"]) // size]
    comm = driftsum.torch.init_process_group(replica_size=size, replica_store=store or None)
    model = nn.Sequential(*(Layer() for _ in range(LAYERS))).to(args.device)
    if size > 1:
        shape = (3, 2, 1) if size == 2 else (3, 2, 2)
        names, inner = ("replicate", "shard", "tp"), {"shard": "gloo"} if size == 4 else None
        mesh = init_device_mesh(args.device, shape, mesh_dim_names=names, backend_override=inner)
        for module in [*model, model]:
            fully_shard(module, mesh=mesh["replicate", "shard"])
    return comm, model


def main(args):
    torch.set_num_threads(1)
    rail_group.Policy = Erratic
    if args.device == "cuda":
        os.environ["NCCL_HOSTID"] = f"rank {os.environ['RANK']}"  # So that they can share a GPU.
        rail_group._LEAST_BYTES["cuda"] = rail_group._LEAST_BYTES["cpu"]
    comm, model = build(args)
    rails = driftsum.torch.balance_rails(model, ahead=args.ahead)
    seconds = 0.05

    def own(tensor):
        return getattr(tensor, "to_local", tensor.detach)().cpu()

    def body(iteration):
        nonlocal seconds
        draws, began = random.Random(f"{args.seed} {iteration // ROUND}"), time.monotonic()
        is_due = iteration % ROUND == draws.randrange(1, 5) and iteration < args.faults * ROUND
        marker = args.folder / f"fault-{iteration // ROUND}"
        if is_due and comm.rank == draws.randrange(comm.world_size) and not marker.exists():
            marker.touch()
            threading.Timer(draws.uniform(0, seconds), fail).start()
        model((0, slope(iteration, replica.index).to(args.device)))[0].backward()
        seconds = time.monotonic() - began

    def fail():
        if args.pause:
            os.system(f"(sleep {args.pause}; kill -CONT {os.getpid()}) &")
        os.kill(os.getpid(), signal.SIGSTOP if args.pause else signal.SIGKILL)

    def on_commit(commit):
        want = average(commit.iteration, commit.replicas)
        is_right = all((own(it.grad) - want).abs().max() < 0.01 for it in model.parameters())
        facts = [commit.iteration, commit.replicas, "replicate" in rails.groups, is_right]
        with (args.folder / f"commits-{comm.rank}").open("a") as file:
            file.write(f"{json.dumps(facts)}\n")

    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit, bucket_bytes=1 << 16)
    for rounds in range(1, args.faults + 2):
        replica.run(rounds * ROUND, body)
        assert replica.wait_for_all(240) == []
    torch.save([own(it) for it in model.parameters()], args.folder / f"state-{comm.rank}")
    dist.destroy_process_group()


def check(folder, faults, ranks):
    """Gives each iteration's replicas, and whether its sums were native."""
    torch.set_num_threads(1)
    log = {}
    for path in folder.glob("commits-*"):
        for iteration, replicas, is_native, is_right in map(json.loads, path.open()):
            assert is_right, (path, iteration)
            assert log.setdefault(iteration, (replicas, is_native)) == (replicas, is_native)
    assert sorted(log) == list(range((faults + 1) * ROUND))
    assert len(list(folder.glob("fault-*"))) == faults
    want = -sum(average(iteration, replicas) for iteration, (replicas, _) in log.items())
    for rank in range(ranks):
        for weight in torch.load(folder / f"state-{rank}"):
            torch.testing.assert_close(weight, want.expand_as(weight), rtol=0, atol=0.5)
    return [log[iteration] for iteration in sorted(log)]


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    parser.add_argument("shape", choices=["plain", "hsdp", "inside"])
    for name in ("--faults", "--seed", "--pause", "--ahead"):
        parser.add_argument(name, type=int)
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--stores", nargs="*")
    main(parser.parse_args())

"""HSDP with tensor parallelism, and one process that replays it bit for bit.

As a program it is a rank: `python sharded.py FOLDER [options]`. Each commit's replicas go to
FOLDER/commits-RANK, and the final state to FOLDER/state-RANK.
"""

import argparse
import json
import logging
import os
import signal
import sys
import time
import traceback
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module

import driftsum.torch

REPLICAS, SHARDS, TP, WIDTH, BLOCKS = 3, 2, 2, 64, 2
SIZE = SHARDS * TP
ENTER = driftsum.Iteration.__enter__.__code__


class Block(nn.Module):
    def __init__(self):
        super().__init__()
        self.up, self.down = nn.Linear(WIDTH, 4 * WIDTH), nn.Linear(4 * WIDTH, WIDTH, bias=False)

    def forward(self, x):
        return x + self.down(self.up(x).tanh())


def network():
    torch.manual_seed(0)
    return nn.Sequential(*(Block() for _ in range(BLOCKS)))


def optimize(parameters):
    optimizer = torch.optim.AdamW(parameters, lr=3e-3)
    return optimizer, torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.99)


def loss(forward, iteration, group):
    """`group` numbers the job's tensor-parallel groups."""
    inputs = torch.randn(16, WIDTH, generator=torch.Generator().manual_seed(iteration * 99 + group))
    return nn.functional.mse_loss(forward(inputs), inputs.sin())


def replay(log):
    """Each rank's final weights, for iterations with these replicas. No library is involved."""
    torch.set_num_threads(1)
    blocks = [
        [
            [part.detach().clone(memory_format=torch.contiguous_format) for part in parts]
            for parts in zip(
                block.up.weight.chunk(TP),
                block.up.bias.chunk(TP),
                block.down.weight.chunk(TP, dim=1),
                strict=True,
            )
        ]
        for block in network()
    ]
    weights = [weight.requires_grad_() for block in blocks for half in block for weight in half]
    optimizer, scheduler = optimize(weights)

    def forward(x):
        for block in blocks:
            # The halves' gradients are added to each other first, as their all-reduce does.
            shared = x.clone()
            one, other = (
                nn.functional.linear(nn.functional.linear(shared, up, bias).tanh(), down)
                for up, bias, down in block
            )
            x = x + (one + other)
        return x

    def of_replica(iteration, replica):
        groups = range(replica * SHARDS, (replica + 1) * SHARDS)
        both = (torch.autograd.grad(loss(forward, iteration, it), weights) for it in groups)
        return [(one + other) / 2 for one, other in zip(*both, strict=True)]

    for iteration, replicas in enumerate(log):
        gradients = [of_replica(iteration, replica) for replica in replicas]
        for weight, parts in zip(weights, zip(*gradients, strict=True), strict=True):
            # Among three, adding in order is the library's pairwise order.
            weight.grad = sum(parts[1:], parts[0]) / len(parts)
        optimizer.step()
        scheduler.step()
    return [
        [weight.detach().chunk(SHARDS)[shard // TP] for it in blocks for weight in it[shard % TP]]
        for shard in range(SIZE)
    ]


def recorded_log(folder):
    """Each iteration's replicas, on which all ranks that applied it must agree."""
    log = {}
    for path in Path(folder).glob("commits-*"):
        for iteration, replicas in map(json.loads, path.read_text().splitlines()):
            assert log.setdefault(iteration, replicas) == replicas
    return [log[iteration] for iteration in range(len(log))]


def assert_replays(folder, log, ranks=range(REPLICAS * SIZE)):
    expected = replay(log)
    for rank in ranks:
        weights = torch.load(Path(folder) / f"state-{rank}")
        torch.testing.assert_close(weights, expected[rank % SIZE], rtol=0, atol=0)


class Saboteur:
    """Shared state that kills the first donor which saves it for a newcomer."""

    def __init__(self, marker):
        self.marker = marker

    def state_dict(self):
        # `Replica` also reads the state to compare it. Entering an iteration saves only to heal.
        is_heal = any(it.f_code is ENTER for it, _ in traceback.walk_stack(sys._getframe()))
        if self.marker and is_heal and is_first_to_claim(self.marker):
            # By then its pieces are on their way, or the newcomer is waiting for them.
            signal.setitimer(signal.ITIMER_REAL, 0.002)

    def load_state_dict(self, _):
        pass


def is_first_to_claim(marker):
    try:
        marker.touch(exist_ok=False)
    except FileExistsError:
        return False
    return True


def join(args):
    """Gives the job, and a mesh that has the dimensions "shard" and "tp"."""
    replica, shard = divmod(int(os.environ["RANK"]), SIZE)
    store = args.stores and args.stores[replica]
    if args.apart:
        comm = driftsum.init(replica_size=SIZE)
        comm.restart_with_replica()
        dist.init_process_group("gloo", f"tcp://{store}", rank=shard, world_size=SIZE)
        return comm, init_device_mesh("cpu", (SHARDS, TP), mesh_dim_names=("shard", "tp"))
    comm = driftsum.torch.init_process_group(replica_size=SIZE, replica_store=store)
    return comm, init_device_mesh(
        "cpu",
        (REPLICAS, SHARDS, TP),
        mesh_dim_names=("replicate", "shard", "tp"),
        backend_override={"shard": args.inside, "tp": args.inside},
    )


def build(mesh):
    model, data_parallel = network(), mesh[mesh.mesh_dim_names[:-1]]
    for block in model:
        parallelize_module(block, mesh["tp"], {"up": ColwiseParallel(), "down": RowwiseParallel()})
        fully_shard(block, mesh=data_parallel)
    return fully_shard(model, mesh=data_parallel)


def main(args):
    logging.getLogger("torch.distributed.tensor._redistribute").setLevel(logging.ERROR)
    torch.set_num_threads(1)
    comm, mesh = join(args)
    model = build(mesh)
    optimizer, scheduler = optimize(model.parameters())

    def on_commit(commit):
        with (args.folder / f"commits-{comm.rank}").open("a") as file:
            print(json.dumps([commit.iteration, commit.replicas]), file=file)
        print(f"step {commit.iteration}")
        if args.save and len(commit.replicas) < REPLICAS and not hasattr(args, "has_saved"):
            args.has_saved = True
            replica.save_checkpoint(args.folder / f"checkpoint-{replica.iteration}")

    saboteur = Saboteur(args.kill_donor and comm.shard == 1 and args.folder / "donor")
    replica = driftsum.torch.Replica(
        model,
        optimizer,
        state=[scheduler, saboteur],
        on_commit=on_commit,
        comm=comm if args.apart else None,
    )
    if args.load:
        replica.load_checkpoint(args.load)
    for iteration in replica.iterations(args.iterations):
        time.sleep(args.pause)
        value = loss(model, iteration, comm.rank // TP)
        victim = f"{comm.rank}@{iteration}"
        if victim in args.kill and is_first_to_claim(args.folder / victim):
            os.kill(os.getpid(), signal.SIGKILL)
        if victim in args.stop and is_first_to_claim(args.folder / victim):
            os.system(f"(sleep {args.stop_s}; kill -CONT {os.getpid()}) &")
            os.kill(os.getpid(), signal.SIGSTOP)
        value.backward()
        # It communicates, but multiplies by exactly 1.
        nn.utils.clip_grad_norm_(model.parameters(), 1e6)
    if args.wait:
        assert replica.wait_for_all(args.wait) == []
    shards = [weight.to_local().detach().clone() for weight in model.parameters()]
    torch.save(shards, args.folder / f"state-{comm.rank}")
    dist.destroy_process_group()


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    parser.add_argument("--iterations", type=int, default=30)
    parser.add_argument("--pause", type=float, default=0.0, help="seconds added to each body")
    parser.add_argument("--wait", type=float, default=240, help="seconds for all to come back")
    parser.add_argument("--inside", default="driftsum")
    parser.add_argument("--apart", action="store_true", help="PyTorch knows only one replica")
    parser.add_argument("--stores", nargs="*", help="each replica's host:port")
    parser.add_argument("--kill", nargs="*", default=[], metavar="RANK@ITERATION")
    parser.add_argument("--stop", nargs="*", default=[], metavar="RANK@ITERATION")
    parser.add_argument("--stop-s", type=float, default=10)
    parser.add_argument("--kill-donor", action="store_true")
    parser.add_argument("--save", action="store_true", help="once a replica is out")
    parser.add_argument("--load")
    main(parser.parse_args())

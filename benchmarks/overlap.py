"""Training iterations an hour in the lab's network, on Driftsum and on Gloo.

    python benchmarks/overlap.py [ddp] [fsdp] [hsdp]
    python benchmarks/overlap.py --hosts 8 --rail-mbit 500 --batch 256
    python benchmarks/overlap.py hsdp-tp --hosts 1 --ranks-per-host 8 --width 256 --batch 1024

Hosts with four NICs each train a model of 105 MB, healthy and then with one NIC at a tenth.
Each host needs several cores, so use an idle machine with at least 16.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module

RAILS, LAYERS = 4, 25
SCENARIO = """
hosts = {hosts}
ranks_per_host = {ranks_per_host}
rails = 4
rail_mbit = {rail_mbit}
steps = 2
bytes = 4
events = [{{ step = 1, kind = "slow_rail", host = 0, rail = 2, factor = 0.1 }}]
"""
PARALLELISMS = ["ddp", "fsdp", "hsdp", "hsdp-tp"]
BACKENDS = {
    "none": "the compute alone",
    "driftsum": "Driftsum",
    "gloo": "Gloo, given all NICs",
    "gloo-rails": "Gloo, a hook splits buckets",
}
WARMUPS = 3
# With the slow NIC an iteration takes Gloo many seconds.
SLOW_GLOO_ITERATIONS = 3


def rank_main(backend: str, parallelism: str, args: argparse.Namespace) -> None:
    os.environ["GLOO_SOCKET_IFNAME"] = os.environ["LAB_NICS"]
    torch.set_num_threads(1)
    dist.init_process_group("gloo" if backend.startswith("gloo") else "driftsum")
    iterate = training(backend, parallelism, args)

    def measure(phase: str, iterations: int) -> None:
        began = time.perf_counter()
        idle = sum(iterate() for _ in range(iterations))
        print(f"took {phase} {(time.perf_counter() - began) / iterations} {idle / iterations}")

    measure("warm", WARMUPS)
    measure("healthy", args.iterations)
    if backend != "none" and args.hosts > 1:
        # The lab slows the NIC now, so the time to notice that counts too.
        print("step 1", flush=True)
        measure("slow", SLOW_GLOO_ITERATIONS if backend.startswith("gloo") else args.iterations)
    dist.barrier()
    dist.destroy_process_group()


def training(backend: str, parallelism: str, args: argparse.Namespace) -> Callable[[], float]:
    """One iteration, which returns how long its thread spent off the processor."""
    model: nn.Module = nn.Sequential(*(block(args.width, parallelism) for _ in range(LAYERS)))
    if backend != "none" and parallelism != "ddp":
        shard(model, parallelism, args.replicas)
    elif backend != "none":
        options = {"gradient_as_bucket_view": True, "bucket_cap_mb": args.bucket_mb}
        model = nn.parallel.DistributedDataParallel(model, **options)
    if backend == "gloo-rails":
        model.register_comm_hook(rail_groups(), split_over_rails)
    optimizer = torch.optim.SGD(model.parameters(), lr=1e-3)
    inputs, targets = torch.randn(2, args.batch, args.width)

    def iterate() -> float:
        began = time.perf_counter() - time.thread_time()
        optimizer.zero_grad()
        nn.functional.mse_loss(model(inputs), targets).backward()
        optimizer.step()
        return time.perf_counter() - time.thread_time() - began

    return iterate


def block(width: int, parallelism: str) -> nn.Module:
    if parallelism == "hsdp-tp":
        return nn.Sequential(nn.Linear(width, width), nn.GELU(), nn.Linear(width, width))
    return nn.Sequential(nn.Linear(width, width), nn.LayerNorm(width))


def shard(model: nn.Module, parallelism: str, replicas: int) -> None:
    replicas, parts = (1 if parallelism == "fsdp" else replicas), 1 + (parallelism == "hsdp-tp")
    shape = (replicas, dist.get_world_size() // replicas // parts, parts)
    mesh = init_device_mesh("cpu", shape, mesh_dim_names=("replicate", "shard", "tp"))
    for layer in model.children() if parts > 1 else ():
        parallelize_module(layer, mesh["tp"], {"0": ColwiseParallel(), "2": RowwiseParallel()})
    for module in (*model.children(), model):
        fully_shard(module, mesh=mesh["replicate", "shard"] if replicas > 1 else mesh["shard"])


def rail_groups() -> list[dist.ProcessGroup]:
    groups = []
    for nic in os.environ["LAB_NICS"].split(","):
        os.environ["GLOO_SOCKET_IFNAME"] = nic
        groups.append(dist.new_group())
    return groups


def split_over_rails(
    groups: list[dist.ProcessGroup], bucket: dist.GradBucket
) -> torch.futures.Future[torch.Tensor]:
    whole = bucket.buffer().div_(dist.get_world_size())
    parts = zip(whole.tensor_split(len(groups)), groups, strict=True)
    works = [dist.all_reduce(part, group=group, async_op=True) for part, group in parts]
    return torch.futures.collect_all([work.get_future() for work in works]).then(lambda _: whole)


def run_in_lab(backend: str, parallelism: str, args: argparse.Namespace) -> str:
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario:
        print(SCENARIO.format(**vars(args)), file=scenario, flush=True)
        lab = [str(Path(sys.executable).with_name("driftsum")), "lab", scenario.name]
        rank = [sys.executable, *sys.argv, "--as-rank", backend, parallelism]
        environment = {"DRIFTSUM_COMPRESS": "off", **os.environ}
        done = subprocess.run([*lab, "--", *rank], env=environment, capture_output=True, text=True)
    if done.returncode:
        sys.exit(done.stdout + done.stderr)
    return done.stdout


def figures(output: str, phase: str) -> str:
    """The slowest rank's time an iteration, and the least that any rank's thread waited in it."""
    ranks = [tuple(map(float, it)) for it in re.findall(rf"took {phase} (\S+) (\S+)", output)]
    if not ranks:
        return ""
    seconds, idle = max(rank[0] for rank in ranks), min(rank[1] for rank in ranks)
    return f"{3600 / seconds:5.0f} an hour, {seconds:.3f} s, waits {idle:.3f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parallelisms", nargs="*", default=["ddp"], help=", ".join(PARALLELISMS))
    parser.add_argument("--backends", nargs="+", choices=BACKENDS, default=list(BACKENDS))
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--ranks-per-host", type=int, default=1)
    parser.add_argument("--rail-mbit", type=int, default=5000)
    parser.add_argument("--replicas", type=int, default=2, help="of HSDP")
    parser.add_argument("--iterations", type=int, default=15)
    parser.add_argument("--width", type=int, default=1024, help="of each layer")
    parser.add_argument("--batch", type=int, default=32, help="sets the time of the compute")
    parser.add_argument("--bucket-mb", type=float, help="DDP's bucket_cap_mb")
    parser.add_argument("--as-rank", nargs=2, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if not set(args.parallelisms) <= set(PARALLELISMS):
        parser.error(f"choose from {', '.join(PARALLELISMS)}")
    if args.as_rank:
        return rank_main(*args.as_rank, args)
    megabytes = LAYERS * args.width * (args.width + 3) * 4 / 1e6
    wire_s = 2 * megabytes * 8 * (args.hosts - 1) / args.hosts / (RAILS * args.rail_mbit)
    for parallelism in args.parallelisms:
        if parallelism == "ddp":
            print(f"{megabytes:.0f} MB of gradients need {wire_s:.3f} s on the wire")
        print(f"{parallelism:29}{'healthy':40}one NIC at a tenth")
        for backend in args.backends:
            if parallelism == "ddp" or backend != "gloo-rails":
                output = run_in_lab(backend, parallelism, args)
                healthy, slow = figures(output, "healthy"), figures(output, "slow")
                print(f"{BACKENDS[backend]:28}{healthy:40}{slow}", flush=True)


if __name__ == "__main__":
    main()

"""DDP iterations an hour in the lab's network, on Driftsum and on Gloo.

    python benchmarks/overlap.py

Eight hosts with four NICs each train a model of 105 MB, healthy and then with one NIC at a tenth.
Each host takes a core, so use an idle machine with at least 16.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn

CLUSTER = "hosts = 8\nranks_per_host = 1\nrails = 4\nrail_mbit = 500\nsteps = 2\nbytes = 4\n"
NETWORKS = {
    "healthy": "",
    "slow NIC": 'events = [{ step = 1, kind = "slow_rail", host = 5, rail = 2, factor = 0.1 }]',
}
BACKENDS = {
    "none": "no communication: the time of the compute alone",
    "driftsum": "Driftsum",
    "gloo": "Gloo, given all NICs in GLOO_SOCKET_IFNAME",
    "gloo-rails": "Gloo, with a comm hook that splits each bucket over a group for each NIC",
}
WARMUPS = 3


def rank_main(backend: str, iterations: int, batch: int) -> None:
    os.environ["GLOO_SOCKET_IFNAME"] = os.environ["DRIFTSUM_NICS"]
    dist.init_process_group("gloo" if backend.startswith("gloo") else "driftsum")
    layers = (module for _ in range(25) for module in (nn.Linear(1024, 1024), nn.LayerNorm(1024)))
    model: nn.Module = nn.Sequential(*layers)
    if backend != "none":
        model = nn.parallel.DistributedDataParallel(model, gradient_as_bucket_view=True)
    if backend == "gloo-rails":
        model.register_comm_hook(rail_groups(), split_over_rails)
    optimizer = torch.optim.SGD(model.parameters(), lr=1e-3)
    inputs, targets = torch.randn(2, batch, 1024)

    for iteration in range(-WARMUPS, iterations):
        if iteration == 0:
            # The lab slows the NIC now, so the time to notice that counts too.
            print("step 1")
            began = time.perf_counter()
        optimizer.zero_grad()
        nn.functional.mse_loss(model(inputs), targets).backward()
        optimizer.step()
    print(f"seconds {(time.perf_counter() - began) / iterations}")
    dist.barrier()
    dist.destroy_process_group()


def rail_groups() -> list[dist.ProcessGroup]:
    groups = []
    for nic in os.environ["DRIFTSUM_NICS"].split(","):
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


def measure(backend: str, network: str) -> float:
    """The slowest rank's seconds an iteration."""
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario:
        print(CLUSTER + NETWORKS[network], file=scenario, flush=True)
        lab = [str(Path(sys.executable).with_name("driftsum")), "lab", scenario.name]
        rank = [sys.executable, *sys.argv, f"--as-rank={backend}"]
        done = subprocess.run([*lab, "--", *rank], capture_output=True, text=True)
    if done.returncode:
        sys.exit(done.stdout + done.stderr)
    return max(map(float, re.findall(r"seconds (\S+)", done.stdout)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--backends", nargs="+", choices=BACKENDS, default=list(BACKENDS))
    parser.add_argument("--iterations", type=int, default=10)
    parser.add_argument("--batch", type=int, default=384, help="sets the time of the compute")
    parser.add_argument("--as-rank", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.as_rank:
        return rank_main(args.as_rank, args.iterations, args.batch)
    for backend in args.backends:
        print(BACKENDS[backend])
        for network in ["healthy"] if backend == "none" else NETWORKS:
            seconds = measure(backend, network)
            print(f"  {network:10} {seconds:6.3f} s, {3600 / seconds:5.0f} an hour", flush=True)


if __name__ == "__main__":
    main()

"""How much of HSDP's sum across replicas hides behind backward.

    python benchmarks/hsdp.py

Two hosts at 2 Gbit/s train 16 layers, with 67 MB of gradients in float32. Sleeps of 20 ms a layer
stand for a GPU's backward. Each figure is a step's time over that of the same step with no sums.
"""

import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from itertools import pairwise

import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed.device_mesh import DeviceMesh, init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard

import driftsum.torch

SCENARIO = "hosts = 2\nranks_per_host = 1\nrail_mbit = 2000\nsteps = 2\nbytes = 4\n"
STEPS, WARMUPS = 10, 2
# The type in which gradients are summed, and how many passes a step accumulates.
KINDS = {"float32": (None, 1), "bfloat16": (torch.bfloat16, 1), "two passes": (None, 2)}


def training(
    mesh: DeviceMesh, dtype: torch.dtype | None, passes: int
) -> tuple[nn.Module, torch.optim.Optimizer, Callable[[int], None]]:
    def sleep_in_backward(_module: nn.Module, _inputs: object, output: Tensor) -> None:
        output.register_hook(lambda _: time.sleep(0.02))

    torch.manual_seed(0)
    layers = [nn.Sequential(nn.LayerNorm(1024), nn.Linear(1024, 1024)) for _ in range(16)]
    model = nn.Sequential(*layers)
    for layer in layers:
        layer[1].register_forward_hook(sleep_in_backward)
    for module in (*layers, model):
        fully_shard(module, mesh=mesh, mp_policy=MixedPrecisionPolicy(reduce_dtype=dtype))
    inputs = torch.randn(2, 1024) + dist.get_rank()

    def body(_: int) -> None:
        for _ in range(passes):
            model(inputs).square().mean().backward()

    return model, torch.optim.AdamW(model.parameters(), 1e-4, fused=True), body


def seconds_a_step(mesh: DeviceMesh, kind: str, is_replica: bool = False) -> float:
    model, optimizer, body = training(mesh, *KINDS[kind])
    ends: list[float] = []
    if is_replica:
        replica = driftsum.torch.Replica(
            model, optimizer, on_commit=lambda _: ends.append(time.time())
        )
        replica.run(STEPS, body)
    else:
        for step in range(STEPS):
            body(step)
            optimizer.step()
            optimizer.zero_grad()
            ends.append(time.time())
    return statistics.median(end - start for start, end in pairwise(ends[WARMUPS:]))


def rank_main(how: str, kind: str) -> None:
    os.environ["GLOO_SOCKET_IFNAME"] = os.environ["LAB_NICS"]
    torch.set_num_threads(1)
    if how == "Replica":
        driftsum.torch.init_process_group(replica_size=1)
    else:
        dist.init_process_group(how)
    mesh = init_device_mesh("cpu", (2, 1), mesh_dim_names=("replicate", "shard"))
    alone = seconds_a_step(mesh["shard"], kind)
    summed = seconds_a_step(mesh, kind, how == "Replica")
    if dist.get_rank() == 0:
        print(f"{how}, {kind}: {summed / alone:.2f} ({summed * 1e3:.0f} ms a step)")
    dist.destroy_process_group()


def main() -> None:
    os.environ.setdefault("DRIFTSUM_COMPRESS", "off")
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario:
        print(SCENARIO, file=scenario, flush=True)
        runs = [(how, kind) for how in ("driftsum", "Replica") for kind in KINDS]
        for run in (*runs, ("gloo", "float32")):
            lab = ["driftsum", "lab", scenario.name, "--", sys.executable, __file__, *run]
            output = subprocess.run(lab, stdout=subprocess.PIPE, text=True, check=True).stdout
            print(*(line for line in output.splitlines() if "ms a step" in line))


if __name__ == "__main__":
    rank_main(*sys.argv[1:]) if sys.argv[1:] else main()

"""Times every call of `torch.distributed` on Driftsum and on Gloo, and checks each answer.

    python benchmarks/beside_gloo.py [--hosts 4] [--ranks-per-host 1] [--sizes BYTES...] [CALL...]

Both backends serve the same processes, on the lab's links of 400 Gbit/s, and take turns. A
figure is the median time from the last rank's call to the last rank's return. A size is
the larger of a rank's input and output. A cell is `Gloo's µs/Driftsum's time over Gloo's`.

`start` is `init_process_group` and a barrier. `iteration` trains a tiny model of 60 tensors: with
DDP on both backends, and as `replica` with `Replica` against DDP on Gloo.
"""

import argparse
import itertools
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor, nn

SIZES = [4 << 10, 50_000, 1 << 20, 11_000_000, 64 << 20, 280_000_000]
IN_FLIGHT = 80

# The call, its size, the backend, and the sample's two ends.
Samples = Iterator[tuple[str, int, str, float, float]]


class Case(NamedTuple):
    call: Callable[[dist.ProcessGroup], object]
    output: Tensor
    expected: list[int]
    """The value of each equal part of the output. It is empty on a rank that has no output."""


def cases(data: Tensor) -> dict[str, Case]:
    """Before each call, `data` is filled with the rank's number and 1."""
    rank, size = dist.get_rank(), dist.get_world_size()
    whole, mine = torch.empty_like(data), data[: len(data) // size]
    part, each, total = torch.empty_like(mine), list(range(1, size + 1)), [size * (size + 1) // 2]
    halves, buckets = torch.empty(2 * len(data), dtype=torch.bfloat16), data.chunk(IN_FLIGHT)
    apart, other = [torch.empty_like(mine) for _ in each], (rank + size // 2) % size
    gathered, scattered = (None if rank else list(it.chunk(size)) for it in (whole, data))
    exchange = dist.send if rank < other else dist.recv

    def in_buckets(group: dist.ProcessGroup) -> None:
        works = [dist.all_reduce(it, group=group, async_op=True) for it in buckets]
        for work in works:
            work.wait()

    return {
        "all_reduce": Case(lambda g: dist.all_reduce(data, group=g), data, total),
        "bfloat16": Case(lambda g: dist.all_reduce(halves, group=g), halves, total),
        "buckets": Case(in_buckets, data, total),
        "reduce_scatter": Case(
            lambda g: dist.reduce_scatter_tensor(part, data, group=g), part, total
        ),
        "all_gather": Case(lambda g: dist.all_gather_into_tensor(whole, mine, g), whole, each),
        "into_list": Case(lambda g: dist.all_gather(apart, mine, g), apart[-1], [size]),
        "broadcast": Case(lambda g: dist.broadcast(data, 0, g), data, [1]),
        "all_to_all": Case(lambda g: dist.all_to_all_single(whole, data, group=g), whole, each),
        "send_recv": Case(lambda g: exchange(data, other, g), data, [min(rank, other) + 1]),
        "reduce": Case(lambda g: dist.reduce(data, 0, group=g), data, [] if rank else total),
        "gather": Case(lambda g: dist.gather(mine, gathered, 0, g), whole, [] if rank else each),
        "scatter": Case(lambda g: dist.scatter(part, scattered, 0, g), part, [1]),
        "barrier": Case(dist.barrier, data, []),
    }


def start(backend: str, store: dist.Store) -> Samples:
    rank, size = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
    store = dist.PrefixStore(backend, store)
    store.set(str(rank), "")
    store.wait([str(it) for it in range(size)])
    began = time.monotonic()
    dist.init_process_group(backend, store=store, rank=rank, world_size=size)
    dist.barrier()
    yield "start", 0, backend, began, time.monotonic()


def calls(names: list[str], sizes: list[int], store: dist.Store) -> Samples:
    yield from start("gloo", store)
    dist.destroy_process_group()
    yield from start("driftsum", store)
    groups = {"gloo": dist.new_group(backend="gloo"), "driftsum": dist.group.WORLD}
    for size in sizes:
        data = torch.empty(size // 4 // dist.get_world_size() * dist.get_world_size())
        for name, (call, output, expected) in cases(data).items():
            if name not in (names or [name]) or (name == "barrier" and size != sizes[0]):
                continue
            repeats = int(np.clip(1e8 / size, 4, 6 if name == "buckets" else 60))
            for turn in range(-2, repeats):
                for backend, group in groups.items():
                    for tensor in {data, output}:
                        tensor.fill_(dist.get_rank() + 1)
                    dist.barrier(group)
                    began = time.monotonic()
                    call(group)
                    ended = time.monotonic()
                    dist.barrier(group)
                    parts = output.view(len(expected) or 1, -1)
                    for extreme in parts.aminmax(dim=1) if expected else ():
                        assert extreme.tolist() == expected, f"{backend}'s {name} is wrong"
                    if turn >= 0:
                        yield name, size, backend, began, ended


def iterations(store: dist.Store) -> Samples:
    import driftsum.torch

    comm = driftsum.torch.init_process_group(replica_size=1)
    gloo = dist.ProcessGroupGloo(store, comm.rank, comm.world_size)

    def train(group: object) -> list[tuple[float, float]]:
        """Under `Replica`, unless DDP's group is given."""
        model: nn.Module = nn.Sequential(*(nn.Linear(32, 32) for _ in range(30)))
        if group:
            model = nn.parallel.DistributedDataParallel(model, process_group=group)
        optimizer, times = torch.optim.AdamW(model.parameters(), 5e-5, fused=True), []
        for _ in range(300) if group else driftsum.torch.Replica(model, optimizer).iterations(300):
            times.append(time.monotonic())
            model(torch.ones(8, 32)).square().mean().backward()
            if group:
                optimizer.step()
                optimizer.zero_grad()
        return list(itertools.pairwise(times[50:]))

    on_gloo = dist.ProcessGroup(store, comm.rank, comm.world_size)
    on_gloo._set_default_backend(on_gloo.BackendType.GLOO)
    on_gloo._register_backend(torch.device("cpu"), on_gloo.BackendType.GLOO, gloo)
    for sample in train(on_gloo):
        yield from ((name, 0, "gloo", *sample) for name in ("iteration", "replica"))
    # Only a script that knows that it is no replacement may make calls before its first loop.
    assert not comm.joined_late
    yield from (("iteration", 0, "driftsum", *it) for it in train(dist.group.WORLD))
    yield from (("replica", 0, "driftsum", *it) for it in train(None))


def be_a_rank(args: argparse.Namespace) -> None:
    torch.set_num_threads(1)
    os.environ["GLOO_SOCKET_IFNAME"] = os.environ["LAB_NICS"]
    rank, size = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
    address = os.environ["MASTER_ADDR"], int(os.environ["MASTER_PORT"])
    store = dist.TCPStore(*address, size, is_master=rank == 0)
    trains = args.calls == ["iteration"]
    samples = list(iterations(store) if trains else calls(args.calls, args.sizes, store))
    (args.rank_into / f"{rank}.json").write_text(json.dumps(samples))
    dist.barrier()
    dist.destroy_process_group()


def run_in_lab(args: argparse.Namespace, names: list[str]) -> None:
    with tempfile.TemporaryDirectory() as folder:
        scenario = Path(folder, "links.toml")
        shape = f"hosts = {args.hosts}\nranks_per_host = {args.ranks_per_host}\n"
        scenario.write_text(f"{shape}rails = 1\nrail_mbit = 400000\nsteps = 2\nbytes = 4\n")
        lab = [str(Path(sys.executable).with_name("driftsum")), "lab", str(scenario)]
        rank = [sys.executable, __file__, *names, f"--rank-into={folder}", "--sizes"]
        command = [*lab, "--", *rank, *map(str, args.sizes)]
        environment = {"DRIFTSUM_COMPRESS": "off", **os.environ}
        done = subprocess.run(command, capture_output=True, text=True, env=environment)
        if done.returncode:
            sys.exit(done.stdout + done.stderr)
        ranks = [json.loads(file.read_text()) for file in Path(folder).glob("*.json")]
    seconds = defaultdict(list)
    for sample in zip(*ranks, strict=True):
        *_, beginnings, ends = zip(*sample, strict=True)
        seconds[tuple(sample[0][:3])].append(max(ends) - max(beginnings))
    rows = defaultdict(list)
    for name, size, backend in seconds:
        if backend == "gloo":
            gloo, ours = (np.median(seconds[name, size, it]) for it in ("gloo", "driftsum"))
            rows[name].append(f"{gloo * 1e6:.0f}/{ours / gloo:.2f}")
    for name, cells in rows.items():
        print(name, *cells, sep="\t")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("calls", nargs="*")
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--ranks-per-host", type=int, default=1)
    parser.add_argument("--sizes", type=int, nargs="+", default=SIZES)
    parser.add_argument("--rank-into", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.rank_into:
        return be_a_rank(args)
    if args.hosts * args.ranks_per_host % 2:
        parser.error("send_recv needs an even number of ranks")
    print("bytes", *args.sizes, sep="\t")
    if args.calls != ["iteration"]:
        run_in_lab(args, args.calls)
    if "iteration" in (args.calls or ["iteration"]):
        run_in_lab(args, ["iteration"])


if __name__ == "__main__":
    main()

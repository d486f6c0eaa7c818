"""The bytes and time of each operation that isn't an all-reduce, on Driftsum and on Gloo.

    python benchmarks/exchanges.py

Eight hosts with four NICs each, through torch.distributed: healthy, then with one NIC at a tenth.
Bytes are those that reached the NICs, headers included, over the least that must.
"""

import argparse
import json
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

HOSTS, RAILS, RAIL_MBIT = 8, 4, 250
SLOW_HOST, SLOW_FACTOR = 1, 0.1
SCENARIO = f"""
hosts = {HOSTS}
rails = {RAILS}
rail_mbit = {RAIL_MBIT}
steps = 2
bytes = 4
events = [{{ step = 1, kind = "slow_rail", host = {SLOW_HOST}, rail = 0, factor = {SLOW_FACTOR} }}]
"""

# For each operation: the least that one rank must send to another, in parts.
PARTS: dict[str, Callable[[int, int], int]] = {
    "send": lambda source, to: HOSTS * ((source, to) == (0, 1)),
    "batch_isend_irecv": lambda source, to: HOSTS * (to == (source + 1) % HOSTS),
    "gather": lambda _, to: to == 1,
    "scatter": lambda source, _: source == 1,
    "all_to_all": lambda *_: 1,
    "all_to_all, uneven": lambda source, to: (source + 2 * to) % 3,
    "all_gather, uneven": lambda source, _: source % 3,
    "reduce_scatter": lambda *_: 1,
}


def operation(name: str, part_bytes: int) -> Callable[[], object]:
    me, ranks = dist.get_rank(), range(HOSTS)
    sizes = [PARTS[name](me, to) * part_bytes // 4 for to in ranks]
    out_sizes = [PARTS[name](source, me) * part_bytes // 4 for source in ranks]
    sent, got = torch.ones(sum(sizes)), torch.zeros(sum(out_sizes))
    parts, out_parts = list(torch.split(sent, sizes)), list(torch.split(got, out_sizes))

    def ring() -> None:
        send = dist.P2POp(dist.isend, sent, (me + 1) % HOSTS)
        recv = dist.P2POp(dist.irecv, got, (me - 1) % HOSTS)
        for work in dist.batch_isend_irecv([send, recv]):
            work.wait()

    operations: dict[str, Callable[[], object]] = {
        "send": lambda: dist.send(sent, 1) if me == 0 else me == 1 and dist.recv(got, 0),
        "batch_isend_irecv": ring,
        "gather": lambda: dist.gather(sent, out_parts if me == 1 else None, dst=1),
        "scatter": lambda: dist.scatter(got, parts if me == 1 else None, src=1),
        "all_gather, uneven": lambda: dist.all_gather(out_parts, parts[0]),
        "reduce_scatter": lambda: dist.reduce_scatter(out_parts[0], parts),
    }
    return operations.get(name, lambda: dist.all_to_all_single(got, sent, out_sizes, sizes))


def received_bytes() -> int:
    nics = os.environ["LAB_NICS"].split(",")
    lines = map(str.split, Path("/proc/net/dev").read_text().replace(":", " ").splitlines())
    return sum(int(fields[1]) for fields in lines if fields[0] in nics)


def rank_main(args: argparse.Namespace) -> None:
    os.environ["GLOO_SOCKET_IFNAME"] = os.environ["LAB_NICS"]
    torch.set_num_threads(1)
    dist.init_process_group(args.as_rank)
    # Gloo has no all_gather of unequal sizes.
    names = [it for it in PARTS if args.as_rank != "gloo" or it != "all_gather, uneven"]
    for number, phase in enumerate(args.phases):
        print(f"step {int(phase == 'slow')}", flush=True)
        for name in names:
            run = operation(name, args.part_bytes)
            if number == 0:
                run()
            before = received_bytes()
            dist.barrier()
            began = time.perf_counter()
            for _ in range(args.repeats):
                run()
                dist.barrier()
            spent = [time.perf_counter() - began, received_bytes() - before]
            dist.barrier()
            print("figures", json.dumps([phase, name, *(it / args.repeats for it in spent)]))
    dist.barrier()
    dist.destroy_process_group()


def least(name: str, phase: str, part_bytes: int) -> tuple[float, int]:
    """The time in which the busiest host's NICs could move its bytes, and all hosts' bytes."""
    times, total = [], 0
    for host in range(HOSTS):
        others = [other for other in range(HOSTS) if other != host]
        sent = [PARTS[name](host, other) * part_bytes for other in others]
        got = sum(PARTS[name](other, host) * part_bytes for other in others)
        nics = RAILS - (1 - SLOW_FACTOR) * (phase == "slow" and host == SLOW_HOST)
        # Others can pass a gathered part on.
        out = max(sent) if name.startswith("all_gather") else sum(sent)
        times.append(max(out, got) * 8e-6 / (nics * RAIL_MBIT))
        total += got
    return max(times), total


def measure(backend: str, part_bytes: int) -> dict[tuple[str, str], str]:
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario:
        print(SCENARIO, file=scenario, flush=True)
        lab = [str(Path(sys.executable).with_name("driftsum")), "lab", scenario.name]
        rank = [sys.executable, *sys.argv, f"--as-rank={backend}"]
        environment = {"DRIFTSUM_COMPRESS": "off", **os.environ}
        done = subprocess.run([*lab, "--", *rank], env=environment, capture_output=True, text=True)
    if done.returncode:
        sys.exit(done.stdout + done.stderr)
    ranks: dict[tuple[str, str], list[list[float]]] = {}
    for phase, name, *spent in map(json.loads, re.findall(r"figures (\[.*\])", done.stdout)):
        ranks.setdefault((phase, name), []).append(spent)
    cells = {}
    for (phase, name), spent in ranks.items():
        seconds, moved = max(it[0] for it in spent), sum(it[1] for it in spent)
        floor, needed = least(name, phase, part_bytes)
        cells[phase, name] = f"{seconds * 1e3:5.0f} {seconds / floor:5.2f} {moved / needed:6.3f}"
    return cells


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--backends", nargs="+", default=["driftsum", "gloo"])
    parser.add_argument("--phases", nargs="+", default=["healthy", "slow"])
    parser.add_argument("--part-bytes", type=int, default=4 << 20)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--as-rank", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.as_rank:
        return rank_main(args)
    for backend in args.backends:
        cells = measure(backend, args.part_bytes)
        print(f"{backend}, {' | '.join(args.phases)}: ms, over the floor, bytes over the least")
        for name in PARTS:
            row = [cells[phase, name] for phase in args.phases if (phase, name) in cells]
            print(f"{name:19}{' |'.join(row)}", flush=True)


if __name__ == "__main__":
    main()

"""What a call costs, apart from its bytes' time on the wire. It runs on 4 hosts of 4 x 5 Gbit/s.

    python benchmarks/calls.py [tiny] [first] [grown] [many] [memory] [agent] [halves]

tiny     a sum of 4 bytes, made while each host's other groups sum 2.2 GB in 640 buckets
first    the first call of a size against later ones, and sizes that never repeat
grown    the same after calls of 14 MB, so that the links' rates are known and only pages are fresh
many     a rank's processor time for a call of 16 KiB, against the calls in flight
memory   the shared memory that a rank adds to its arrays, with 280 MB in flight
agent    the agent's own memory, with 280 MB or 2.2 GB of results in flight
halves   280 MB of 16-bit floats against float32: the time, and the bytes on the wire
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np

import driftsum

HOSTS = 4
SCENARIO = f"hosts = {HOSTS}\nrails = 4\nrail_mbit = 5000\nsteps = 2\nbytes = 4\n"
BUCKETS, BUCKET_ELEMENTS = 80, 875_000
LARGE_ELEMENTS = BUCKETS * BUCKET_ELEMENTS

# A name, and a sample's two ends. Each end is taken from the rank in which it is latest.
Samples = Iterator[tuple[str, float, float]]


def timed(name: str, comm: driftsum.Group, array: np.ndarray) -> Samples:
    began = time.monotonic() * 1e3
    comm.all_reduce(array)
    yield name, began, time.monotonic() * 1e3


def ones(comm: driftsum.Group, kind: str, elements: int) -> np.ndarray:
    array = (comm.empty if kind == "shared" else np.empty)(elements, np.float32)
    array.fill(1)
    return array


def same_shard(comm: driftsum.Communicator) -> driftsum.Group:
    shards = comm.world_size // HOSTS
    return comm.group(range(comm.rank % shards, comm.world_size, shards))


def tiny(comm: driftsum.Communicator) -> Samples:
    peers = same_shard(comm)
    buckets = [ones(comm, "shared", BUCKET_ELEMENTS) for _ in range(BUCKETS)]
    for step in range(6):
        comm.barrier()
        handles = [peers.all_reduce_async(bucket, "avg") for bucket in buckets]
        # The buckets need 1.3 s on the wire.
        for _ in range(20):
            name = "behind 2.2 GB, ms" if step else "the same in the first step, ms"
            yield from timed(name, comm, np.ones(1, np.float32))
            time.sleep(0.04)
        for handle in handles:
            handle.wait()


def first(comm: driftsum.Communicator) -> Samples:
    comm.barrier()
    for kind, elements in ("shared", LARGE_ELEMENTS), ("ordinary", LARGE_ELEMENTS + 10_000):
        array = ones(comm, kind, elements)
        for call in range(6):
            comm.barrier()
            yield from timed(f"280 MB, {kind}, {'later' if call else 'first'}, ms", comm, array)
    for elements in np.random.default_rng(0).integers(LARGE_ELEMENTS // 2, LARGE_ELEMENTS, 12):
        comm.barrier()
        for name, began, ended in timed("sizes that never repeat", comm, array[:elements]):
            yield f"{name}, ms for 280 MB", *np.array([began, ended]) * LARGE_ELEMENTS / elements


def grown(comm: driftsum.Communicator) -> Samples:
    array = ones(comm, "shared", LARGE_ELEMENTS // 20)
    for _ in range(30):
        comm.all_reduce(array, "avg")
    yield from first(comm)


def many(comm: driftsum.Communicator) -> Samples:
    for kind in "shared", "ordinary":
        for calls in 8, 80, 1000, 4000:
            buckets = np.split(ones(comm, kind, calls * 4096), calls)
            for _ in range(5):
                began = time.process_time()
                for _ in range(4000 // calls):
                    for handle in [comm.all_reduce_async(bucket, "avg") for bucket in buckets]:
                        handle.wait()
                yield f"{calls} in flight, {kind}, µs", 0, (time.process_time() - began) / 4e-3


def memory(comm: driftsum.Communicator) -> Samples:
    def own_megabytes() -> float:
        """Only the segments that this process has made are writable."""
        maps = Path("/proc/self/maps").read_text()
        spans = re.findall(r"(\w+)-(\w+) rw-s .*memfd:driftsum", maps)
        return sum(int(end, 16) - int(start, 16) for start, end in spans) / 1e6

    for kind in "shared", "ordinary":
        array = ones(comm, kind, LARGE_ELEMENTS)
        before = own_megabytes()
        for calls in BUCKETS, 1, 1000:
            for _ in range(3):
                for handle in [comm.all_reduce_async(it, "avg") for it in np.split(array, calls)]:
                    handle.wait()
                yield f"{calls} in flight, {kind}, MB", before, own_megabytes()


def agent(comm: driftsum.Communicator) -> Samples:
    def own_megabytes() -> float:
        """The ranks' inputs are mapped read-only. Nothing is freed within a minute of its use."""
        maps = Path(f"/proc/{comm.agent_pid}/smaps").read_text()
        sizes = re.findall(r"^\w+-\w+ rw.*?^Rss: +(\d+)", maps, re.MULTILINE | re.DOTALL)
        return sum(map(int, sizes)) * 1024 / 1e6

    array = ones(comm, "shared", LARGE_ELEMENTS)
    for name, group, calls in ("280 MB", comm, 1), ("2.2 GB", same_shard(comm), BUCKETS):
        for _ in range(4):
            comm.barrier()
            for handle in [group.all_reduce_async(it, "avg") for it in np.split(array, calls)]:
                handle.wait()
            yield f"the agent with {name} in flight, MB", 0, own_megabytes()


def halves(comm: driftsum.Communicator) -> Samples:
    def sent_megabytes() -> float:
        nics = Path("/proc/net/dev").read_text().splitlines()[2:]
        return sum(int(line.split()[9]) for line in nics) / 1e6

    array = comm.empty(4 * LARGE_ELEMENTS, np.uint8)
    array.fill(0)
    comm.all_reduce(array)
    for dtype in 10 * ["float32", "bfloat16", "float16"]:
        comm.barrier()
        before, began = sent_megabytes(), time.monotonic() * 1e3
        comm.all_reduce(array, dtype=dtype)
        yield f"{dtype}, ms", began, time.monotonic() * 1e3
        yield f"{dtype}, MB sent (420 at least)", 0, sent_megabytes() - before


# With the ranks of each host.
CASES: dict[str, tuple[Callable[[driftsum.Communicator], Samples], int]] = {
    "tiny": (tiny, 8),
    "first": (first, 1),
    "grown": (grown, 1),
    "many": (many, 1),
    "memory": (memory, 1),
    "agent": (agent, 8),
    "halves": (halves, 1),
}


def run_in_lab(case: str) -> None:
    with tempfile.TemporaryDirectory() as name:
        scenario = Path(name, "links.toml")
        scenario.write_text(f"{SCENARIO}ranks_per_host = {CASES[case][1]}")
        lab = [str(Path(sys.executable).with_name("driftsum")), "lab", str(scenario)]
        rank = [sys.executable, __file__, case, f"--rank-into={name}"]
        environment = {"DRIFTSUM_COMPRESS": "off", **os.environ}
        done = subprocess.run([*lab, "--", *rank], env=environment, capture_output=True, text=True)
        if done.returncode:
            sys.exit(done.stdout + done.stderr)
        ranks = [json.loads(file.read_text()) for file in Path(name).glob("*.json")]
    figures = defaultdict(list)
    for sample in zip(*ranks, strict=True):
        names, beginnings, ends = zip(*sample, strict=True)
        figures[names[0]].append(max(ends) - max(beginnings))
    for name, values in figures.items():
        print(f"{name:40}", *(f"{it:7.1f}" for it in np.percentile(values, [50, 90, 100])))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="*", default=list(CASES))
    parser.add_argument("--rank-into", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.rank_into:
        with driftsum.init() as comm:
            samples = list(CASES[args.cases[0]][0](comm))
            (args.rank_into / f"{comm.rank}.json").write_text(json.dumps(samples))
        return
    print(f"{'':40}  median     90%   worst")
    for case in args.cases:
        run_in_lab(case)


if __name__ == "__main__":
    main()

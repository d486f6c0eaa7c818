"""Times every call of the NumPy interface, or of the C library, on ordinary and shared arrays.

    python benchmarks/arrays.py [--hosts 4] [--sizes BYTES...] [--c libdriftsum_c.so] [CALL...]

Each host has one rank, and a link of 400 Gbit/s in the lab. With one host, only the way to the
agent and back is left. A size is the larger of a rank's input and output. A cell is the median µs
from the last rank's call to the last rank's return, as `ordinary/shared`.
"""

import argparse
import ctypes
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np

import driftsum

SIZES = [4096, 100_000, 1_300_000, 21_000_000, 280_000_000]
Calls = dict[str, Callable[[], object]]


class NumPy:
    def __init__(self) -> None:
        self.comm = driftsum.init()

    def empty(self, count: int) -> np.ndarray:
        return self.comm.empty(count)

    def calls(self, whole: np.ndarray, other: np.ndarray, part: np.ndarray) -> Calls:
        comm, peer = self.comm, self.comm.rank ^ 1
        message = partial(comm.recv if comm.rank % 2 else comm.send, whole, peer)
        return {
            "all_reduce": partial(comm.all_reduce, whole),
            "async": lambda: comm.all_reduce_async(whole).wait(),
            "borrowed": partial(comm.all_reduce, whole, borrow=True),
            "reduce_scatter": partial(comm.reduce_scatter, part, whole),
            "all_gather": partial(comm.all_gather, whole, part),
            "broadcast": partial(comm.broadcast, whole),
            "gather": partial(comm.gather, whole, part),
            "scatter": partial(comm.scatter, part, whole),
            "all_to_all": partial(comm.all_to_all, other, whole),
        } | ({} if comm.world_size % 2 else {"send": message})

    def close(self) -> None:
        self.comm.close()


class C:
    """`ctypes` adds about half a microsecond to each call."""

    FLOAT32, SUM = 1, 101

    def __init__(self, path: Path) -> None:
        self.library, self.comm = ctypes.CDLL(path.resolve()), ctypes.c_void_p()
        self.library.driftsum_buffer_data.restype = ctypes.POINTER(ctypes.c_float)
        assert self.library.driftsum_init(None, ctypes.c_size_t(0), ctypes.byref(self.comm)) == 0

    def call(self, name: str, *arguments: object) -> None:
        assert getattr(self.library, name)(self.comm, *arguments) == 0

    def empty(self, count: int) -> np.ndarray:
        buffer = ctypes.c_void_p()
        self.call("driftsum_buffer_new", ctypes.c_size_t(4 * count), ctypes.byref(buffer))
        return np.ctypeslib.as_array(self.library.driftsum_buffer_data(buffer), [count])

    def calls(self, whole: np.ndarray, other: np.ndarray, part: np.ndarray) -> Calls:
        large, small = (ctypes.c_void_p(it.ctypes.data) for it in (whole, part))
        many, few = (ctypes.c_size_t(it.size) for it in (whole, part))
        arguments = {
            "all_reduce": (large, many, self.FLOAT32, self.SUM),
            "reduce_scatter": (small, large, few, self.FLOAT32, self.SUM),
            "all_gather": (large, small, few, self.FLOAT32),
            "broadcast": (large, many, self.FLOAT32, 0),
        }
        return {it: partial(self.call, f"driftsum_{it}", *arguments[it], None) for it in arguments}

    def close(self) -> None:
        self.library.driftsum_close(self.comm)


def be_a_rank(args: argparse.Namespace) -> None:
    interface, samples = C(args.c) if args.c else NumPy(), []
    for size in args.sizes:
        part = size // 4 // args.hosts
        for is_shared in False, True:
            counts = part * args.hosts, part * args.hosts, part
            arrays = [interface.empty(n) if is_shared else np.empty(n, np.float32) for n in counts]
            for array in arrays:
                array.view(np.uint32)[:] = np.arange(array.size, dtype=np.uint32) * 2654435761
            for name, call in interface.calls(*arrays).items():
                repeats = min(max(100_000_000 // size, 5), 500)
                for _ in range(repeats if name in (args.calls or [name]) else 0):
                    began = time.monotonic()
                    call()
                    samples.append((name, size, is_shared, began, time.monotonic()))
    (args.rank_into / f"{os.environ['RANK']}.json").write_text(json.dumps(samples))
    interface.close()


def run_in_lab(args: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as folder:
        scenario = Path(folder, "links.toml")
        links = "rails = 1\nrail_mbit = 400000\nsteps = 2\nbytes = 4\n"
        scenario.write_text(f"hosts = {args.hosts}\nranks_per_host = 1\n{links}")
        lab = [str(Path(sys.executable).with_name("driftsum")), "lab", str(scenario)]
        rank = [sys.executable, *sys.argv, f"--rank-into={folder}"]
        # The C library looks for its agent's executable there.
        path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
        env = os.environ | {"PATH": path}
        done = subprocess.run([*lab, "--", *rank], env=env, capture_output=True, text=True)
        if done.returncode:
            sys.exit(done.stdout + done.stderr)
        ranks = [json.loads(file.read_text()) for file in Path(folder).glob("*.json")]
    micros = defaultdict(list)
    for sample in zip(*ranks, strict=True):
        *_, beginnings, ends = zip(*sample, strict=True)
        micros[tuple(sample[0][:3])].append((max(ends) - max(beginnings)) * 1e6)
    print("bytes", *args.sizes, sep="\t")
    for name in dict.fromkeys(name for name, *_ in micros):
        cells = [[np.median(micros[name, size, it]) for it in (False, True)] for size in args.sizes]
        print(name, *(f"{ordinary:.0f}/{shared:.0f}" for ordinary, shared in cells), sep="\t")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("calls", nargs="*")
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--sizes", type=int, nargs="+", default=SIZES)
    parser.add_argument("--c", type=Path, metavar="LIBRARY")
    parser.add_argument("--rank-into", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_args()
    (be_a_rank if args.rank_into else run_in_lab)(args)


if __name__ == "__main__":
    main()

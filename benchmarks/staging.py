"""What it costs to take a CUDA tensor through pinned shared memory, against a sum from the host.

driftsum run -n 4 -- python benchmarks/staging.py
"""

import argparse
import statistics
import time
from collections.abc import Callable

import numpy as np
import torch
import torch.distributed as dist

import driftsum.torch

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--megabytes", type=int, default=280)
parser.add_argument("--repeats", type=int, default=16)
args = parser.parse_args()

dist.init_process_group("driftsum")
comm, gloo = driftsum.torch.communicator(), dist.new_group(backend="gloo")
torch.cuda.set_device(comm.rank % torch.cuda.device_count())
count = args.megabytes * 1_000_000 // 4
on_gpu = torch.zeros(count, device="cuda")
shared = comm.empty(count, np.float32)
pinned = torch.from_numpy(shared).zero_()
pageable = torch.zeros(count)
pinned_by_torch = pageable.pin_memory()
matrix = torch.randn(8192, 8192, device="cuda", dtype=torch.bfloat16)


def measure(name: str, action: Callable[[], object], repeats: int = args.repeats) -> None:
    times = []
    for _ in range(repeats):
        dist.barrier()
        torch.cuda.synchronize()
        dist.barrier()
        began = time.perf_counter()
        action()
        times.append((time.perf_counter() - began) * 1e3)
    # Ranks that share a GPU take turns on its link, so the last of them tells the cost.
    dist.all_reduce(slowest := torch.tensor(times), dist.ReduceOp.MAX)
    times = slowest.tolist()
    if comm.rank == 0:
        times = times[1:] or times  # The first call pins and maps its memory.
        print(f"{name:46} median {statistics.median(times):7.2f} ms, worst {max(times):7.2f} ms")


def out_and_back(host: torch.Tensor) -> None:
    host.copy_(on_gpu, non_blocking=True)
    on_gpu.copy_(host, non_blocking=True)
    torch.cuda.synchronize()


def compute(beside_a_sum: bool) -> None:
    """Only on one rank, since ranks that share a GPU would take turns."""
    if beside_a_sum:
        dist.all_reduce(on_gpu, async_op=True)
    for _ in range(100 if comm.rank == 0 else 0):
        matrix @ matrix
    torch.cuda.current_stream().synchronize()


cudart = torch.cuda.cudart()
measure("pinning, once", lambda: cudart.cudaHostRegister(pinned.data_ptr(), pinned.nbytes, 0), 1)
measure("copies out and back, pinned by PyTorch", lambda: out_and_back(pinned_by_torch))
measure("copies out and back, pinned shared memory", lambda: out_and_back(pinned))
measure("copies out and back, pageable", lambda: out_and_back(pageable))
measure("all_reduce from shared memory", lambda: comm.all_reduce(shared))
measure("the first all_reduce from the GPU", lambda: dist.all_reduce(on_gpu), 1)
measure("all_reduce from the GPU", lambda: dist.all_reduce(on_gpu))
measure("the same with Gloo", lambda: dist.all_reduce(on_gpu, group=gloo))
measure("the caller's wait in an asynchronous one", lambda: dist.all_reduce(on_gpu, async_op=True))
measure("100 matrix products", lambda: compute(beside_a_sum=False))
measure("the same beside an asynchronous all_reduce", lambda: compute(beside_a_sum=True))
dist.destroy_process_group()

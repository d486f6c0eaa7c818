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
parser.add_argument("--repeats", type=int, default=15)
args = parser.parse_args()

comm = driftsum.torch.init_process_group()
torch.cuda.set_device(comm.rank % torch.cuda.device_count())
count = args.megabytes * 1_000_000 // 4
on_gpu = torch.zeros(count, device="cuda")
shared = comm.empty(count, np.float32)
pinned = torch.from_numpy(shared).zero_()
pageable = torch.zeros(count)


def measure(name: str, action: Callable[[], object], repeats: int = args.repeats) -> None:
    times = []
    for _ in range(repeats):
        torch.cuda.synchronize()
        dist.barrier()
        began = time.perf_counter()
        action()
        times.append((time.perf_counter() - began) * 1e3)
    if comm.rank == 0:
        print(f"{name:44} median {statistics.median(times):7.2f} ms, worst {max(times):7.2f} ms")


def out_and_back(host: torch.Tensor) -> None:
    host.copy_(on_gpu, non_blocking=True)
    on_gpu.copy_(host, non_blocking=True)
    torch.cuda.synchronize()


cudart = torch.cuda.cudart()
measure("pinning, once", lambda: cudart.cudaHostRegister(pinned.data_ptr(), pinned.nbytes, 0), 1)
measure("copies out and back, pinned", lambda: out_and_back(pinned))
measure("copies out and back, pageable", lambda: out_and_back(pageable))
measure("all_reduce from shared memory", lambda: comm.all_reduce(shared))
measure("all_reduce from the GPU", lambda: dist.all_reduce(on_gpu))
measure("the caller's wait in an asynchronous one", lambda: dist.all_reduce(on_gpu, async_op=True))
dist.destroy_process_group()

"""Runs checks of torch_checks.py with CPU tensors that the backend takes for CUDA's.

They then take the staged path: its thread, its pinned pool and its borrowed results. This says
nothing of how streams are ordered, for which cuda_checks.py needs a real GPU.
"""

import functools
import gc
import itertools
import threading
from unittest import mock

import torch
import torch.distributed as dist
import torch_checks
from torch_checks import RANK, data, same, stacked

from driftsum.torch._backend import staging

PINNED: set[int] = set()
PINS = itertools.count()


def pin(address, size, flags):
    assert threading.current_thread().name == "driftsum-cuda" and address not in PINNED
    PINNED.add(address)
    next(PINS)


def event(_):
    """It is done at the second look."""
    answers = itertools.chain([False], itertools.repeat(True))
    return mock.Mock(query=functools.partial(next, answers))


def reuses_pinned_memory():
    before = next(PINS)
    for count in range(100_000, 100_020):
        dist.all_reduce(tensor := data(RANK, count))
        same(tensor, stacked(count).sum(0))
    assert 1 <= next(PINS) - before - 1 <= 4


if __name__ == "__main__":
    torch.Tensor.is_cuda, torch.Tensor.is_cpu = True, False
    staging.torch = mock.Mock(**{"cuda.is_current_stream_capturing.return_value": False})
    staging._mark, staging._driver = event, lambda: None
    cudart = mock.Mock(cudaHostRegister=pin, cudaHostUnregister=PINNED.remove)
    torch.cuda.cudart, torch.cuda.current_device = lambda: cudart, lambda: 0
    torch.cuda.check_error, torch.cuda.device = mock.Mock(), mock.MagicMock()
    torch.cuda.get_device_capability = lambda _: (9, 0)
    torch.futures.Future.__init__ = lambda self, devices=None: torch._C.Future.__init__(self, [])
    torch_checks.main(vars(torch_checks) | globals())
    gc.collect()
    assert not PINNED

"""CPU buffers in shared memory, which the agent reads where they are."""

import contextlib
import os
import threading
import weakref
from collections import Counter, defaultdict

import numpy as np
import torch
from torch import nn
from torch.distributed.fsdp import FSDPModule

import driftsum
from driftsum._group import MIN_SHARED_BYTES

# Each takes a file descriptor, of which a process may have as few as 1,024.
_MOST_BLOCKS = 256


class SharedPool:
    """Reuses its pages, since FSDP2 asks for a buffer for every collective."""

    def __init__(self, comm: driftsum.Communicator) -> None:
        self._comm = comm
        self._lock = threading.Lock()
        self._free: dict[int, list[np.ndarray]] = defaultdict(list)
        self._requests: Counter[int] = Counter()
        self._blocks: weakref.WeakValueDictionary[int, np.ndarray] = weakref.WeakValueDictionary()

    def empty(self, numel: int, dtype: torch.dtype, device: torch.device) -> torch.Tensor:
        """A flat tensor, which is an ordinary one where sharing it would not pay or not work."""
        size_bytes = numel * dtype.itemsize
        is_wanted = device.type == "cpu" and size_bytes >= MIN_SHARED_BYTES
        if not is_wanted or (block := self._take(size_bytes)) is None:
            return torch.empty(numel, dtype=dtype, device=device)
        # The tensor's storage keeps this view alive, and so do the calls that use it.
        view = block[:]
        weakref.finalize(view, self._give_back, block).atexit = False
        return torch.frombuffer(view.data, dtype=dtype)

    def close(self) -> None:
        self._requests.clear()
        self._free.clear()

    def _take(self, size_bytes: int) -> np.ndarray | None:
        with self._lock:
            self._requests[size_bytes] += 1
            if free := self._free[size_bytes]:
                return free.pop()
            if len(self._blocks) >= _MOST_BLOCKS:
                return None
            try:
                block = self._comm.empty(size_bytes, np.uint8)
            except driftsum.OutOfMemory:
                return None
            self._blocks[id(block)] = block
            return block

    def _give_back(self, block: np.ndarray) -> None:
        """It takes no lock, since the garbage collector may call it at any point."""
        # A size that comes only once, such as that of DDP's first bucket, is not worth keeping.
        if self._requests[block.nbytes] > 1 and self._comm.is_shared(block):
            self._free[block.nbytes].append(block)


def offer_to_ddp() -> None:
    """Has DDP allocate from its group. The switch is process-wide, so only without GPUs."""
    if not torch.cuda.device_count():
        os.environ.setdefault("DDP_DISABLE_COMM_MEM", "0")


def offer_to_fsdp(model: nn.Module) -> None:
    """Has FSDP2 take its buffers from its groups. It refuses if it has custom collectives."""
    for module in model.modules():
        if isinstance(module, FSDPModule):
            with contextlib.suppress(AssertionError):
                module.set_allocate_memory_from_process_group_for_comm(True)

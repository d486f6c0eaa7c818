"""Tensors in shared memory, which the agent reads where they are, and other views of memory."""

import os
import threading
import weakref
from collections import Counter, defaultdict

import numpy as np
import numpy.typing as npt
import torch

import driftsum
from driftsum import _arrays, _native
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

    def empty(self, numel: int, dtype: torch.dtype) -> torch.Tensor:
        """A flat CPU tensor. It is an ordinary one where sharing it would not pay or not work."""
        size_bytes = numel * dtype.itemsize
        if size_bytes < MIN_SHARED_BYTES or (block := self._take(size_bytes)) is None:
            return torch.empty(numel, dtype=dtype, device="cpu")
        # The tensor's storage keeps this view alive, and so do the calls that use it.
        view = block[:size_bytes]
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
                block = self._allocate(size_bytes)
            except driftsum.OutOfMemory:
                return None
            self._blocks[id(block)] = block
            return block

    def _allocate(self, size_bytes: int) -> np.ndarray:
        return self._comm.empty(size_bytes, np.uint8)

    def _give_back(self, block: np.ndarray) -> None:
        """It takes no lock, since the garbage collector may call it at any point."""
        # A size that comes only once, such as that of DDP's first bucket, is not worth keeping.
        # A call that times out leaves its pages to the agent, and gets others at their address.
        if self._requests[block.nbytes] > 1 and self._comm.is_shared(block):
            self._free[block.nbytes].append(block)


class PinnedPool(SharedPool):
    """Shared memory that the current GPU can copy to."""

    def _take(self, size_bytes: int) -> np.ndarray | None:
        # Pinning is slow. Eight sizes to each doubling waste little, and serve sizes that vary.
        grain = max(MIN_SHARED_BYTES, 1 << (size_bytes.bit_length() - 4))
        return super()._take(-(-size_bytes // grain) * grain)

    def _allocate(self, size_bytes: int) -> np.ndarray:
        block = super()._allocate(size_bytes)
        cudart = torch.cuda.cudart()  # type: ignore[no-untyped-call]
        torch.cuda.check_error(cudart.cudaHostRegister(block.ctypes.data, size_bytes, 0))
        # Unpin before unmapping, or CUDA would treat the next mapping there as still pinned.
        pinned = block[:]
        weakref.finalize(pinned, _unpin, block, torch.cuda.current_device()).atexit = False
        return pinned


def _unpin(block: np.ndarray, gpu: int) -> None:
    with torch.cuda.device(gpu):
        torch.cuda.cudart().cudaHostUnregister(block.ctypes.data)  # type: ignore[no-untyped-call]


def as_bytes(flat: torch.Tensor) -> npt.NDArray[np.uint8]:
    """A contiguous CPU tensor's memory. After `numpy()`, PyTorch would never let it be resized."""
    if not flat.numel():
        return np.empty(0, np.uint8)
    return _arrays.at_address(flat.data_ptr(), flat.nbytes, flat.untyped_storage())


def borrowed(loan: _native.Loan) -> memoryview:
    """A result's bytes. Writing to them would crash, but PyTorch has no read-only tensors."""
    address, size = loan.locate()
    return _arrays.at_address(address, size, loan).data if size else memoryview(b"")


def offer_to_ddp() -> None:
    """Has DDP allocate from its group. The switch is process-wide, so only without GPUs."""
    if not torch.cuda.device_count():
        os.environ.setdefault("DDP_DISABLE_COMM_MEM", "0")

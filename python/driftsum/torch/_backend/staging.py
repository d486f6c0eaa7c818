"""Takes CUDA tensors through pinned shared memory, on a stream of their own.

The GPU copies straight into memory that the agent maps too. No stream ever waits for another: a
worker thread sleeps until the caller's stream has made the inputs, and an operation completes only
after its last copy has.
"""

import contextlib
import ctypes
import functools
import threading
import weakref
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence

import numpy as np
import torch
from torch.distributed._functional_collectives import AsyncCollectiveTensor

import driftsum
from driftsum._group import MIN_SHARED_BYTES

_CAPTURE_MODE_RELAXED = 2

# Each takes a file descriptor, of which a process may have as few as 1,024.
_MOST_SHARED = 256


def unwrapped(tensor: torch.Tensor) -> torch.Tensor:
    """A tensor with memory of its own. That of a functional collective only wraps its result.

    PyTorch's dispatcher does this too, but torchft's group bypasses it, and so does 2.11.
    """
    if isinstance(tensor, AsyncCollectiveTensor):
        return unwrapped(tensor.trigger_wait())  # type: ignore[no-untyped-call]
    if tensor._python_dispatch:  # type: ignore[attr-defined]
        raise NotImplementedError(f"driftsum takes plain tensors, and no {type(tensor).__name__}")
    return tensor


class Placement:
    """Where an operation runs, and what it must follow. For CPU tensors it does nothing."""

    def __init__(self, tensors: Sequence[torch.Tensor]) -> None:
        """For an operation on `tensors` that follows all work so far on the current stream."""
        devices = {tensor.device for tensor in tensors}
        if len(devices) > 1 or any(device.type not in ("cpu", "cuda") for device in devices):
            raise NotImplementedError(
                "driftsum needs the tensors of one call to be all on the CPU, or all on one CUDA "
                f"device, and got {sorted(map(str, devices))}"
            )
        self.gpu = next((device for device in devices if device.type == "cuda"), None)
        if self.gpu and torch.cuda.is_current_stream_capturing():
            raise NotImplementedError("driftsum's operations cannot be captured in a CUDA graph")
        self._inputs_ready = self.gpu and _mark(torch.cuda.current_stream(self.gpu))

    def await_inputs(self, timeout_s: Callable[[], float]) -> None:
        """Were the stream to wait instead, earlier operations' results would queue behind it."""
        if not (event := self._inputs_ready):
            return
        # Never restored: the future's callbacks run on this thread next, and need this GPU.
        _use(self.gpu)
        if event.query():  # type: ignore[no-untyped-call]
            return

        def sleep() -> None:
            # The operation's own thread gets any error below.
            with contextlib.suppress(RuntimeError):
                _use(self.gpu)
                event.synchronize()

        # CUDA's wait has no timeout, and a kernel may never end, as when its NCCL peer has died.
        sleeper = threading.Thread(target=sleep, name="driftsum-cuda", daemon=True)
        sleeper.start()
        sleeper.join(seconds := timeout_s())
        if sleeper.is_alive():
            raise driftsum.Timeout(
                f"the GPU has not computed this operation's inputs in {seconds:g} s, so it was not "
                "made and has used no step. An earlier kernel on the caller's stream may be stuck"
            )
        event.synchronize()

    @contextlib.contextmanager
    def entered(self) -> Iterator[None]:
        """Follows `await_inputs`, on the same thread."""
        if not self.gpu:
            yield
            return
        with torch.cuda.stream(_side_stream(self.gpu)):
            try:
                yield
            finally:
                # From here on, any stream may read or reuse the operation's memory.
                finish_copies()


def _use(gpu: torch.device | None) -> None:
    """Readies a thread of ours. By default it may not wait while another captures a CUDA graph."""
    torch.cuda.set_device(gpu)
    if driver := _driver():
        driver.cuThreadExchangeStreamCaptureMode(ctypes.byref(ctypes.c_int(_CAPTURE_MODE_RELAXED)))


@functools.cache
def _driver() -> ctypes.CDLL | None:
    """PyTorch calls AMD's GPUs "cuda" too."""
    return None if torch.version.hip else ctypes.CDLL("libcuda.so.1")


@functools.cache
def _side_stream(gpu: torch.device) -> torch.cuda.Stream:
    """Only one: PyTorch reuses a freed temporary at once on the stream that allocated it."""
    # PyTorch hands streams out from a pool for each priority, and training uses the default one.
    return torch.cuda.Stream(gpu, priority=-1)  # type: ignore[no-untyped-call]


def _mark(stream: torch.cuda.Stream) -> torch.cuda.Event:
    """An event after the stream's work so far. Waiting on it sleeps instead of spinning."""
    event = torch.cuda.Event(blocking=True)  # type: ignore[no-untyped-call]
    event.record(stream)
    return event


def finish_copies() -> None:
    """Waits until the current stream has done all that it was given."""
    _mark(torch.cuda.current_stream()).synchronize()


class Pinned:
    """Shared memory that the current GPU can copy to and from."""

    def __init__(self, comm: driftsum.Communicator, size_bytes: int) -> None:
        self.array = comm.empty(size_bytes, np.uint8)
        address, gpu = self.array.ctypes.data, torch.cuda.current_device()
        cudart = torch.cuda.cudart()  # type: ignore[no-untyped-call]
        torch.cuda.check_error(cudart.cudaHostRegister(address, size_bytes, 0))
        # Unpin before unmapping, or CUDA would treat the next mapping there as still pinned.
        self.unpin = weakref.finalize(self, _unpin, self.array, gpu)
        self.unpin.atexit = False

    def tensor(self, size_bytes: int) -> torch.Tensor:
        return torch.from_numpy(self.array[:size_bytes])


def _unpin(array: np.ndarray, gpu: int) -> None:
    with torch.cuda.device(gpu):
        torch.cuda.cudart().cudaHostUnregister(array.ctypes.data)  # type: ignore[no-untyped-call]


class Unshared:
    """PyTorch's own pinned memory. It needs no file descriptor, and the library copies from it."""

    def __init__(self, size_bytes: int) -> None:
        self._whole = torch.empty(size_bytes, dtype=torch.uint8, device="cpu", pin_memory=True)

    def tensor(self, size_bytes: int) -> torch.Tensor:
        return self._whole[:size_bytes]


class PinnedPool:
    """Pinning is slow, so buffers are kept for reuse."""

    def __init__(self, comm: driftsum.Communicator) -> None:
        self._comm = comm
        self._lock = threading.Lock()
        self._free: dict[int, list[Pinned]] = defaultdict(list)
        self._all: weakref.WeakSet[Pinned] = weakref.WeakSet()

    def take(self, size_bytes: int) -> Pinned | Unshared:
        """A buffer of at least that many bytes."""
        if size_bytes < MIN_SHARED_BYTES:
            return Unshared(size_bytes)
        # Eight sizes to each doubling waste little, and serve sizes that vary from call to call.
        grain = max(MIN_SHARED_BYTES, 1 << max(size_bytes.bit_length() - 4, 0))
        size_bytes = (max(size_bytes, 1) + grain - 1) // grain * grain
        with self._lock:
            if self._free[size_bytes]:
                return self._free[size_bytes].pop()
        if len(self._all) >= _MOST_SHARED:
            return Unshared(size_bytes)
        self._all.add(buffer := Pinned(self._comm, size_bytes))
        return buffer

    def check(self, buffer: Pinned | Unshared) -> None:
        """Must come between the end of a call and the GPU's next use of its buffer.

        A call that times out, even one that completes after all, leaves the pinned pages to the
        agent and gets others at their address. The GPU would go on using the old ones.
        """
        if isinstance(buffer, Pinned) and not self._comm.is_shared(buffer.array):
            buffer.unpin()

    def give_back(self, buffer: Pinned | Unshared) -> None:
        """Only once neither the library nor the GPU will touch it again."""
        if isinstance(buffer, Pinned) and buffer.unpin.alive:
            with self._lock:
                self._free[buffer.array.nbytes].append(buffer)

    def close(self) -> None:
        self._free.clear()

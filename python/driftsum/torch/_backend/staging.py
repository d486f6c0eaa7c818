"""Takes CUDA tensors through host memory, on a thread and a stream of their own.

The GPU copies an input into pinned memory that the agent maps too, and a result straight from the
agent's. No stream ever waits for another: the thread polls until the caller's stream has made the
inputs, and an operation completes only after its last copy has.
"""

import ctypes
import functools
from collections.abc import Sequence

import torch

from driftsum.torch._backend.channel import Operation

POLL_S = 0.0005
_CAPTURE_MODE_RELAXED = 2


class Placement:
    """Where an operation runs, and what it must follow. For CPU tensors it does nothing."""

    gpu: torch.device | None = None
    _inputs_ready: torch.cuda.Event | None = None

    def __init__(self, tensors: Sequence[torch.Tensor]) -> None:
        """For an operation on `tensors` that follows all work so far on the current stream."""
        if all([tensor.is_cpu for tensor in tensors]):
            return
        devices = {tensor.device for tensor in tensors}
        if len(devices) > 1 or not tensors[0].is_cuda:
            raise NotImplementedError(
                "driftsum needs the tensors of one call to be all on the CPU, or all on one CUDA "
                f"device, and got {sorted(map(str, devices))}"
            )
        if torch.cuda.is_current_stream_capturing():
            raise NotImplementedError("driftsum's operations cannot be captured in a CUDA graph")
        self.gpu = tensors[0].device
        self._inputs_ready = _mark(torch.cuda.current_stream(self.gpu))

    @property
    def is_staged(self) -> bool:
        return self._inputs_ready is not None

    def has_inputs(self) -> bool:
        """Were our stream to wait for them, earlier operations' results would queue behind it."""
        self.ready_thread()
        return not self._inputs_ready or self._inputs_ready.query()  # type: ignore[no-untyped-call]

    def ready_thread(self) -> None:
        if self.gpu:
            _use(self.gpu)

    def enter(self) -> None:
        """Sends what this thread does from now on to our stream."""
        self.ready_thread()
        torch.cuda.set_stream(_side_stream(self.gpu))

    def finishing(self, operation: Operation) -> Operation:
        try:
            return (yield from operation)
        finally:
            # From here on, any stream may read or reuse the operation's memory.
            _mark(_side_stream(self.gpu)).synchronize()


def _use(gpu: torch.device) -> None:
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

"""Takes CUDA tensors through pinned shared memory, on streams of their own.

The GPU copies straight into memory that the agent maps too. The caller's stream never waits for
us: our streams wait for it, and an operation completes only after its last copy has.
"""

import contextlib
import functools
import threading
from collections import defaultdict
from collections.abc import Iterator, Sequence

import numpy as np
import torch

import driftsum
from driftsum._group import MIN_SHARED_BYTES


class Streams:
    """Where the two halves of an operation run. For CPU tensors it does nothing."""

    def __init__(self, device: torch.device | None) -> None:
        self.device = device
        self._inputs_ready = device and torch.cuda.current_stream(device).record_event()

    @classmethod
    def following(cls, tensors: Sequence[torch.Tensor]) -> "Streams":
        """For an operation on `tensors` that follows all work so far on the current stream."""
        devices = {tensor.device for tensor in tensors}
        if len(devices) > 1 or any(device.type not in ("cpu", "cuda") for device in devices):
            raise NotImplementedError(
                "driftsum needs the tensors of one call to be all on the CPU, or all on one CUDA "
                f"device, and got {sorted(map(str, devices))}"
            )
        return cls(next((device for device in devices if device.type == "cuda"), None))

    def outbound(self) -> contextlib.AbstractContextManager[None]:
        """For packing the inputs and copying them to the host."""
        return self._side_stream("outbound")

    def inbound(self) -> contextlib.AbstractContextManager[None]:
        """For copying the results back. It need not queue behind a later operation's inputs."""
        return self._side_stream("inbound")

    @contextlib.contextmanager
    def _side_stream(self, name: str) -> Iterator[None]:
        if not self._inputs_ready:
            yield
            return
        with torch.cuda.device(self.device), torch.cuda.stream(_stream(self.device, name)):
            torch.cuda.current_stream().wait_event(self._inputs_ready)
            try:
                yield
            finally:
                # From here on, any stream may read or reuse the operation's memory.
                finish_copies()


@functools.cache
def _stream(device: torch.device, name: str) -> torch.cuda.Stream:
    # PyTorch hands streams out from a pool for each priority, and training uses the default one.
    return torch.cuda.Stream(device, priority=-1)  # type: ignore[no-untyped-call]


def finish_copies() -> None:
    """Sleeps, without spinning, until the current stream has done all that it was given."""
    event = torch.cuda.Event(blocking=True)  # type: ignore[no-untyped-call]
    event.record()
    event.synchronize()


class PinnedPool:
    """Shared memory that CUDA has pinned. Pinning is slow, so buffers are kept for reuse."""

    def __init__(self, comm: driftsum.Communicator) -> None:
        self._comm = comm
        self._lock = threading.Lock()
        self._free: dict[int, list[torch.Tensor]] = defaultdict(list)

    def take(self, size_bytes: int) -> torch.Tensor:
        """A buffer of at least that many bytes."""
        # Eight sizes to each doubling waste little, and serve sizes that vary from call to call.
        grain = max(MIN_SHARED_BYTES, 1 << max(size_bytes.bit_length() - 4, 0))
        size_bytes = (max(size_bytes, 1) + grain - 1) // grain * grain
        with self._lock:
            if self._free[size_bytes]:
                return self._free[size_bytes].pop()
        with torch.inference_mode(False):
            buffer = torch.from_numpy(self._comm.empty(size_bytes, np.uint8))
        cudart = torch.cuda.cudart()  # type: ignore[no-untyped-call]
        torch.cuda.check_error(cudart.cudaHostRegister(buffer.data_ptr(), size_bytes, 0))
        return buffer

    def give_back(self, buffer: torch.Tensor) -> None:
        """Only once neither the library nor the GPU will touch it again."""
        with self._lock:
            self._free[buffer.numel()].append(buffer)

    def discard(self, buffer: torch.Tensor) -> None:
        torch.cuda.cudart().cudaHostUnregister(buffer.data_ptr())  # type: ignore[no-untyped-call]

    def close(self) -> None:
        while self._free:
            for buffer in self._free.popitem()[1]:
                self.discard(buffer)

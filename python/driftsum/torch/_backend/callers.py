"""Asks which of PyTorch's own functions is calling, where PyTorch passes no argument that says so.

Only modules and functions are compared, and only the variables of PyTorch's functions are read.
"""

import inspect
import sys
from collections.abc import Iterator
from types import FrameType
from typing import Any

import torch.distributed as dist

_ISEND, _SEND, _IRECV, _RECV = (
    inspect.unwrap(it).__code__ for it in (dist.isend, dist.send, dist.irecv, dist.recv)
)


def frames() -> Iterator[tuple[str, FrameType]]:
    """Each caller's module and frame, the nearest first."""
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        yield frame.f_globals.get("__name__", ""), frame


def include(*prefixes: str) -> bool:
    """Whether a caller is in a module whose name begins with one of these."""
    return any(module.startswith(prefixes) for module, _ in frames())


def variable(module: str, name: str) -> Any:
    """From the nearest caller in `torch.distributed.<module>` that has it, or else None."""
    inside = (it.f_locals for at, it in frames() if at == f"torch.distributed.{module}")
    return next((it[name] for it in inside if name in it), None)


def is_blocking_message() -> bool:
    """For `ProcessGroup._message`: whether `dist.send` or `dist.recv` calls, and so waits next."""
    frame = sys._getframe(2).f_back
    # Newer versions of PyTorch call by way of `DeviceBackend`.
    if frame and frame.f_globals.get("__package__") == __package__:
        frame = frame.f_back
    if not (frame and frame.f_back):
        return False
    inner, outer = frame.f_code, frame.f_back.f_code
    return (inner is _ISEND and outer is _SEND) or (inner is _IRECV and outer is _RECV)

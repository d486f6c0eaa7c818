"""Asks which of PyTorch's own functions is calling, where PyTorch passes no argument that says so.

Only the names of modules are compared, and only the variables of PyTorch's functions are read.
"""

import inspect
from collections.abc import Iterator
from types import FrameType
from typing import Any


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

"""Draws contributions, and reads results. The checker's `data.rs` draws the same blocks."""

from __future__ import annotations

import ctypes
from typing import Any

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float32]
Bits = NDArray[np.uint64]

PERIOD = 4093

_GOLDEN = 0x9E3779B97F4A7C15
_MASK = 2**64 - 1
_INDEX = np.arange(PERIOD, dtype=np.uint64)

_memcmp = ctypes.CDLL(None).memcmp
_memcmp.argtypes = [ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t]


def block(kind: str, seed: int, number: int, rank: int, incarnation: int, elements: int) -> Floats:
    """The first period of a contribution of `elements` elements."""
    index = _INDEX[:elements]
    own = _key(seed, number, rank, incarnation)
    bits = _draw(own, index)
    if kind == "whole":
        return (bits >> 53).astype(np.float32) - np.float32(1023)
    values = _bell(bits)
    if kind == "wide":
        values *= (((bits >> 57) % 40 + 107) << 23).astype(np.uint32).view(np.float32)
        shared = _bell(_draw(_key(seed, number), index[3::4]))
        values[3::4] += shared * np.float32(-1e6 if rank % 2 else 1e6)
    elif kind == "mixed":
        values.view(np.uint32)[:] &= 0xFFFF0000
    elif kind == "sparse":
        values[(_draw(own, index // 64) % 16 != 0) & (index != 0)] = 0
    return values


def fill(buffer: Floats, period: Floats) -> None:
    whole = len(buffer) - len(buffer) % PERIOD
    if whole:
        buffer[:whole].reshape(-1, PERIOD)[:] = period
    buffer[whole:] = period[: len(buffer) - whole]


def stray(buffer: Floats) -> tuple[int, int] | None:
    """The first element whose bits don't repeat the first period, and those bits."""
    start, shift = buffer.ctypes.data, PERIOD * buffer.itemsize
    if len(buffer) <= PERIOD or _memcmp(start, start + shift, buffer.nbytes - shift) == 0:
        return None
    bits = buffer.view(np.uint32)
    index = PERIOD + int(np.argmax(bits[PERIOD:] != bits[:-PERIOD]))
    return index, int(bits[index])


def holds(buffer: Floats, period: Floats) -> bool:
    return buffer[:PERIOD].tobytes() == period[: len(buffer)].tobytes() and stray(buffer) is None


def _mix(bits: Any) -> Any:
    """SplitMix64's output function, for an integer or an array of them."""
    bits = ((bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9) & _MASK
    bits = ((bits ^ (bits >> 27)) * 0x94D049BB133111EB) & _MASK
    return bits ^ (bits >> 31)


def _key(*parts: int) -> int:
    key = 0
    for part in parts:
        key = _mix(((key + _GOLDEN) & _MASK) ^ part)
    return key


def _draw(key: int, index: Bits) -> Bits:
    bits: Bits = _mix(index * np.uint64(_GOLDEN) + np.uint64(key))
    return bits


def _bell(bits: Bits) -> Floats:
    total = (bits & 0x7FFFF) + ((bits >> 19) & 0x7FFFF) + ((bits >> 38) & 0x7FFFF)
    values: Floats = (total.astype(np.float32) - np.float32(786431)) * np.float32(3.8e-6)
    return values

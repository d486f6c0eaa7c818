"""The definition of every result, in plain NumPy."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, Literal

import numpy as np
import numpy.typing as npt

Op = Literal["sum", "avg", "min", "max"]
Array = npt.NDArray[Any]


def reference_sum(
    contributions: Mapping[int, npt.ArrayLike],
    layout: Iterable[Iterable[int]],
    op: Op = "sum",
    dtype: str | None = None,
) -> Array:
    """The exact bits that an all-reduce of these contributions gives.

    Args:
        contributions: each member's array, by rank. Ranks that are absent keep their positions.
        layout: all the group's ranks by host, such as `comm.layout` or `[[0, 1], [2, 3]]`.
        dtype: `"bfloat16"` if the arrays hold its bits, since NumPy has no such type.
    """
    arrays = {rank: np.asarray(array) for rank, array in contributions.items()}
    hosts = sorted(sorted(host) for host in layout)
    hosts = [host for host in hosts if host]
    if not arrays or not set(arrays) <= {rank for host in hosts for rank in host}:
        raise ValueError("there must be contributions, and the layout must hold all their ranks")
    given = next(iter(arrays.values())).dtype
    bfloat16 = "bfloat16" in (dtype, given.name)
    wide = np.dtype(np.float32) if given == np.float16 else given
    arrays = {r: _from_bfloat16(a) if bfloat16 else a.astype(wide) for r, a in arrays.items()}

    with np.errstate(all="ignore"):
        add = _OPS[op]
        sums = [_pairwise([arrays.get(rank) for rank in host], add) for host in hosts]
        result = np.asarray(_pairwise(sums, add))
        if result.dtype.kind != "f":
            return _floor_divide(result, len(arrays)) if op == "avg" else result
        if op == "avg":
            result = result / result.dtype.type(len(arrays))
        result = np.where(np.isnan(result), result.dtype.type("nan"), result)
        return _to_bfloat16(result).view(given) if bfloat16 else result.astype(given)


def _pairwise(parts: Sequence[Array | None], add: Callable[[Array, Array], Array]) -> Array | None:
    """Neighbours are added, then their sums, and so on. An absent part's sibling moves up."""
    while len(parts) > 1:
        pairs = zip(parts[::2], [*parts[1::2], None], strict=False)
        parts = [b if a is None else a if b is None else add(a, b) for a, b in pairs]
    return parts[0]


# NumPy leaves it open which of two equal zeros is the least.
_OPS: dict[str, Callable[[Array, Array], Array]] = {
    "sum": np.add,
    "avg": np.add,
    "min": lambda a, b: np.where(a == b, np.where(np.signbit(a), a, b), np.minimum(a, b)),
    "max": lambda a, b: np.where(a == b, np.where(np.signbit(a), b, a), np.maximum(a, b)),
}


def _floor_divide(total: Array, count: int) -> Array:
    """The count may be too large for the array's own type."""
    wide = np.uint64 if total.dtype.kind == "u" else np.int64
    return np.asarray(total.astype(wide) // wide(count)).astype(total.dtype)


def _from_bfloat16(bits: Array) -> Array:
    return (bits.view(np.uint16).astype(np.uint32) << np.uint32(16)).view(np.float32)


def _to_bfloat16(values: Array) -> Array:
    """Rounds to the nearest, and ties to even."""
    bits = values.view(np.uint32)
    return np.asarray((bits + 0x7FFF + (bits >> 16 & 1)) >> 16).astype(np.uint16)

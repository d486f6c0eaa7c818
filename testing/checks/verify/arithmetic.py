"""The bits that docs/reference/api.md defines, worked out without `driftsum.reference_sum`."""

from __future__ import annotations

from collections.abc import Callable

import numpy as np

from testing.checks.workloads.workload import FLOATS, Call, period, repeat


def expected(
    call: Call, salts: dict[int, int], hosts: list[list[int]], start: Callable = period
) -> np.ndarray:
    """The whole result of a step. `salts` has the members, `hosts` all the group's ranks."""
    parts = {rank: start(call, salt) for rank, salt in salts.items()}
    if call.kind == "barrier":
        return np.empty(0, np.uint8)
    if call.kind == "broadcast":
        return repeat(parts[call.root], call.size)
    if call.kind == "all_gather":
        return np.concatenate([repeat(parts[rank], call.size) for rank in sorted(parts)])
    with np.errstate(all="ignore"):
        wide = {rank: _widen(part, call.dtype) for rank, part in parts.items()}
        total = _tree([_tree([wide.get(r) for r in host], call.op) for host in hosts], call.op)
        if call.op == "avg" and call.dtype in FLOATS:
            total = total / total.dtype.type(len(parts))
        elif call.op == "avg":
            count = np.array(len(parts), f"{total.dtype.kind}8")
            total = (total.astype(count.dtype) // count).astype(total.dtype)
        if call.dtype in FLOATS:
            total = np.where(np.isnan(total), total.dtype.type("nan"), total)
        return repeat(_narrow(total, call.dtype), call.size)


def _tree(level: list[np.ndarray | None], op: str) -> np.ndarray | None:
    while len(level) > 1:
        pairs = zip(level[::2], [*level[1::2], None], strict=False)
        level = [a if b is None else b if a is None else _combine(a, b, op) for a, b in pairs]
    return level[0]


def _combine(a: np.ndarray, b: np.ndarray, op: str) -> np.ndarray:
    if op in ("sum", "avg"):
        return a + b
    either = np.minimum(a, b) if op == "min" else np.maximum(a, b)
    # Equal values can still differ in the sign of zero.
    return np.where(a == b, np.where(np.signbit(a) == (op == "min"), a, b), either)


def _widen(part: np.ndarray, dtype: str) -> np.ndarray:
    if dtype == "bfloat16":
        return (part.astype(np.uint32) << 16).view(np.float32)
    return part.astype(np.float32) if dtype == "float16" else part


def _narrow(total: np.ndarray, dtype: str) -> np.ndarray:
    if dtype != "bfloat16":
        return total.astype(dtype)
    high, low = np.divmod(total.view(np.uint32), 1 << 16)
    up = (low > 0x8000) | ((low == 0x8000) & (high % 2 == 1))
    return np.where(np.isnan(total), 0x7FC0, high + up).astype(np.uint16)

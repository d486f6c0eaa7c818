"""The calls that add nothing, and give each rank its own result: who gets which bytes of whom."""

from __future__ import annotations

import functools
import random

import numpy as np

from testing.checks.workloads.workload import Call, period, repeat, storage


def width(call: Call) -> int:
    """Unequal parts are counted in rows, which have this many elements."""
    return 1 + call.size % 2 * 2


@functools.lru_cache(4096)
def parts(call: Call, ranks: int) -> list[list[slice]]:
    """`parts[i][j]` is what rank j gets of rank i's array."""
    rng, share = random.Random(str(call)), call.size // ranks
    nothing, whole = slice(0, 0), slice(0, share)

    def unequal() -> int:
        rows = share // width(call)
        return rng.choice([0, min(1, rows), rng.randint(0, rows), rows]) * width(call)

    def cut(lengths: list[int]) -> list[slice]:
        ends = np.cumsum(lengths).tolist()
        return [slice(end - length, end) for end, length in zip(ends, lengths, strict=True)]

    everyone, is_root = range(ranks), [rank == call.root for rank in range(ranks)]
    row = {
        "gather": lambda _: [whole if it else nothing for it in is_root],
        "scatter": lambda sender: cut([share * is_root[sender]] * ranks),
        "all_to_all": lambda _: cut([share] * ranks),
        "unequal_all_to_all": lambda _: cut([unequal() for _ in everyone]),
        "unequal_all_gather": lambda _: [slice(0, unequal())] * ranks,
        "message": lambda sender: [whole if is_root[sender] > it else nothing for it in is_root],
    }[call.kind]
    return [row(sender) for sender in everyone]


def lengths(call: Call, rank: int, ranks: int) -> tuple[int, int]:
    """Of a rank's array, and of its result."""
    table = parts(call, ranks)
    return max(it.stop for it in table[rank]), sum(
        row[rank].stop - row[rank].start for row in table
    )


def expected_by(rank: int, call: Call, salts: dict[int, int]) -> np.ndarray:
    table, pieces = parts(call, len(salts)), [np.empty(0, storage(call.dtype))]
    for sender, row in enumerate(table):
        pieces.append(repeat(period(call, salts[sender]), row[rank].stop)[row[rank]])
    return np.concatenate(pieces)


def arguments(call: Call, rank: int, ranks: int, out, array: np.ndarray) -> tuple[str, tuple]:
    """The method's name, and what it is given. `out` is None if the result is to be borrowed."""
    table, is_root = parts(call, ranks), rank == call.root
    if call.kind == "message":
        return ("send", (array,)) if is_root else ("recv", (out,))
    if call.kind == "gather":
        return "gather", (out if is_root else None, array, call.root)
    if call.kind == "scatter":
        return "scatter", (out, array if is_root else None, call.root)
    if call.kind == "all_to_all":
        return "all_to_all", (out, array)
    rows = [[(it.stop - it.start) // width(call) for it in row] for row in table]
    out, array = (it if it is None else it.reshape(-1, width(call)) for it in (out, array))
    if call.kind == "unequal_all_gather":
        return "all_gather", (out, array, [row[0] for row in rows])
    return "all_to_all", (out, array, [row[rank] for row in rows], rows[rank])


class Line:
    """The messages of one sender, receiver and tag, modelled as a group of two ranks."""

    world_size, step = 2, None

    def __init__(self, comm, ranks: list[int], tag: int):
        self.rank = ranks.index(comm.rank)
        self.comm, self.address = comm, (ranks[1 - self.rank], tag)

    def __getattr__(self, name: str):
        return lambda array: getattr(self.comm, name)(array, *self.address)

"""Keeps ranks that drew the same random numbers before a fault drawing the same ones after it.

The ranks of a tensor-parallel group must draw the same masks for dropout, or their replicated
weights part. But a replacement's generators start afresh, and a donor's are no substitute for
them, since a script may have seeded each replica apart.
"""

import contextlib
import hashlib
import json
import random
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import numpy.typing as npt
import torch
from torch import nn

import driftsum
from driftsum._iteration import Agree
from driftsum.torch._state import gpus_of

_Integers = npt.NDArray[np.int64]


@dataclass(frozen=True)
class _Generator:
    """One of a process's global generators. `get` gives what JSON can hold, or arrays."""

    get: Callable[[], Any]
    set: Callable[[Any], object]
    seed: Callable[[int], object]


@dataclass(frozen=True)
class _Change:
    """What some ranks do to one kind of generator, so that they draw alike."""

    kind: int
    ranks: Sequence[int]
    source: int | None
    """The rank whose state they copy. If there is none, they all take one new seed."""


class Generators:
    """Knows which ranks draw alike, and brings one that was healed back in step with those."""

    def __init__(self, comm: driftsum.Communicator, model: nn.Module, agree: Agree | None) -> None:
        self._world = comm.group(range(comm.world_size), name="replica's generators")
        self._replica_size, self._agree = comm.replica_size or 1, agree
        self._kinds = _global_generators(model)
        # For each rank and kind, a digest of its state when it was last known. Ranks with the same
        # digest draw alike. It is 0 for a rank that has not taken part yet.
        self._marks = np.zeros((comm.world_size, len(self._kinds)), np.int64)
        self.is_stale = comm._joined_late
        """Whether this rank has missed draws that others have made. A commit ends that."""

    def state_dict(self) -> list[Any]:
        return [self._world.rank, torch.from_numpy(self._marks)]

    def load_state_dict(self, state: list[Any]) -> None:
        donor, marks = state
        self._marks = marks.numpy().copy()
        self.is_stale |= donor != self._world.rank

    def align(self, iteration: int) -> None:
        """All ranks of an attempt call it, before the body. If none is stale, nothing changes."""
        changes = None
        with contextlib.suppress(driftsum.Aborted, driftsum.AgentLost):
            changes = self._exchange()
        # Even in an aborted body, the draws may decide which calls are made in another library.
        if self._agree:
            self._agree(has_heard := np.array([changes is not None], np.int64))
            changes = changes if has_heard[0] else None
        for change, state in changes or ():
            if state is not None:
                self._kinds[change.kind].set(json.loads(state))
            else:
                first = change.ranks[0]
                origin = [int(self._marks[first, change.kind]), first, iteration]
                self._kinds[change.kind].seed(_digest(json.dumps(origin).encode()))

    def _exchange(self) -> list[tuple[_Change, bytes | None]]:
        """This rank's changes, each with the state that it copies."""
        rank = self._world.rank
        states = [json.dumps(it.get(), default=np.ndarray.tolist).encode() for it in self._kinds]
        # Ranks that were cut off by an abort may know older marks, so those are agreed on too.
        table = np.zeros((4, *self._marks.shape), np.int64)
        marks, digests, lengths, are_stale = table
        marks[:], are_stale[rank] = self._marks, self.is_stale
        digests[rank], lengths[rank] = [*map(_digest, states)], [*map(len, states)]
        self._world.all_reduce(table, op="max")

        is_healthy = digests.all() and not are_stale.any()
        self._marks = digests.copy() if is_healthy else np.where(marks, marks, digests)
        if not are_stale.any():
            return []
        changes = [
            change
            for kind in range(len(self._kinds))
            for ranks in _grouped(np.flatnonzero(digests[:, kind]), self._marks[:, kind])
            for change in self._changes(kind, ranks, digests[:, kind], are_stale[:, kind])
        ]

        sizes = [0 if it.source is None else lengths[it.source, it.kind] for it in changes]
        copied = np.zeros(sum(sizes), np.uint8)
        parts = list(zip(changes, np.split(copied, np.cumsum(sizes, dtype=int)), strict=False))
        for change, part in parts:
            if change.source == rank:
                part[:] = np.frombuffer(states[change.kind], np.uint8)
        if copied.size:
            self._world.all_reduce(copied, op="max")
        return [(change, part.tobytes() or None) for change, part in parts if rank in change.ranks]

    def _changes(
        self, kind: int, ranks: list[int], digests: _Integers, are_stale: _Integers
    ) -> Iterator[_Change]:
        """`ranks` drew alike when that was last known. Touches as few of them as it can."""
        stale = [it for it in ranks if are_stale[it]]
        current = [it for it in ranks if not are_stale[it]]
        if not stale or len(set(digests[ranks])) == 1:
            return
        replicas = _grouped(ranks, np.arange(len(digests)) // self._replica_size)
        if len(set(digests[current])) == 1:
            yield _Change(kind, stale, current[0])
        elif current and len(replicas) > 1:
            # They have since drawn different amounts, as for batches of different lengths.
            for some in replicas:
                yield from self._changes(kind, some, digests, are_stale)
        else:
            yield _Change(kind, ranks, None)


def _global_generators(model: nn.Module) -> list[_Generator]:
    def of_torch(find: Callable[[], torch.Generator | None]) -> _Generator:
        return _Generator(
            lambda: (it := find()) and it.get_state().tolist(),
            lambda state: state and (it := find()) and it.set_state(_bytes(state)),
            lambda seed: (it := find()) and it.manual_seed(seed),
        )

    def of_gpu() -> torch.Generator | None:
        return next((torch.cuda.default_generators[it.index] for it in gpus_of(model)), None)

    return [
        of_torch(lambda: torch.default_generator),
        of_torch(of_gpu),
        _Generator(
            lambda: np.random.get_state(legacy=False),
            np.random.set_state,
            lambda seed: np.random.seed(seed % (1 << 32)),
        ),
        _Generator(
            random.getstate, lambda it: random.setstate((it[0], tuple(it[1]), it[2])), random.seed
        ),
    ]


def _bytes(values: list[int]) -> torch.Tensor:
    return torch.tensor(values, dtype=torch.uint8, device="cpu")


def _grouped(ranks: Iterable[int], labels: _Integers) -> list[list[int]]:
    groups = defaultdict(list)
    for rank in ranks:
        groups[labels[rank]].append(int(rank))
    return list(groups.values())


def _digest(data: bytes) -> int:
    """Positive, and fit for an int64."""
    return int.from_bytes(hashlib.sha1(data, usedforsecurity=False).digest()[:7], "little") + 1

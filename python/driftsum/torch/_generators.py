"""Keeps ranks that drew the same random numbers before a fault drawing the same ones after it.

The ranks of a tensor-parallel group must draw the same masks for dropout, or their replicated
weights part. But a replacement's generators start afresh, and a donor's are no substitute for
them, since a script may have seeded each replica apart. It may do so at any line, and nobody can
ask a dead rank. So the ranks tell each other how they stand before and after every body.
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
        # How many notes are in `_marks`. An abort may keep the last one from some ranks.
        self._version = 0
        # Each rank's digests when it first took part. A replacement starts from those again.
        self._first = np.zeros_like(self._marks)
        # The digests at the end of the last body. An abort undoes that body's seeds and draws.
        self._uncommitted: _Integers | None = None
        self.is_stale = comm._joined_late
        """Whether this rank has missed draws that others have made. A commit ends that."""

    def state_dict(self) -> list[Any]:
        tables = torch.from_numpy(np.stack([self._marks, self._first]))
        return [self._world.rank, self._version, tables]

    def load_state_dict(self, state: list[Any]) -> None:
        donor, self._version, tables = state
        self._marks, self._first = tables.numpy().copy()
        self.is_stale |= donor != self._world.rank

    def note_start(self) -> None:
        """All ranks of an attempt call it before the body, unless they `align`."""
        self._note(self._gather())

    def note_end(self) -> None:
        """All ranks of an attempt call it before they vote, so no commit has an unknown seed."""
        self._uncommitted = self._gather()

    def note_commit(self) -> None:
        self._note(self._uncommitted)
        self.is_stale = False

    def align(self, iteration: int) -> None:
        """As `note_start`, but also brings stale ranks back in step, if there are any."""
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

    def _states(self) -> list[bytes]:
        return [json.dumps(it.get(), default=np.ndarray.tolist).encode() for it in self._kinds]

    def _gather(self) -> _Integers | None:
        """Every rank's digests, and 0 for one that is out. None after an abort."""
        digests = np.zeros_like(self._marks)
        digests[self._world.rank] = [*map(_digest, self._states())]
        try:
            self._world.all_reduce(digests, op="max")
        except (driftsum.Aborted, driftsum.AgentLost):
            return None
        return digests

    def _note(self, digests: _Integers | None) -> None:
        if digests is not None:
            kinds = zip(self._marks.T, digests.T, strict=True)
            self._marks = np.stack([_renewed(*it, self._replica_size) for it in kinds], axis=1)
            self._version += 1

    def _exchange(self) -> list[tuple[_Change, bytes | None]]:
        """This rank's changes, each with the state that it copies."""
        rank = self._world.rank
        states = self._states()
        # Ranks that were cut off by an abort may know older marks, so those are agreed on too.
        self._world.all_reduce(newest := np.array([self._version], np.int64), op="max")
        table = np.zeros((5, *self._marks.shape), np.int64)
        marks, first, digests, lengths, are_stale = table
        marks[:] = self._marks if self._version == newest[0] else 0
        first[:], are_stale[rank] = self._first, self.is_stale
        digests[rank], lengths[rank] = [*map(_digest, states)], [*map(len, states)]
        self._world.all_reduce(table, op="max")

        for late, kind in np.argwhere((marks == 0) & (digests != 0)):
            # It takes part for the first time, and belongs with those that began as it does.
            theirs = set(marks[first[:, kind] == digests[late, kind], kind])
            marks[late, kind] = theirs.pop() if len(theirs) == 1 else digests[late, kind]
        self._marks, self._first = marks, np.where(first, first, digests)
        self._version = int(newest[0]) + 1
        if not are_stale.any():
            self._note(digests)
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
        if not stale:
            return
        if len(set(digests[ranks])) == 1:
            if not current and self._would_repeat_others(kind, ranks, digests[ranks[0]]):
                yield _Change(kind, ranks, None)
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

    def _would_repeat_others(self, kind: int, ranks: list[int], digest: int) -> bool:
        """Whether `ranks` are back at a first state that they shared with ranks now apart."""
        marks, began_so = self._marks[:, kind], self._first[:, kind] == digest
        own = marks[ranks[0]]
        return bool(own != digest and began_so[ranks].all() and (marks[began_so] != own).any())


def _renewed(marks: _Integers, digests: _Integers, replica_size: int) -> _Integers:
    """One kind's marks, once the ranks that are present have told their digests.

    A rank that is out stays with those that it was alike with. If they have parted, it is taken to
    be alike only with those of its own replica.
    """
    renewed, is_out = np.where(digests, digests, marks), digests == 0
    for mark in np.intersect1d(marks[is_out], marks[~is_out]):
        theirs = np.unique(digests[~is_out & (marks == mark)])
        for rank in np.flatnonzero(is_out & (marks == mark)):
            alone = _digest(f"{mark} {rank // replica_size}".encode())
            renewed[rank] = theirs[0] if len(theirs) == 1 else alone
    return renewed


def _global_generators(model: nn.Module) -> list[_Generator]:
    def of_torch(find: Callable[[], torch.Generator | None]) -> _Generator:
        return _Generator(
            lambda: (it := find()) and it.get_state().numpy().tobytes().hex(),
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


def _bytes(digits: str) -> torch.Tensor:
    return torch.from_numpy(np.frombuffer(bytearray.fromhex(digits), np.uint8))


def _grouped(ranks: Iterable[int], labels: _Integers) -> list[list[int]]:
    groups = defaultdict(list)
    for rank in ranks:
        groups[labels[rank]].append(int(rank))
    return list(groups.values())


def _digest(data: bytes) -> int:
    """Positive, and fit for an int64."""
    return int.from_bytes(hashlib.sha1(data, usedforsecurity=False).digest()[:7], "little") + 1

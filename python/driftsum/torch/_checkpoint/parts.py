"""Takes the steps of PyTorch's `save` with no collective.

There the ranks first agree on who writes what. Here each writes whatever it can't show to be
another's, and says what that was. The first rank then joins these parts.
"""

import copy
import dataclasses
import os
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from torch import Tensor
from torch.distributed.checkpoint._storage_utils import _storage_setup
from torch.distributed.checkpoint.default_planner import DefaultSavePlanner
from torch.distributed.checkpoint.metadata import Metadata, MetadataIndex
from torch.distributed.checkpoint.planner import SavePlan
from torch.distributed.checkpoint.storage import WriteResult
from torch.distributed.tensor import DTensor

from driftsum.torch._checkpoint.contents import Contents, Key
from driftsum.torch._state.carried import local

_MOST_THREADS, _BYTES_A_THREAD = 8, 16 << 20

Offer = dict[MetadataIndex, bytes]
"""What the first rank writes, with the mark of each item. Other ranks leave out their copies."""


class Written(NamedTuple):
    """One rank's word on its files."""

    plan: SavePlan
    results: list[WriteResult]
    keys: dict[str, Key]
    """The entry that each name of the plan belongs to."""
    marks: dict[Key, bytes]
    prefixes: dict[Key, str]


class Part:
    """What one rank has to save."""

    def __init__(self, contents: Contents, shard: int, size: int) -> None:
        self._shard, self._size, self._entries = shard, size, contents.entries()
        self._marks = contents.marks(self._entries)
        self._prefixes = {key: contents.prefix(self._entries[key]) for key in self._marks}
        self._planner = DefaultSavePlanner()
        self._planner.set_up_planner(_nested(self._entries), is_coordinator=True)
        self._plan = self._planner.create_local_plan()
        # PyTorch takes some entries apart, such as the optimizer's list of groups.
        self._keys = {
            name: next(path[:end] for end in range(len(path), 0, -1) if path[:end] in self._entries)
            for name, path in self._plan.planner_data.items()
        }

    def offer(self) -> Offer:
        return {it.index: self._marks[self._keys[it.index.fqn]] for it in self._plan.items}

    def write(self, subfolder: str, firsts: Offer) -> Written:
        """Returns once the files are on the disk."""
        copies = {key for key, it in self._entries.items() if _has_earlier_copy(it, self._size)}
        items = [it for it in self._plan.items if self._keys[it.index.fqn] not in copies]
        equal = dict(firsts.items() & self.offer().items()) if firsts else {}
        own = [it for it in items if it.index not in equal]
        writer: Any = _storage_setup(None, subfolder, reader=False)
        tensors = [it for it in self._entries.values() if isinstance(it, Tensor)]
        # With one thread PyTorch overlaps a GPU's copies with the writing, on the right stream.
        if all(local(it).is_cpu for it in tensors):
            wanted = sum(it.tensor_storage_size() or 0 for it in own) // _BYTES_A_THREAD
            writer.thread_count = max(1, min(wanted, _MOST_THREADS, len(os.sched_getaffinity(0))))
        # The files are named by the plan's position.
        plan = writer.prepare_global_plan([SavePlan(own)] * (self._shard + 1))[-1]
        results = writer.write_data(plan, self._planner).wait()
        plan = dataclasses.replace(self._plan, items=items)
        return Written(plan, results, self._keys, self._marks, self._prefixes)


def join(subfolder: str, parts: Sequence[Written]) -> Metadata:
    """Makes `subfolder` a checkpoint. Entries that differ between the ranks get their prefixes."""
    first: dict[Key, bytes] = {}
    marks = [mark for part in parts for mark in part.marks.items()]
    clashes = {key for key, mark in marks if first.setdefault(key, mark) != mark}
    plans, results = [], dict[MetadataIndex, WriteResult]()
    for part in parts:
        paths = {
            name: (part.prefixes[part.keys[name]], *path) if part.keys[name] in clashes else path
            for name, path in part.plan.planner_data.items()
        }
        names = {name: ".".join(map(str, path)) for name, path in paths.items()}
        rename, items = _renamer(names), part.plan.items
        places = {it.index: it for it in (*parts[0].results, *part.results)}
        for result in (rename(places[it.index]) for it in items):
            results.setdefault(result.index, result)
        named_paths = {names[name]: path for name, path in paths.items()}
        plans.append(SavePlan([rename(it) for it in items], planner_data=named_paths))
    metadata = DefaultSavePlanner().create_global_plan(plans)[1]
    # Several entries may lie in one place, and publishing changes each entry's.
    apart = [
        dataclasses.replace(it, storage_data=copy.copy(it.storage_data)) for it in results.values()
    ]
    writer: Any = _storage_setup(None, subfolder, reader=False)
    writer.finish(metadata, [apart])
    return metadata


def _renamer(names: dict[str, str]) -> Callable[[Any], Any]:
    def rename(item: Any) -> Any:
        return dataclasses.replace(
            item, index=MetadataIndex(names[item.index.fqn], item.index.offset)
        )

    return rename


def _nested(entries: dict[Key, Any]) -> dict[str, Any]:
    root: dict[str, Any] = {}
    for (*parents, last), entry in entries.items():
        branch = root
        for name in parents:
            branch = branch.setdefault(name, {})
        branch[last] = entry
    return root


def _has_earlier_copy(entry: object, size: int) -> bool:
    """Whether an earlier rank of this replica has the same part of a sharded tensor."""
    if not isinstance(entry, DTensor) or not (place := entry.device_mesh.get_coordinate()):
        return False
    replicas = entry.device_mesh.mesh // size
    return any(
        replicas[(*place[:axis], place[axis] - 1, *place[axis + 1 :])] == replicas[tuple(place)]
        for axis, placement in enumerate(entry.placements)
        if placement.is_replicate() and place[axis]
    )

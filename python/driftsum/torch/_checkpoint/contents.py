"""What a checkpoint holds, and how a job gets that back exactly.

"model" and "optimizer" are as PyTorch's `get_state_dict` has them, so other programs can read them.
"driftsum" is the tree of the whole state with its tensors emptied. Loading follows that, since a
fresh optimizer doesn't show which tensors a trained one has, or of which types.

PyTorch takes entries with one name for copies, and keeps one. So an entry that differs between the
ranks of a replica, as in the stages of a pipeline, goes under a prefix such as "shard3of8".
"""

import contextlib
import dataclasses
import hashlib
import io
import pickle
import re
import warnings
import weakref
from collections.abc import Callable, Iterator, Sequence
from typing import Any, cast

import torch
import torch.distributed.checkpoint as dcp
from torch import Tensor, nn
from torch.distributed.checkpoint.state_dict import (
    get_model_state_dict,
    get_state_dict,
    set_model_state_dict,
    set_state_dict,
)
from torch.distributed.tensor import DTensor
from torch.nn.parallel import DistributedDataParallel
from torch.optim import Optimizer
from torch.utils._pytree import (
    KeyPath,
    tree_flatten_with_path,
    tree_leaves,
    tree_map_only,
    tree_map_with_path,
)

import driftsum
from driftsum.torch._backend.memory import as_bytes
from driftsum.torch._checkpoint import integrity
from driftsum.torch._checkpoint.folder import Folder, reader_of
from driftsum.torch._checkpoint.modes import SavedModes
from driftsum.torch._state.carried import (
    Buffers,
    Kind,
    SharedState,
    Stateful,
    StateOf,
    convert,
    groups_of,
    kind_of,
    load_exactly,
    load_unsaved,
    local,
    state_now,
    unsaved,
)

Key = tuple[str, ...]
"""The path to an entry. PyTorch joins it with dots."""

_TREE, _GROUPS = ("driftsum",), ("optimizer", "param_groups")
# What `torch.compile` and activation checkpointing call the module that they wrap.
_WRAPPED = ("_orig_mod", "_checkpoint_wrapped_module")
# The hashes of each module's unsaved buffers when the process's first `Replica` of it was made.
_FIRST_HASHES = weakref.WeakKeyDictionary[nn.Module, dict[str, bytes]]()
# And the kinds of all its tensors.
_FIRST_KINDS = weakref.WeakKeyDictionary[nn.Module, dict[str, Kind]]()
# What the paths of the modules in `state` begin with.
_IN_STATE = "state["


class Contents:
    def __init__(
        self,
        comm: driftsum.Communicator,
        shared: SharedState,
        model: nn.Module,
        optimizer: Optimizer,
        others: Sequence[Stateful],
    ) -> None:
        self._shard, self._size, self._shared = comm.shard, comm.replica_size or 1, shared
        self._model, self._optimizer, self._others = model, optimizer, others
        self.loops = "[]"
        """What the caller knows of the script's loops. A save stores it, and a load replaces it."""
        self.commit: tuple[int, int] | None = None
        """Likewise the job's last commit, which tells two saves of one iteration apart."""
        self.state_of: StateOf = state_now
        roots = {"": model} | {
            f"{_IN_STATE}{at}]": it for at, it in enumerate(others) if isinstance(it, nn.Module)
        }
        self._roots = list(roots.values())
        self._modules = dict(it for path, root in roots.items() for it in _unwrapped(root, path))
        # FSDP2 swaps a module's parameters while it computes. These are the ones that last.
        self._lasting = {path: dict(_own(it)) for path, it in self._modules.items()}
        for path, module in self._modules.items():
            _FIRST_KINDS.setdefault(module, self._kinds(path))
        hashes: dict[nn.Module, dict[str, bytes]]
        hashes = {it: {} for it in self._modules.values() if it not in _FIRST_HASHES}
        for (path, name), buffer in self._unsaved_buffers().items():
            if (module := self._modules[path]) in hashes:
                hashes[module][name] = _hash(buffer)
        _FIRST_HASHES.update(hashes)
        self.modes = SavedModes(self._modules, self._lasting, self._shard, self._size)
        self._versions = self._versions_now()

    def note_modes(self) -> None:
        """After an update or a load."""
        self.modes.note()
        self._versions = self._versions_now()

    @property
    def is_edited(self) -> bool:
        """Whether the script has written to a parameter since then."""
        return self._versions != self._versions_now()

    def _versions_now(self) -> list[int]:
        parameters = (it for own in self._lasting.values() for it in own.values())
        return [it._version for it in parameters if not it.is_inference()]

    def entries(self) -> dict[Key, Any]:
        """All that this rank has to save."""
        layouts: dict[Key, Any] = {}
        entries: dict[Key, Any] = {}

        def take_out(path: KeyPath, leaf: Any) -> object:
            # A sparse tensor stays in the tree.
            if not isinstance(leaf, Tensor) or leaf.layout != torch.strided:
                return leaf
            key = _key(path)
            entries[key], layouts[key] = leaf, (leaf.device.type, self._shared.layout(leaf))
            if isinstance(leaf, DTensor):
                return torch.empty(leaf.shape, dtype=leaf.dtype, device="meta")
            return torch.empty_like(leaf, device="meta")

        tree = tree_map_with_path(take_out, states := self._states())
        entries |= dict(_plain_entries(states))
        entries[_TREE] = _pickled([tree, layouts])
        return entries

    def marks(self, entries: dict[Key, Any]) -> dict[Key, bytes]:
        """Two ranks' marks are equal if their entries are copies, or parts of one tensor."""
        return {
            key: _hash(self._holders(it) if isinstance(it, DTensor) else it)
            for key, it in (entries.items() if self._size > 1 else ())
        }

    def prefix(self, entry: object) -> str:
        """What its name begins with if it differs between the ranks."""
        return f"shard{self._holders(entry)[0]}of{self._size}"

    def iteration_in(self, folder: Folder) -> int:
        """The first of `others` is the count of updates."""
        return int(self._tree_of(folder, reader_of(folder))[0]["state"][0])

    def load(self, folder: Folder, changing: contextlib.AbstractContextManager[None]) -> None:
        """Each rank reads its own parts, with no collective. It writes only within `changing`."""
        reader = reader_of(folder)
        if "rest" in reader.read_metadata().state_dict_metadata:
            return self._load_without_tree(folder, reader, changing)
        (tree, layouts), now = self._tree_of(folder, reader), self._states()
        self._check_fit(tree, now, folder)
        self.modes.correct(tree["modes"], folder, reader.read_metadata())
        live, parameters = _leaves(now), self._parameters()

        def room(key: Key, empty: Tensor) -> Tensor:
            """It is sharded as this job's tensors are, which may be otherwise than the writer's."""
            like = live.get(key)
            if key[:2] == ("optimizer", "state") and empty.ndim:
                like = parameters.get(key[2])
            if isinstance(like, Tensor) and like.shape == empty.shape:
                keeps_type = like.dtype == empty.dtype or not tree.get("kinds")
                if key[0] == "model" and keeps_type:
                    return like
                return torch.empty_like(like, dtype=empty.dtype)
            return self._allocate(empty, *layouts[key])

        rooms = {key: room(key, it) for key, it in _leaves(tree).items() if key in layouts}
        read = self._checked(folder, reader, rooms)
        with changing:
            tensors = read()
            self._set(tree_map_with_path(lambda path, it: tensors.get(_key(path), it), tree), now)

    def _tree_of(self, folder: Folder, reader: Any) -> Any:
        saved = reader.read_metadata().state_dict_metadata
        sizes = {int(it[1]) for name in saved if (it := re.match(r"shard\d+of(\d+)\.", name))}
        if sizes - {self._size}:
            raise driftsum.ConfigError(
                f"each rank has state of its own in {folder}, so it needs replica_size={min(sizes)}"
            )
        # PyTorch unpickles `.metadata`, so a checkpoint is trusted anyway.
        return pickle.loads(self._checked(folder, reader, {_TREE: b""})()[_TREE])

    def _checked(
        self, folder: Folder, reader: Any, entries: dict[Key, Any]
    ) -> Callable[[], dict[Key, Any]]:
        """Gives a function that reads these entries, once they are known to be sound."""
        saved = (metadata := reader.read_metadata()).state_dict_metadata
        own = {key: ".".join((self.prefix(it), *key)) for key, it in entries.items()}
        names = {key: name if name in saved else ".".join(key) for key, name in own.items()}
        integrity.check(folder, metadata, flat := {names[key]: it for key, it in entries.items()})

        def read() -> dict[Key, Any]:
            _read(flat, reader)
            return {key: flat[name] for key, name in names.items()}

        return read

    def _states(self) -> dict[str, Any]:
        # PyTorch's `get_optimizer_state_dict` would step an optimizer that has no state yet.
        moments = self._optimizer.state_dict()
        if _is_usual(moments):
            numbers = [it for group in moments["param_groups"] for it in group["params"]]
            moments = _renamed(moments, dict(zip(numbers, self._parameters(), strict=True)))
        buffers, attributes = self._unsaved_buffers(), unsaved(self._modules)[1]
        changed = {at: it for at, it in buffers.items() if self._has_changed(at, it)}
        return {
            "model": get_model_state_dict(self._model),
            "optimizer": moments,
            "state": [self.state_of(other) for other in self._others],
            "buffers": changed,
            "built": {at: it for at, it in buffers.items() if at not in changed},
            "attributes": {path: {"changed": it} for path, it in attributes.items()},
            "own": self._shared.own.state_dict() if self._shared.own else [],
            "modes": self.modes.guess(),
            # A tensor's type, too, is the script's to choose until training changes it.
            "kinds": {
                (path, name): kind
                for path, module in self._modules.items()
                for name, kind in self._kinds(path).items()
                if kind != _FIRST_KINDS[module].get(name, kind)
            },
            "loops": self.loops,
            "commit": self.commit,
        }

    def _saved_tensors(self, path: str) -> dict[str, Tensor]:
        module = self._modules[path]
        buffers, left_out = module.named_buffers(recurse=False), module._non_persistent_buffers_set
        return self._lasting[path] | {name: it for name, it in buffers if name not in left_out}

    def _kinds(self, path: str) -> dict[str, Kind]:
        return {name: kind_of(it) for name, it in self._saved_tensors(path).items()}

    def _has_changed(self, at: tuple[str, str], buffer: Tensor | None) -> bool:
        return _hash(buffer) != _FIRST_HASHES[self._modules[at[0]]].get(at[1])

    def _check_fit(self, tree: dict[str, Any], now: dict[str, Any], folder: Folder) -> None:
        def outline(state: dict[str, Any]) -> dict[str, object]:
            groups = state["optimizer"]["param_groups"] if _is_usual(state["optimizer"]) else ()
            return {
                "the number of parts in `state`": len(state["state"]) - 1,
                **{f"group {at}": sorted(it["params"]) for at, it in enumerate(groups)},
                **dict.fromkeys(state["model"], True),
            }

        theirs, ours = outline(tree), outline(now)
        for name in theirs | ours:
            if theirs.get(name) != ours.get(name):
                raise driftsum.ConfigError(
                    f"{folder} is of another model, optimizer or `state`: they differ in {name}"
                )

    def _set(self, tree: dict[str, Any], now: dict[str, Any]) -> None:
        self.loops, self.commit = tree.get("loops", "[]"), tree.get("commit")
        kinds = tree.get("kinds", {})
        for root in self._roots if kinds else ():
            own = {
                (at, name): it
                for at in self._modules
                for name, it in self._saved_tensors(at).items()
            }
            convert(root, [(own[at], kind) for at, kind in kinds.items() if at in own])
        now["model"].update(tree["model"])
        set_model_state_dict(self._model, now["model"])
        if _is_usual(moments := tree["optimizer"]):
            groups = moments["param_groups"], now["optimizer"]["param_groups"]
            for theirs, ours in zip(*groups, strict=True):
                theirs["params"] = ours["params"]
            moments = _renamed(moments, {name: at for at, name in enumerate(self._parameters())})
        load_exactly(self._optimizer, moments)
        for other, state in zip(self._others, tree["state"], strict=True):
            load_exactly(other, state)
        # A buffer that isn't persistent is the script's to build, until training changes it.
        built = {at: it for at, it in tree.get("built", {}).items() if at not in now["built"]}
        attributes = {path: it["changed"] for path, it in tree.get("attributes", {}).items()}
        existing = {*tree["buffers"], *tree.get("built", unsaved(self._modules)[0])}
        # Before "built", a checkpoint named the buffers that were gone.
        for path, it in tree.get("deleted", {}).items():
            existing -= {(path, name) for name in it["names"]}
            attributes[path] = it["changed"]
        # Format 1 says nothing of the modules in `state`.
        described = {
            path: it
            for path, it in self._modules.items()
            if path in tree["modes"] or not path.startswith(_IN_STATE)
        }
        load_unsaved(described, built | tree["buffers"], attributes, existing)
        if self._shared.own:
            self._shared.own.load_state_dict(tree.get("own", []))
        for path, module in self._modules.items():
            module.training, trained = tree["modes"].get(path, (module.training, {}))
            for name, parameter in _own(module):
                parameter.requires_grad_(trained.get(name, parameter.requires_grad))
        self.note_modes()

    def _load_without_tree(
        self, folder: Folder, reader: Any, changing: contextlib.AbstractContextManager[None]
    ) -> None:
        """Reads a checkpoint of the oldest kind, whose "rest" is all of `state`."""
        weights, moments = get_state_dict(self._model, self._optimizer)
        state: dict[str, Any] = {"model": weights, "optimizer": moments, "rest": b""}
        integrity.check(folder, reader.read_metadata(), state)
        keeping_types = getattr(torch.optim, "preserve_state_dtype_on_load", contextlib.nullcontext)
        with changing:
            _read(state, reader)
            with keeping_types():
                set_state_dict(
                    self._model, self._optimizer, model_state_dict=weights, optim_state_dict=moments
                )
            rest = torch.load(io.BytesIO(state["rest"]), weights_only=False)
            for other, saved in zip(self._others, rest, strict=True):
                load_exactly(other, saved)
            self.loops, self.commit = "[]", None

    def _parameters(self) -> dict[str, Tensor]:
        """The optimizer's, in its order, by the names that they have without wrappers."""
        names: dict[int, str] = {}
        for path, module in self._modules.items():
            for name, parameter in (*self._lasting[path].items(), *_own(module)):
                names.setdefault(id(parameter), f"{path}.{name}".removeprefix("."))
        listed = [it for group in groups_of(self._optimizer) for it in group["params"]]
        return {names.get(id(it), f"unnamed{index}"): it for index, it in enumerate(listed)}

    def _unsaved_buffers(self) -> Buffers:
        buffers = unsaved(self._modules)[0]
        return {at: it for at, it in buffers.items() if it is None or not it.is_meta}

    def _allocate(self, empty: Tensor, device_type: str, layout: list[Any] | None) -> Tensor:
        if layout:
            return self._shared.allocate(empty, layout)
        devices = (it.device for it in self._model.parameters() if it.device.type == device_type)
        return torch.empty_like(empty, device=next(devices, "cpu"))

    def _holders(self, entry: object) -> list[int]:
        """The shards that hold it between them."""
        if not isinstance(entry, DTensor):
            return [self._shard]
        return sorted(set((entry.device_mesh.mesh % self._size).flatten().tolist()))


def _unwrapped(module: nn.Module, path: str = "") -> Iterator[tuple[str, nn.Module]]:
    """As `named_modules`, but each wrapper gives way to the module in it."""
    children = dict(module.named_children())
    inner = ("module",) if isinstance(module, DistributedDataParallel) else _WRAPPED
    for name in children.keys() & inner:
        yield from _unwrapped(children[name], path)
        return
    yield path, module
    for name, child in children.items():
        yield from _unwrapped(child, f"{path}.{name}".removeprefix("."))


def _own(module: nn.Module) -> Iterator[tuple[str, Tensor]]:
    return ((name, it) for name, it in module._parameters.items() if it is not None)


def _is_usual(moments: dict[str, Any]) -> bool:
    """A framework's wrapper of several optimizers may have a `state_dict` of its own kind."""
    return {"state", "param_groups"} <= set(moments)


def _renamed(moments: dict[str, Any], names: dict[Any, Any]) -> dict[str, Any]:
    return moments | {
        "state": {names.get(key, key): it for key, it in moments["state"].items()},
        "param_groups": [
            group | {"params": [names[it] for it in group["params"]]}
            for group in moments["param_groups"]
        ],
    }


def _plain_entries(tree: dict[str, Any]) -> Iterator[tuple[Key, Any]]:
    """What other programs expect beside the tensors. We read it from the tree."""
    found: dict[Key, Any] = {("model", name): it for name, it in tree["model"].items()}
    if _is_usual(tree["optimizer"]):
        yield _GROUPS, tree["optimizer"]["param_groups"]
        for name, values in tree["optimizer"]["state"].items():
            for key, value in values.items() if isinstance(values, dict) else ():
                found["optimizer", "state", str(name), str(key)] = value
    for key, value in found.items():
        if not any(isinstance(it, Tensor) for it in tree_leaves(value)):
            yield key, value


def _read(state: dict[str, Any], reader: Any) -> None:
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "torch.distributed is disabled")
        dcp.load(state, storage_reader=reader, no_dist=True)  # type: ignore[attr-defined]


def _key(path: KeyPath) -> Key:
    # A step is a dict's key, a list's index or an attribute's name.
    steps = [getattr(it, dataclasses.fields(cast(Any, it))[0].name) for it in path]
    if tuple(steps[:2]) == _GROUPS:
        # Such as a learning rate that is a tensor. The groups are also one entry, as a whole.
        return "settings", *map(str, steps[2:])
    if steps[0] in ("model", "optimizer"):
        return tuple(map(str, steps))
    # The user's keys may be anything: 1 beside "1", or "a.b" beside "a" with a "b" in it.
    return steps[0], *(repr(it).replace("%", "%25").replace(".", "%2E") for it in steps[1:])


def _leaves(tree: object) -> dict[Key, Any]:
    return {_key(path): leaf for path, leaf in tree_flatten_with_path(tree)[0]}


def _pickled(thing: object) -> bytes:
    """Equal things give equal bytes, whichever of their parts are one and the same object."""
    pickler = pickle.Pickler(data := io.BytesIO())
    pickler.fast = True
    pickler.dump(thing)
    return data.getvalue()


def _hash(thing: object) -> bytes:
    if not isinstance(thing, Tensor):
        return hashlib.sha1(
            _pickled(tree_map_only(Tensor, _hash, thing)), usedforsecurity=False
        ).digest()
    data = as_bytes(local(thing).to_dense().cpu().contiguous()).data
    return hashlib.sha1(data, usedforsecurity=False).digest() + _hash([*thing.shape, thing.dtype])

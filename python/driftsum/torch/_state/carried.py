"""The state of a model, its optimizer and the like, as Driftsum carries it to a newcomer."""

import copy
import io
import warnings
import weakref
from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from typing import Any, Protocol

import numpy as np
import torch
from torch import Tensor, nn
from torch.distributed import tensor as dtensor
from torch.distributed.tensor import DTensor, Placement, Replicate, Shard
from torch.optim import Optimizer
from torch.utils._pytree import tree_map_only

import driftsum
from driftsum.torch._backend.memory import as_bytes

_MAX_DIMENSIONS = 8
# What NumPy's numbers and arrays are pickled with. A schedule that calls `np.cos` leaves those in
# the optimizer. None of these runs code that a state could choose.
_NUMPY: list[Any] = [
    np.float64(0).__reduce__()[0],
    np.empty(0).__reduce__()[0],
    np.ndarray,
    np.dtype,
]
_NUMPY += {type(np.dtype(code)) for code in "?bhilBHILefdFDU"}
_PLAIN = (type(None), bool, int, float, str, torch.Size, torch.dtype)
_OF_ANY_MODULE = frozenset(vars(nn.Module()))
# Each module's `_attributes` when the process's first `Replica` of it was made.
_BUILT = weakref.WeakKeyDictionary[nn.Module, dict[str, Any]]()
# The modules that had buffers then which aren't persistent.
_OWNERS = weakref.WeakSet[nn.Module]()


class Stateful(Protocol):
    """A model, an optimizer, a learning-rate scheduler, or the like."""

    def state_dict(self) -> Any: ...
    def load_state_dict(self, state: Any, /) -> Any: ...


StateOf = Callable[[Stateful], Any]
"""Gives a part's `state_dict`, as it is now or as it was before the open body."""


def state_now(part: Stateful) -> Any:
    return part.state_dict()


def local(tensor: Tensor) -> Tensor:
    """This rank's part of a tensor, in the same memory."""
    return (tensor._local_tensor if isinstance(tensor, DTensor) else tensor).data


def has_values(part: Tensor) -> bool:
    """FSDP2 and offloading free a tensor's memory, and keep its shape."""
    is_plain = type(part) is Tensor and part.layout == torch.strided and not part.is_meta
    return is_plain and part.untyped_storage().nbytes() > 0


def memory_of(tensors: Iterable[Tensor]) -> set[int]:
    """The addresses of their storages, which views and `detach()` share."""
    parts = (local(it) for it in tensors if not it.is_sparse)
    return {part.untyped_storage().data_ptr() for part in parts if has_values(part)}


def gpus_of(model: nn.Module) -> list[torch.device]:
    """Those with its parameters, and then the current one. None if the process has used none."""
    if not torch.cuda.is_initialized():  # type: ignore[no-untyped-call]
        return []
    found = [it.device for it in model.parameters() if it.is_cuda]
    return list(dict.fromkeys([*found, torch.device("cuda", torch.cuda.current_device())]))


def unpickle(data: bytes, gpu: torch.device | None = None) -> Any:
    """Reads what `torch.save` wrote, if that holds only tensors, numbers and plain containers.

    Tensors from another rank's GPU go to `gpu`.
    """

    def place(storage: Any, device: str) -> Any:
        return storage.cuda(gpu) if gpu and device.startswith("cuda") else None

    with torch.serialization.safe_globals(_NUMPY):
        return torch.load(io.BytesIO(data), place, weights_only=True)


class _WholeModel:
    """A model with what its `state_dict` leaves out, and a newcomer may have otherwise.

    That is its `Modes`, and buffers that aren't persistent, such as rotary tables, with the
    attributes that go with those.
    """

    def __init__(self, model: nn.Module, own: Stateful | None = None) -> None:
        self._model, self._own = model, own
        note_built(model)

    def state_dict(self, state_of: StateOf = state_now) -> list[Any]:
        saved, modules = state_of(self._model), dict(self._model.named_modules())
        versions = getattr(saved, "_metadata", None)
        rows = self._own.state_dict() if self._own else ()
        flags = [*Modes(self._model).flags, {path: _is_metric(it) for path, it in modules.items()}]
        return [saved, versions, *unsaved(modules), flags, *rows]

    def load_state_dict(self, state: list[Any]) -> None:
        saved, versions, buffers, attributes, flags, *rows = state
        if versions is not None:
            saved._metadata = versions
        own = self._model.state_dict()
        pairs = [(it, saved.get(name)) for name, it in own.items() if isinstance(it, Tensor)]
        fitting = [(it, new) for it, new in pairs if getattr(new, "shape", None) == it.shape]
        convert(self._model, [(it, kind_of(new)) for it, new in fitting])
        self._model.load_state_dict(saved)
        load_unsaved(dict(self._model.named_modules()), buffers, attributes, buffers)
        Modes(self._model).set([self._by_path(flags[0], *flags[2:]), flags[1]])
        if self._own:
            self._own.load_state_dict(rows)

    def _by_path(self, modes: list[bool], paths: dict[str, bool] | None = None) -> list[bool]:
        """Training may add a metric. To lack any other module could change the gradients.

        `paths` says which of the job's modules are metrics. Files of format 1 have none.
        """
        modules = dict(self._model.named_modules())
        if paths is None or len(paths) == len(modules):
            return modes
        for path in sorted(paths.keys() ^ modules.keys()):
            if not (paths.get(path) or _is_metric(modules.get(path))):
                raise ValueError(f"only one of the two models has the module {path}")
        theirs = dict(zip(paths, modes, strict=True))
        return [theirs.get(path, it.training) for path, it in modules.items()]


def _is_metric(module: nn.Module | None) -> bool:
    return any(it.__module__.startswith("torchmetrics.") for it in type(module).__mro__)


class SharedState:
    """Gives the parts' `state_dict`s as arrays over the tensors' own memory, and takes them back.

    A sharded tensor travels as its local part. Its mesh and placements travel as indices into
    lists that every rank makes alike, since the newcomer's mesh is another object.
    """

    def __init__(self, model: nn.Module, others: Sequence[Stateful]) -> None:
        self._model = model
        self.own: Stateful | None = None
        self._parts: list[Stateful] = [
            _WholeModel(it) if isinstance(it, nn.Module) else it for it in (model, *others)
        ]
        sharded = [it for it in (*model.parameters(), *model.buffers()) if isinstance(it, DTensor)]
        self._meshes = list(dict.fromkeys(tensor.device_mesh for tensor in sharded))
        self._placements: list[Placement] = [Replicate(), *map(Shard, range(_MAX_DIMENSIONS))]
        self._placements += dict.fromkeys(it for tensor in sharded for it in tensor.placements)

    def carry_own(self, own: Stateful) -> None:
        """`own` is loaded after the model, and gives that this replica's own buffers back."""
        self.own, self._parts[0] = own, _WholeModel(self._model, own)

    def save(self, state_of: StateOf = state_now, but: Sequence[Tensor] = ()) -> list[Any]:
        """The tree with every tensor emptied, and each tensor's device, layout and bytes.

        Those in `but` travel as their index there, for a rank that has the same values already.
        """
        places, arrays = list[Any](), list[Any]()
        known = {_memory(it): at for at, it in enumerate(but) if has_values(local(it))}
        self._finish_kernels()

        def take_out(tensor: Tensor) -> Tensor:
            # A sparse tensor travels in the tree.
            if tensor.layout != torch.strided:
                return tensor
            at = known.get(_memory(tensor)) if known and has_values(local(tensor)) else None
            place = tensor.device.type, self.layout(tensor), _part_of(tensor)
            places.append(place if at is None else at)
            arrays.append(as_bytes(local(tensor).cpu().contiguous()) if at is None else None)
            return torch.empty_like(local(tensor), device="meta")

        states = [
            it.state_dict(state_of) if isinstance(it, _WholeModel) else state_of(it)
            for it in self._parts
        ]
        torch.save(tree_map_only(Tensor, take_out, states), tree := io.BytesIO())
        return [tree.getvalue(), places, arrays]

    def load(self, saved: list[Any], own: Sequence[Tensor] = ()) -> None:
        """`own` are this rank's tensors for those that `save` has left out."""
        tree, places, arrays = saved
        contents = zip(places, arrays, strict=True)
        self._finish_kernels()
        gpu = next(iter(gpus_of(self._model)), "cuda")

        def put_back(empty: Tensor) -> Tensor:
            if empty.layout != torch.strided:
                return empty
            place, array = next(contents)
            if array is None:
                return own[int(place)].detach()
            # Files of format 1 don't say which part of the tensor they hold.
            device, layout, *held = place
            # PyTorch can't view an empty tensor as another type.
            flat = torch.from_numpy(array).view(empty.dtype) if array.size else None
            part = torch.empty_like(empty, device="cpu") if flat is None else flat.view(empty.shape)
            if device != "cpu" or part.stride() != empty.stride():
                part = torch.empty_like(empty, device=gpu if device == "cuda" else device).copy_(
                    part
                )
            tensor = self._distribute(part, *layout) if layout else part
            if held and held[0] != _part_of(tensor):
                raise ValueError(
                    f"it has the part {held[0]} of a tensor, as (index, count) on each sharded "
                    f"dimension of the mesh, and this rank holds {_part_of(tensor)}"
                )
            return tensor

        try:
            for part, state in zip(self._parts, unpickle(tree), strict=True):
                load_exactly(part, tree_map_only(Tensor, put_back, state))
        except (RuntimeError, ValueError, LookupError) as error:
            raise driftsum.Mismatch(
                "the job's state does not fit this rank. Give every replica the same model, mesh, "
                f"optimizer and `state`. The cause: {error}"
            ) from error

    def _finish_kernels(self) -> None:
        """The last update may still be running, on a stream of the script's own."""
        for gpu in gpus_of(self._model):
            torch.cuda.synchronize(gpu)

    def allocate(self, like: Tensor, layout: list[Any]) -> Tensor:
        """Room for a sharded tensor, whose whole has the shape and the type of `like`."""
        mesh, placed = self._meshes[layout[0]], [self._placements[index] for index in layout[1]]
        return dtensor.empty(like.shape, dtype=like.dtype, device_mesh=mesh, placements=placed)

    def layout(self, tensor: Tensor) -> list[Any] | None:
        if not isinstance(tensor, DTensor):
            return None
        try:
            mesh = self._meshes.index(tensor.device_mesh)
            placements = [self._placements.index(it) for it in tensor.placements]
        except ValueError:
            raise NotImplementedError(
                f"Replica can't carry state that is placed {tensor.placements} on "
                f"{tensor.device_mesh}, unlike any of the model's tensors"
            ) from None
        return [mesh, placements, tuple(tensor.shape), tensor.stride()]

    def _distribute(
        self,
        part: Tensor,
        mesh: int,
        placements: list[int],
        shape: tuple[int, ...],
        stride: tuple[int, ...],
    ) -> DTensor:
        placed = [self._placements[index] for index in placements]
        return DTensor.from_local(
            part, self._meshes[mesh], placed, shape=torch.Size(shape), stride=stride
        )


def _memory(tensor: Tensor) -> object:
    part = local(tensor)
    return type(tensor.data), part.device, part.data_ptr(), part.dtype, part.shape, part.stride()


def _part_of(tensor: Tensor) -> list[tuple[int, int]]:
    if not isinstance(tensor, DTensor) or not (place := tensor.device_mesh.get_coordinate()):
        return []
    dimensions = zip(place, tensor.device_mesh.shape, tensor.placements, strict=True)
    return [
        (index, count)
        for index, count, placed in dimensions
        if not (placed.is_replicate() or placed.is_partial())
    ]


Kind = tuple[torch.dtype, tuple[int, ...] | None]
"""What `Module.to` changes, besides the device: the type, and the strides of a memory format."""


def kind_of(tensor: Tensor) -> Kind:
    has_format = type(tensor.data) is Tensor and tensor.ndim >= 4 and has_values(tensor.data)
    return tensor.dtype, torch.empty_like(tensor, device="meta").stride() if has_format else None


def convert(model: nn.Module, wanted: Iterable[tuple[Tensor, Kind]]) -> None:
    """Repeats the job's `to()`, for these tensors. To copy into them would cast its values."""
    kinds = {
        local(it).data_ptr(): kind
        for it, kind in wanted
        if kind_of(it) != kind and has_values(local(it))
    }

    def converted(tensor: Tensor) -> Tensor:
        if not (has_values(local(tensor)) and (kind := kinds.get(local(tensor).data_ptr()))):
            return tensor
        # No new tensor may get its address while others have yet to be looked up.
        old.append(local(tensor))
        if kind[1] is None:
            return tensor.to(kind[0])
        return tensor.new_empty_strided(tensor.shape, kind[1], dtype=kind[0]).copy_(tensor)

    old: list[Tensor] = []
    if kinds:
        model.zero_grad()
        model._apply(converted)  # type: ignore[no-untyped-call]


def load_exactly(part: Stateful, state: Any) -> None:
    """`part.load_state_dict(state)`, without three liberties that an optimizer's takes.

    It casts the state to the parameters' types, which would round float32 master weights. It
    replaces the dicts in `param_groups`, through which a script may be setting the learning rate.
    And it replaces every tensor, while a CUDA graph of its step would go on using the old ones.
    """
    if not (isinstance(part, Optimizer) and {"state", "param_groups"} <= set(state)):
        part.load_state_dict(state)
        return
    groups = part.param_groups
    parameters = [parameter for group in groups for parameter in group["params"]]
    before = [dict(table) for table in _tables(part, parameters)]
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Optimizer.load_state_dict currently casts")
        part.load_state_dict(state)
    for group, loaded in zip(groups, [dict(it) for it in part.param_groups], strict=True):
        group.clear()
        group.update(loaded)
    part.param_groups = groups
    for index, values in state["state"].items():
        if isinstance(index, int):
            part.state[parameters[index]].update(values)
    _move_into(before, _tables(part, parameters), parameters)


def _tables(optimizer: Optimizer, parameters: list[Tensor]) -> list[dict[str, Any]]:
    return [*optimizer.param_groups, *(optimizer.state.get(it, {}) for it in parameters)]


def _move_into(
    before: list[dict[str, Any]], after: list[dict[str, Any]], parameters: list[Tensor]
) -> None:
    """Puts the values of `after` into the tensors that its tables had `before`, where they fit."""
    # One tensor may have had several places, which need not all get the same value.
    settled = {local(it).data_ptr() for it in parameters}
    for old_table, table in zip(before, after, strict=True):
        for name, old in old_table.items():
            if (form := _form(old)) is None or form != _form(table.get(name)):
                continue
            # An expanded tensor can't be written to.
            if local(old).data_ptr() not in settled and 0 not in local(old).stride():
                settled.add(local(old).data_ptr())
                local(old).copy_(local(table[name]))
            elif not torch.equal(local(old), local(table[name])):
                continue
            table[name] = old


def _form(value: object) -> object:
    if not isinstance(value, Tensor) or value.layout != torch.strided:
        return None
    placements = getattr(value, "placements", None)
    # A view of a larger tensor travels without its gaps.
    strides = torch.empty_like(local(value), device="meta").stride()
    return type(value), value.device, value.dtype, value.shape, strides, placements


class Modes:
    """Which modules train and which parameters are frozen. A `state_dict` has neither."""

    def __init__(self, model: nn.Module) -> None:
        self._modules, self._parameters = list(model.modules()), list(model.parameters())
        self._note()

    def as_now(self) -> "Modes":
        """Of the same parameters, even if FSDP2 has swapped them for gathered ones since."""
        (now := copy.copy(self))._note()
        return now

    def _note(self) -> None:
        self.flags = [
            [it.training for it in self._modules],
            [it.requires_grad for it in self._parameters],
        ]

    def restore(self) -> None:
        self.set(self.flags)

    def set(self, flags: list[list[bool]]) -> None:
        """Takes the `flags` of a model like this one."""
        for module, is_training in zip(self._modules, flags[0], strict=True):
            module.training = is_training
        for parameter, is_trained in zip(self._parameters, flags[1], strict=True):
            parameter.requires_grad_(is_trained)


def groups_of(optimizer: Optimizer) -> list[dict[str, Any]]:
    """A framework's wrapper of several optimizers may have no groups of its own."""
    return getattr(optimizer, "param_groups", [])


Buffers = dict[tuple[str, str], Tensor | None]
"""Those that aren't persistent, by their module's path and their name."""


def note_built(model: nn.Module) -> None:
    for module in model.modules():
        _BUILT.setdefault(module, _attributes(module))
        if module._non_persistent_buffers_set:
            _OWNERS.add(module)


def unsaved(modules: Mapping[str, nn.Module]) -> tuple[Buffers, dict[str, dict[str, Any]]]:
    """The buffers that aren't persistent, and those attributes of their modules that have changed.

    A module that replaces such a buffer often keeps its length, or a second table, in an attribute.
    """
    owners = {path: it for path, it in modules.items() if _is_owner(it)}
    buffers = {
        (path, name): it._buffers[name]
        for path, it in owners.items()
        for name in sorted(it._non_persistent_buffers_set & it._buffers.keys())
    }
    return buffers, {path: _changed(it) for path, it in owners.items()}


def companions(module: nn.Module) -> dict[str, Any]:
    """The attributes that a heal sets together with this module's buffers."""
    return _attributes(module) if _is_owner(module) else {}


def _is_owner(module: nn.Module) -> bool:
    return bool(module._non_persistent_buffers_set) or module in _OWNERS


def load_unsaved(
    modules: Mapping[str, nn.Module],
    buffers: Buffers,
    attributes: dict[str, dict[str, Any]],
    existing: Container[tuple[str, str]],
) -> None:
    """Takes another process's `unsaved`. Buffers that are not among its `existing` are deleted."""
    for path, module in modules.items():
        if path not in attributes and not module._non_persistent_buffers_set:
            continue
        built = _BUILT.get(module, {})
        for name in _changed(module):
            del vars(module)[name]
        vars(module).update(built | attributes.get(path, {}))
        for name in module._non_persistent_buffers_set & module._buffers.keys():
            if (path, name) not in existing:
                delattr(module, name)
    for (path, name), value in buffers.items():
        if path not in modules:
            continue
        module = modules[path]
        buffer = module._buffers.get(name)
        if (
            buffer is not None
            and value is not None
            and (buffer.shape, buffer.dtype) == (value.shape, value.dtype)
        ):
            write(buffer, local(value))
        else:
            vars(module).pop(name, None)
            module.register_buffer(name, value, persistent=False)


def _changed(module: nn.Module) -> dict[str, Any]:
    built = _BUILT.get(module, {})

    def is_same(now: object, before: object) -> bool:
        return now is before or (_is_plain(now) and repr(now) == repr(before))

    now = _attributes(module)
    return {name: it for name, it in now.items() if not is_same(it, built.get(name, now))}


def _attributes(module: nn.Module) -> dict[str, Any]:
    """Its numbers, strings and tensors, without results of a pass, such as an auxiliary loss."""
    return {
        name: it
        for name, it in vars(module).items()
        if name not in _OF_ANY_MODULE
        and (_is_plain(it) or (isinstance(it, Tensor) and not it.requires_grad))
    }


def _is_plain(value: object) -> bool:
    if type(value) is tuple:
        return all(map(_is_plain, value))
    return type(value) in _PLAIN or isinstance(value, np.number)


def write(tensor: Tensor, value: Tensor) -> None:
    """Sets this rank's part of the tensor, even if that is expanded, which `copy_` refuses."""
    part = local(tensor)
    if part.layout != torch.strided or 0 not in part.stride():
        part.copy_(value)
    elif not part.is_meta and not torch.equal(part, value := value.to(part)):
        distinct = tuple(slice(None if stride else 1) for stride in part.stride())
        if torch.equal(value, value[distinct].expand_as(value)):
            part[distinct].copy_(value[distinct])
        else:
            # Its memory is too small for a value that doesn't repeat.
            (tensor._local_tensor if isinstance(tensor, DTensor) else tensor).data = value.clone()

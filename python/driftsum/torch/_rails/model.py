"""Puts a model's collectives through `RailGroup`s."""

import itertools
import json
import warnings
import zlib
from collections.abc import Iterable, Iterator
from functools import partial
from typing import Any, NamedTuple

import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch._C._distributed_c10d import GradBucket, PrefixStore, Store
from torch.distributed.distributed_c10d import _get_default_store
from torch.distributed.fsdp import FSDPModule
from torch.nn.parallel import DistributedDataParallel

import driftsum
from driftsum._job import _open
from driftsum.torch._backend import communicator
from driftsum.torch._device_backend import ours
from driftsum.torch._rails.group import Control, RailGroup, native_least
from driftsum.torch._rails.layout import Block, connect, find_block
from driftsum.torch._rails.replicas import NativePath, paths, peers_of

_KINDS = {"shard": ("all_gather", "reduce_scatter"), "replicate": ("all_reduce",)}
_numbers = itertools.count()


class Rails:
    """What `balance_rails` has set up for a model."""

    def __init__(self, groups: dict[str, RailGroup], path: NativePath | None, name: str) -> None:
        self._groups, self._path, self._name = groups, path, name

    @property
    def groups(self) -> dict[str, RailGroup]:
        """For each mesh dimension that is on the native library and can be helped, its group."""
        across = self._path.group if self._path else None
        return self._groups | ({self._name: across} if across else {})

    @property
    def slow(self) -> dict[str, list[int]]:
        """For each of those, the rails that have a slow NIC, as in `{"shard": [3]}`."""
        return {name: group.slow for name, group in self.groups.items()}


class _Use(NamedTuple):
    """A DDP module or an FSDP parameter group, with a process group that it calls."""

    owner: Any
    role: str
    name: str
    group: dist.ProcessGroup
    device_type: str


def balance_rails(
    model: nn.Module | Iterable[nn.Module],
    ahead: int | None = None,
    *,
    comm: driftsum.Communicator | None = None,
) -> Rails:
    """Has FSDP2 or DDP go round slow NICs, with the bytes still on NCCL or Gloo.

    All ranks call it once, after `fully_shard` or `DistributedDataParallel`. A group that it can't
    help gets one warning, and stays as it is. With `Replica` it also puts the sums across replicas
    on the native library.

    Args:
        model: the model, or this rank's stages of a pipeline.
        ahead: see `RailGroup`.
        comm: the job. By default the one that this process is in, and else Driftsum is started.
    """
    parts = nn.ModuleList([model] if isinstance(model, nn.Module) else model)
    if not (comm or _open):
        dist.new_group(backend="driftsum")
    comm = comm or (next(iter(_open)) if len(_open) == 1 else communicator())
    uses, path, name = list(_uses(parts)), None, "replicate"
    stage = zlib.crc32(repr([(key, it.shape) for key, it in parts.named_parameters()]).encode())
    if size := comm.replica_size:
        hsdp = [use for use in uses if _ranks(use, comm) == peers_of(comm) and use.role != "ddp"]
        name, group = (hsdp[0].name, ours(hsdp[0].group)[0]) if hsdp else (name, None)
        device = next(parts.parameters()).device
        if any(use.device_type == "cuda" for use in uses):
            device = torch.device("cuda", torch.cuda.current_device())
        path = paths[comm] = NativePath(device, ahead, group, stage)
    elif not any(None in ours(use.group) for use in uses):
        _warn("the model", "no FSDP2 or DDP in it uses NCCL or Gloo")
    uses = [use for use in uses if None in ours(use.group)]
    firsts = dict(sorted({use.name: use for use in reversed(uses)}.items()))
    groups = _connect(firsts, stage, comm, ahead) if firsts or not size else {}
    for use in uses:
        if use.name in groups and _ranks(use, comm) == _ranks(firsts[use.name], comm):
            _attach(use, groups[use.name])
    return Rails(groups, path, name)


def _uses(model: nn.Module) -> Iterator[_Use]:
    for module in model.modules():
        if isinstance(module, DistributedDataParallel):
            yield _Use(module, "ddp", "replicate", module.process_group, module.device_type)
        elif isinstance(module, FSDPModule):
            state: Any = module._get_fsdp_state()
            for owner in getattr(state, "_fsdp_param_groups", None) or [state._fsdp_param_group]:
                for role in _KINDS if owner else ():
                    if group := getattr(info := owner.mesh_info, f"{role}_process_group", None):
                        names, index = info.mesh.mesh_dim_names, getattr(info, f"{role}_mesh_dim")
                        name = names[index] if names else role
                        yield _Use(owner, role, name, group, info.mesh.device_type)


def _ranks(use: _Use, comm: driftsum.Communicator) -> list[int]:
    """In the job's numbering. `torch.distributed` may know only this replica."""
    first = comm.rank - dist.get_rank()
    return [first + rank for rank in dist.get_process_group_ranks(use.group)]


def _connect(
    uses: dict[str, _Use], stage: int, comm: driftsum.Communicator, ahead: int | None
) -> dict[str, RailGroup]:
    """Each rank learns only its own host's groups, so this costs the same in a job of any size."""
    store = PrefixStore(f"driftsum rails {next(_numbers)}", _get_default_store())
    # Only groups of one model can help each other. Two stages of a pipeline would deadlock.
    own = {f"{stage} {name}": _ranks(use, comm) for name, use in uses.items()}
    store.set(str(comm.rank), json.dumps(own))
    size, layout = comm.replica_size or comm.world_size, comm.layout
    host = next(ranks for ranks in layout if comm.rank in ranks)
    near = [json.loads(store.get(str(it))) for it in host if it // size == comm.rank // size]
    groups = {}
    for key, (name, use) in zip(own, uses.items(), strict=True):
        block = find_block(comm.rank, (it[key] for it in near if key in it), layout)
        backend: Any = use.group._get_backend(torch.device(use.device_type))
        if block and (backend.name(), use.device_type) not in (("nccl", "cuda"), ("gloo", "cpu")):
            block = "it needs NCCL for a GPU's tensors, or Gloo for the CPU's"
        elif block and use.role == "replicate" and not hasattr(use.owner, "_all_reduce_comm"):
            block = "this PyTorch has no hook for HSDP's all-reduce"
        elif block and use.role == "ddp" and use.owner._comm_hooks:
            block = "DDP has a communication hook already"
        if isinstance(block, str):
            _warn(f"the dimension {name!r}", block)
        elif block:
            groups[name] = _rail_group(PrefixStore(name, store), use, block, comm, ahead)
    return groups


def _rail_group(
    store: Store, use: _Use, block: Block, comm: driftsum.Communicator, ahead: int | None
) -> RailGroup:
    backend: Any = use.group._get_backend(torch.device(use.device_type))
    make = partial(connect, store, rank=comm.rank, timeout=backend.options._timeout)
    # On Gloo our threads' calls could overtake the script's, so there we need a group of our own.
    is_own = use.device_type == "cuda" and len(block.mates) == 1
    across = use.group if is_own else make("across", block.across, device_type=use.device_type)
    within = make("within", block.within, device_type=use.device_type)
    if not comm.replica_size:
        job = comm.group(block.ranks, name="rails")
        return RailGroup(across, within, job, ahead, _mates=block.mates)
    # A replica's own calls must pair up in an aborted attempt too, where Driftsum's calls fail.
    parts = {"block": block.ranks, "host": block.within}.items()
    everyone, host = (make(*it, device_type="cpu") for it in parts)
    control = Control(
        partial(native_least, everyone), partial(native_least, host), [everyone, host]
    )
    return RailGroup(across, within, comm, ahead, _control=control, _mates=block.mates)


def _attach(use: _Use, group: RailGroup) -> None:
    if use.role == "ddp":
        return use.owner.register_comm_hook((group, use.group.size()), _average)  # type: ignore[no-any-return]
    for kind in _KINDS[use.role]:
        inner = getattr(use.owner, f"_{kind}_comm")
        setattr(use.owner, f"_{kind}_comm", _Hook(inner, kind, group, use.group.size()))


def _average(state: tuple[RailGroup, int], bucket: GradBucket) -> torch.futures.Future[Tensor]:
    group, size = state
    future = group.all_reduce(bucket.buffer().div_(size)).get_future()
    return future.then(lambda done: done.wait()[0])


class _Hook:
    """One of FSDP2's collectives. It leaves buffers and small calls to `inner`."""

    def __init__(self, inner: Any, kind: str, rails: RailGroup, size: int) -> None:
        self._inner, self._kind, self._rails, self._size = inner, kind, rails, size
        self.allocate = inner.allocate

    def __call__(self, *, group: dist.ProcessGroup, async_op: bool = False, **named: Any) -> Any:
        tensors = [named[it] for it in ("tensor", "output_tensor", "input_tensor") if it in named]
        # After `reshard_after_forward=N`, some gathers are in a smaller group.
        if group.size() != self._size or not any(map(self._rails.is_large, tensors)):
            return self._inner(group=group, async_op=async_op, **named)
        op = [named["op"]] if "op" in named else []
        work = getattr(self._rails, self._kind)(*tensors, *op)
        if not async_op:
            work.wait()
        return work if async_op else None


def _warn(what: str, reason: str) -> None:
    warnings.warn(f"balance_rails leaves {what} as it is, since {reason}", stacklevel=2)

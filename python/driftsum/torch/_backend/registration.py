"""Registers the backend with `torch.distributed`, and starts the library for it."""

import inspect
import os
import weakref
from datetime import timedelta
from typing import Any

import torch.distributed as dist
from torch._C._distributed_c10d import Backend, Store, TCPStore
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.distributed_c10d import _get_default_group, _get_default_store

import driftsum
from driftsum.torch._backend import inside
from driftsum.torch._backend.context import Context
from driftsum.torch._backend.device_backend import for_pytorch, ours
from driftsum.torch._backend.group import NAME, ProcessGroup, chosen
from driftsum.torch._backend.identity import innermost, job_name

_context: Context | None = None


def register() -> None:
    """PyTorch calls this through the package's entry point."""
    if NAME.upper() not in dist.Backend._plugins:
        dist.Backend.register_backend(NAME, _create, extended_api=True, devices=["cpu", "cuda"])


def init_process_group(
    *, replica_store: str | None = None, **settings: Any
) -> driftsum.Communicator:
    """Starts `torch.distributed` on Driftsum, with no TCPStore and no special rank.

    It takes the settings of `driftsum.init`, and so works under any launcher and in a rank that
    was restarted. `dist.destroy_process_group()` closes the communicator that it returns.

    Args:
        replica_store: `host:port` on the host of this replica's first rank, where groups of another
            backend meet. By default `DRIFTSUM_REPLICA_STORE`, or else the port is
            `MASTER_PORT + 1 + replica`. Such a group must lie within one replica.
    """
    if dist.is_initialized():
        raise driftsum.ConfigError("torch.distributed has been initialised already")
    opened = _open(**settings)
    comm = opened.comm
    # PyTorch keeps only the C++ half of a store that is written in Python.
    store = opened.store = inside.ReplicaStore(comm, replica_store)
    dist.init_process_group(NAME, store=store, rank=comm.rank, world_size=comm.world_size)
    return comm


def communicator() -> driftsum.Communicator:
    """The communicator under the default process group."""
    return context().comm


def context() -> Context:
    if _context is None or _context.closed:
        raise driftsum.ConfigError('call dist.init_process_group("driftsum") first')
    return _context


def group_or_default(group: dist.ProcessGroup | None) -> ProcessGroup:
    group = group or dist.group.WORLD
    for found in ours(group) if group else ():
        if found:
            return found
    raise driftsum.ConfigError('this needs a process group whose backend is "driftsum"')


def _open(**settings: Any) -> Context:
    global _context
    _context = Context(driftsum.init(**settings))
    return _context


def _create(options: Any, _: object) -> Backend | dist.ProcessGroup:
    if _context and not _context.closed and _context.is_orphaned() and (lost := _context.close()):
        raise lost
    context = _context if _context and not _context.closed else _open_for(options)
    description = getattr(options, "group_desc", "undefined")
    ranks = options.global_ranks_in_group or None
    group = ProcessGroup(context, ranks, options.group_id, description)
    group.configure(description, options.timeout)
    return for_pytorch(group, options)


def _open_for(options: Any) -> Context:
    if not dist.is_initialized():
        return _join(options.store, options.group_rank, options.group_size, options.timeout)
    # The default group has another backend, and only this group's ranks are sure to come here.
    world = _get_default_group()
    if world.size() not in (options.group_size, _size_of_mesh_under_way()):
        raise driftsum.ConfigError(
            "Driftsum starts with every rank of the job. Make it the default backend, or "
            'call dist.new_group(backend="driftsum") for all ranks first'
        )
    opened = _join(_get_default_store(), world.rank(), world.size(), options.timeout)
    opened.foreign_world = weakref.ref(world)
    return opened


def _size_of_mesh_under_way() -> int:
    """The size of the `DeviceMesh` that the caller is building, if any. All its ranks call."""
    frame = inspect.currentframe()
    while frame and frame.f_code is not DeviceMesh.__init__.__code__:
        frame = frame.f_back
    return int(frame.f_locals["self"].size()) if frame else 0


def _join(store: Store, rank: int, world_size: int, timeout: timedelta) -> Context:
    settings: dict[str, Any] = {"rank": rank, "world_size": world_size, "timeout": chosen(timeout)}
    # PyTorch's start-up needs all ranks at once, so a restarted one can't come this way.
    settings["replacements"] = os.environ.get("DRIFTSUM_REPLACEMENTS") or False
    with job_name(store, rank) as job:
        return _open(**settings, seeds=_seed(store), job=job)


def _seed(store: Store) -> str | None:
    """With `init_method="tcp://..."`, only the store knows where a host of the job is."""
    store = innermost(store)
    named = os.environ.get("DRIFTSUM_SEEDS") or os.environ.get("MASTER_ADDR")
    return store.host if isinstance(store, TCPStore) and not named else None

"""Registers the backend with `torch.distributed`, and starts the library for it."""

import weakref
from typing import Any

import torch.distributed as dist
from torch._C._distributed_c10d import Backend
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.distributed_c10d import _get_default_group, _get_default_store

import driftsum
from driftsum.torch._backend import callers, inside, stores
from driftsum.torch._backend.context import Context
from driftsum.torch._backend.device_backend import for_pytorch, ours
from driftsum.torch._backend.group import NAME, ProcessGroup, chosen, is_generated
from driftsum.torch._backend.tolerant import group_class

_context: Context | None = None
"""That of the default group's job. A group with a store of its own is another job."""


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
    global _context
    if dist.is_initialized():
        raise driftsum.ConfigError("torch.distributed has been initialised already")
    _context = Context(comm := driftsum.init(**settings))
    # PyTorch keeps only the C++ half of a store that is written in Python.
    store = _context.store = inside.ReplicaStore(comm, replica_store)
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


def _create(options: Any, _: object) -> Backend | dist.ProcessGroup:
    ranks = options.global_ranks_in_group or None
    context = _job_of_default_group(options) if _is_in_it(options) else _job_of_its_own(options)
    comm, members = context.comm, (context is _context and ranks) or None
    asked = options.group_id, getattr(options, "group_desc", "undefined"), options.timeout
    group = group_class(context).as_asked(context, members, *asked)
    if (group.rank(), group.size()) != (options.group_rank, options.group_size):
        raise driftsum.ConfigError(
            f"this process is to be rank {options.group_rank} of {options.group_size} in group "
            f"{options.group_id!r}. But as rank {comm.rank} of a job of {comm.world_size}, it is "
            f"rank {group.rank()} of {group.size()}. A group of another job needs its own store"
        )
    return for_pytorch(group, options)


def _is_in_it(options: Any) -> bool:
    """Whether the group is the default one, or is made of that one's ranks and on its store."""
    if not dist.is_initialized():
        # Older versions of PyTorch give no description.
        is_default = getattr(options, "group_desc", "default_pg") == "default_pg"
        return is_default and is_generated(options.group_id)
    is_on_its_store = any(it is _get_default_store() for it in stores.layers(options.store))
    return is_on_its_store and bool(options.global_ranks_in_group)


def _job_of_its_own(options: Any) -> Context:
    """Such as that of a trainer and its samplers, which have a default group of their own."""
    if isinstance(stores.layers(options.store)[-1], inside.ReplicaStore):
        raise driftsum.ConfigError(f"group {options.group_id!r} needs its ranks, or its own store")
    place = options.group_rank, options.group_size
    return Context(stores.join_beside(options.store, *place, chosen(options.timeout)))


def _job_of_default_group(options: Any) -> Context:
    global _context
    if _context and not _context.closed and _context.is_orphaned() and (lost := _context.close()):
        raise lost
    if _context and not _context.closed:
        return _context
    if not dist.is_initialized():
        place = options.group_rank, options.group_size
        _context = Context(stores.join(options.store, *place, chosen(options.timeout)))
        return _context
    # The default group has another backend, and only this group's ranks are sure to come here.
    # All ranks of a `DeviceMesh` come, though, each for its own group.
    world, mesh = _get_default_group(), callers.variable("device_mesh", "self")
    if world.size() not in (options.group_size, mesh.size() if isinstance(mesh, DeviceMesh) else 0):
        raise driftsum.ConfigError(
            "Driftsum starts with every rank of the job. Make it the default backend, or "
            'call dist.new_group(backend="driftsum") for all ranks first'
        )
    place = world.rank(), world.size()
    _context = Context(stores.join(_get_default_store(), *place, chosen(options.timeout)))
    _context.foreign_world = weakref.ref(world)
    return _context

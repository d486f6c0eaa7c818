"""Driftsum as a c10d `Backend`, under a process group of PyTorch's own.

Calls then pass through PyTorch's dispatcher, which brings `split_group`, the flight recorder, the
checks for debugging, and strings such as `"cpu:gloo,cuda:driftsum"`. Older versions of PyTorch
can't subclass `Backend` in Python. There our `ProcessGroup` replaces theirs, for every device.
"""

from collections.abc import Callable
from typing import Any

import torch
import torch.distributed as dist
from torch._C._distributed_c10d import Backend, DebugLevel, Store, get_debug_level

from driftsum.torch._backend import callers, stores
from driftsum.torch._backend.context import Context
from driftsum.torch._backend.group import NAME, ProcessGroup, chosen
from driftsum.torch._backend.recorder import recorder
from driftsum.torch._backend.work import uncompiled

_FORWARDED = """
    allreduce allreduce_coalesced reduce broadcast scatter barrier gather gather_single
    allgather allgather_coalesced all_gather_single all_gather_single_coalesced
    reduce_scatter reduce_scatter_single reduce_scatter_single_coalesced
    alltoall all_to_all_single send recv recv_anysource set_timeout abort
    supports_tensor_alloc allocate_tensor _get_sequence_number_for_group
"""


class DeviceBackend(Backend):
    """Forwards PyTorch's calls to a group of ours that PyTorch itself never sees."""

    supports_splitting = True
    supports_abort_hooks = True

    def __init__(self, group: ProcessGroup) -> None:
        super().__init__(group.rank(), group.size())
        self.group = group
        group._context.backends.add(self)

    @property
    def options(self) -> "Backend.Options":
        return Backend.Options(NAME, self.group.timeout)

    def split(self, store: Store, ranks: list[int], opts: "Backend.Options") -> Backend | None:
        """Every rank of this group calls it, but only those in `ranks` get a backend."""
        if self.rank() not in ranks:
            return None
        members = [self.group.observer.ranks[rank] for rank in ranks]
        asked = opts.group_name, getattr(opts, "group_desc", ""), opts._timeout
        return DeviceBackend(self.group.as_asked(self.group._context, members, *asked))

    def merge(self, store: Store, opts: "Backend.Options", rank: int, size: int) -> Backend:
        """For `merge_remote_group`. As any group with its own store, it is a job of its own."""
        context = Context(stores.join_beside(store, rank, size, chosen(opts._timeout)))
        asked = opts.group_name, getattr(opts, "group_desc", ""), opts._timeout
        return DeviceBackend(ProcessGroup.as_asked(context, None, *asked))

    def shutdown(self) -> None:
        """`destroy_process_group` calls this. The group is freed once its operations have ended."""
        self.group.shutdown()
        self.group._context.backends.discard(self)

    def allreduce_sparse(self, tensors: Any, opts: Any) -> Any:
        return self.group.allreduce(tensors, opts)

    def monitored_barrier(self, opts: Any, wait_all_ranks: bool = False) -> None:
        self.group.monitored_barrier(getattr(opts, "timeout", opts), wait_all_ranks)

    def register_abort_hook(self, hook_id: int, hook: Callable[[], None]) -> None:
        self.group.observer.timeout_hooks[hook_id] = hook

    def unregister_abort_hook(self, hook_id: int) -> None:
        self.group.observer.timeout_hooks.pop(hook_id, None)

    def eager_connect_single_device(self, device: object) -> None:
        """PyTorch calls this and the next method if `device_id=` is set. We need neither."""

    def perform_nocolor_split(self, device: object) -> None:
        pass

    def getBackendName(self) -> str:
        return NAME


def forward(cls: type, attribute: str, names: str) -> None:
    """Gives the class methods of these names, which call those of one of its attributes."""

    def method(name: str) -> Callable[..., Any]:
        return lambda self, *args, **named: getattr(getattr(self, attribute), name)(*args, **named)

    for name in names.split():
        setattr(cls, name, method(name))


forward(DeviceBackend, "group", _FORWARDED)
uncompiled(DeviceBackend)


class _Named(dist.ProcessGroup):
    """PyTorch's own process group, which would give its backend's name as "custom"."""

    def getBackendName(self) -> str:
        return NAME


def for_pytorch(group: ProcessGroup, options: Any) -> Backend | dist.ProcessGroup:
    """What the factory returns. PyTorch uses a process group as it is, and wraps a backend."""
    try:
        backend = DeviceBackend(group)
    except TypeError as error:
        if _is_mixed():
            text = "this PyTorch is too old to mix driftsum with another backend in one group"
            raise NotImplementedError(text) from error
        group.recorder = recorder()
        return group
    if _is_mixed() or get_debug_level() == DebugLevel.DETAIL:
        return backend
    named = _Named(options.store, group.rank(), group.size())
    named.bound_device_id = options.process_group.bound_device_id
    named._set_default_backend(named.BackendType.CUSTOM)
    for device in ("cpu", "cuda"):
        named._register_backend(torch.device(device), named.BackendType.CUSTOM, backend)
    return named


def ours(group: dist.ProcessGroup) -> list[ProcessGroup | None]:
    """For each device that `group` serves, our group behind it, or None for another backend's."""
    if isinstance(group, ProcessGroup):
        return [group]
    backends = [group._get_backend(device) for device in group._device_types]
    # TORCH_DISTRIBUTED_DEBUG=DETAIL wraps them.
    backends = [getattr(backend, "wrapped_pg", backend) for backend in backends]
    return [it.group if isinstance(it, DeviceBackend) else None for it in backends] or [None]


def _is_mixed() -> bool:
    """Whether the group that PyTorch is making has another backend too.

    A factory is told neither the backend string nor its device, so this looks at its callers.
    """
    config = callers.variable("distributed_c10d", "backend_config")
    return bool(config) and set(config.get_device_backend_map().values()) != {NAME}

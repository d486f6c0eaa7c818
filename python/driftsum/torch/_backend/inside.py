"""Another library inside each replica, such as NCCL, with Driftsum only across replicas."""

import atexit
import contextlib
import functools
import os
import threading
import time
import traceback
import weakref
import zlib
from collections.abc import Callable, Iterator
from datetime import timedelta
from typing import Any

import numpy as np
import numpy.typing as npt
import torch
import torch.distributed as dist
from torch._C._distributed_c10d import AllreduceOptions, PrefixStore, Store, TCPStore
from torch.distributed.constants import default_pg_timeout
from torch.distributed.distributed_c10d import _world

import driftsum
from driftsum.torch._backend.device_backend import forward, ours

_RETRY_S = 0.2
# How long a rank that has dropped an error waits for the others of its replica, who may be waiting
# for a call that it has skipped.
_AFTER_ERROR_S = 30.0
# torchrun's default.
_MASTER_PORT = 29500
# How long the exit waits for Gloo to let go of our tensors.
_AT_EXIT_S = 5.0
# Gloo counts some waits in milliseconds, in 32 bits.
_LONGEST_S = 2e6
_UNUSED_TAG = 2**31 - 1

_lent: list[weakref.ref[npt.NDArray[np.int64]]] = []
"""The arrays behind the tensors that the other library may still hold."""


class ReplicaStore(Store):
    """Where the ranks of one replica meet, on a `TCPStore` that its first rank serves.

    Driftsum reads and writes no key, so there is no such store until another backend asks for one.
    """

    def __init__(self, comm: driftsum.Communicator, address: str | None) -> None:
        super().__init__()
        self._lock = threading.Lock()
        self._comm, self._address = comm, address or os.environ.get("DRIFTSUM_REPLICA_STORE")

    @property
    def _store(self) -> Store:
        return PrefixStore(self._comm._native.badge(), self.server)

    @property
    def server(self) -> TCPStore:
        """The store itself, once it has shown that it is this job's."""
        # NCCL's own threads come here too. A process that connected twice would find its own shard
        # in the store, and wait for a new one.
        with self._lock:
            return self._connected

    @functools.cached_property
    def _connected(self) -> TCPStore:
        comm = self._comm
        if not comm.replica_size:
            raise driftsum.ConfigError(
                "after driftsum.torch.init_process_group(), a group of another backend must lie "
                "within one replica. Set replica_size"
            )
        comm.restart_with_replica()
        host, port = _split(self._address) if self._address else _default_address(comm)
        deadline = time.monotonic() + default_pg_timeout.total_seconds()
        while time.monotonic() < deadline:
            try:
                server = TCPStore(host, port, is_master=comm.shard == 0, wait_for_workers=False)
                store = PrefixStore(comm._native.badge(), server)
                # Another job may serve that port. Ours has our first shard under our badge.
                is_ours = comm.shard == 0 or store.check(["driftsum/shard 0"])
                # If the store already knows this shard, it belongs to old processes, still exiting.
                if is_ours and store.add(f"driftsum/shard {comm.shard}", 1) == 1:
                    return server
            except dist.DistNetworkError:
                if comm.shard == 0:
                    raise
            time.sleep(_RETRY_S)
        raise driftsum.Timeout(f"replica {comm.replica} has no store at {host}:{port}")


forward(ReplicaStore, "_store", "set get add compare_set check wait delete_key num_keys clone")


def _split(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not (host and port.isdigit()):
        raise driftsum.ConfigError(f"replica_store is {address!r}, but must be host:port")
    return host.strip("[]"), int(port)


def _default_address(comm: driftsum.Communicator) -> tuple[str, int]:
    """Launchers that name every host as a seed do so in the order of the ranks."""
    layout, first = comm.layout, comm.rank - comm.shard
    (index,) = (index for index, ranks in enumerate(layout) if first in ranks)
    port = int(os.environ.get("MASTER_PORT", _MASTER_PORT)) + 1 + comm.replica
    if set(layout[index]).issuperset(range(first, first + (comm.replica_size or 1))):
        return "localhost", port
    seeds = os.environ.get("DRIFTSUM_SEEDS", "").split(",")
    if len(seeds) != len(layout):
        raise driftsum.ConfigError(
            f"the ranks of replica {comm.replica} need a place to meet. Give them host:port on "
            f"the host of rank {first}, as replica_store or DRIFTSUM_REPLICA_STORE"
        )
    seed = seeds[index].strip()
    has_port = seed.count(":") == 1 or "]:" in seed
    return _split(seed)[0] if has_port else seed, port


def uses_another_library() -> bool:
    """Whether this rank is in a process group that isn't Driftsum's."""
    return bool(_other_groups())


def _other_groups() -> list[dist.ProcessGroup]:
    # TorchTitan gives its meshes' unused dimensions the backend "fake", which never communicates.
    return [it for it, (name, _) in _world.pg_map.items() if name != "fake" and None in ours(it)]


def outwait(comm: driftsum.Communicator) -> None:
    """Makes the other library's timeouts outlast Driftsum's.

    A rank that has its result from across replicas goes on, and waits in that library for one that
    still waits in Driftsum. If it gave up first, one paused rank would end every replica.
    """
    least = timedelta(seconds=min(2 * comm._native.timeout_s(), _LONGEST_S))
    for group in _other_groups():
        backends: Iterator[Any] = map(group._get_backend, group._device_types)
        for it in backends:
            if it.name() in ("gloo", "nccl") and it.options._timeout < least:
                (getattr(it, "set_timeout", None) or it._set_default_timeout)(least)


def minimum(group: dist.ProcessGroup, array: npt.NDArray[np.int64]) -> None:
    _lend(array, lambda tensor: dist.all_reduce(tensor, dist.ReduceOp.MIN, group))


def _lend(array: npt.NDArray[np.int64], call: Callable[[torch.Tensor], object]) -> None:
    """Gives `call` a tensor with the array's memory, whose end the interpreter's exit waits for."""
    view = array.view()
    _lent[:] = [*(it for it in _lent if it() is not None), weakref.ref(view)]
    try:
        call(torch.from_numpy(view))
    except BaseException as error:
        # The error may be kept. If its frames held the tensor, the exit would wait in vain.
        del view
        traceback.clear_frames(error.__traceback__)
        raise


@atexit.register
def _await_lent() -> None:
    """Gloo's thread frees a tensor after the call has returned, and needs the GIL for that.

    If the interpreter is ending by then, the process dies of SIGABRT.
    """
    deadline = time.monotonic() + _AT_EXIT_S
    while any(it() is not None for it in _lent) and time.monotonic() < deadline:
        time.sleep(0.001)


# A forked child has none of Gloo's threads.
os.register_at_fork(after_in_child=_lent.clear)


def check_in_step(group: dist.ProcessGroup, dropped: BaseException | None) -> None:
    """Raises if a dropped error has made some ranks of a replica skip calls that others made.

    A call in the other library would then wait for ever, or meet a later one. Nothing can mend
    that, so the replica must start again.
    """
    options = AllreduceOptions()
    if dropped:
        options.timeout = timedelta(seconds=_AFTER_ERROR_S)

    def total(value: int) -> int:
        array = np.array([value], np.int64)
        _lend(array, lambda tensor: group.allreduce([tensor], options).wait())
        return int(array[0])

    try:
        if not total(dropped is not None):
            return
        if torch.cuda.is_initialized():  # type: ignore[no-untyped-call]
            # NCCL doesn't count messages. But one that lacks its other half blocks here.
            torch.cuda.synchronize()
        ranks = set(dist.get_process_group_ranks(group))
        inside = [it for it in _other_groups() if ranks >= set(dist.get_process_group_ranks(it))]
        if not total(sum(map(_imbalance, inside))):
            return
    except RuntimeError:
        if not dropped:
            raise
    raise RuntimeError(
        "an error after a fault made some ranks of this replica skip calls in the other library, "
        "so the replica must be restarted"
    ) from dropped


def hang_up() -> None:
    """Fails the calls in which other ranks wait for this one in Gloo, as its exit would."""
    for group in _other_groups():
        backends: Iterator[Any] = map(group._get_backend, group._device_types)
        for it in (it for it in backends if it.name() == "gloo" and group.size() > 1):
            # A wait that runs out closes all of the group's connections, unless it is for one
            # that is closed already.
            for peer in set(range(group.size())) - {group.rank()}:
                with contextlib.suppress(RuntimeError):
                    it.recv([torch.zeros(1)], peer, _UNUSED_TAG).wait(timedelta(milliseconds=1))


def _imbalance(group: dist.ProcessGroup) -> int:
    """Sums to 0 over the group's ranks if they have all made the same number of calls."""
    backends: Iterator[Any] = map(group._get_backend, group._device_types)
    calls = [it._get_sequence_number_for_group() for it in backends if it.name() != "driftsum"]
    digest = zlib.crc32(repr((group.group_name, calls)).encode())
    return digest * (1 - group.size()) if group.rank() == 0 else digest

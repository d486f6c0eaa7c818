"""The sum across replicas on the native library, inside `Replica`'s transactions.

A native group can't outlive a rank. So any abort gives it up, the job goes on over the agent, and
after a commit with all replicas it is made anew. Native calls work on copies, and a result is used
only if its call has ended well. Otherwise the attempt is aborted. So the five promises hold.
"""

import concurrent.futures
import contextlib
import gc
import math
import os
import socket
import threading
import time
import warnings
import weakref
from collections.abc import Iterator
from datetime import timedelta
from functools import partial

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor
from torch._C._distributed_c10d import TCPStore

import driftsum
from driftsum.torch._group import ProcessGroup
from driftsum.torch._rails.group import Control, RailGroup, least_of
from driftsum.torch._rails.layout import Block, connect, find_block, hang_up
from driftsum.torch._rails.policy import Times
from driftsum.torch._rails.schedules import Native
from driftsum.torch._rails.streams import Work, Worker
from driftsum.torch._staging import finish_copies
from driftsum.torch._work import Operation

_POLL_S = 0.02
# The agent can't see who holds a native call up. So the attempt is given up, and repeated over the
# agent. This is below the default `patience`, and doubles whenever it is reached. It halves
# again after so many commits in a row, or rare faults would take it to the job's `timeout`.
_STALL_S = 5.0
_COMMITS_TO_HALVE = 64
_NCCL_CONNECT_S = 60.0
_MOST_COMMITS_BEFORE_RETRY = 64

paths = weakref.WeakKeyDictionary[driftsum.Communicator, "NativePath"]()


class NativePath:
    """Decides for each attempt whether its sums across replicas are native."""

    def __init__(
        self, device: torch.device, ahead: int | None, hsdp: ProcessGroup | None, stage: int
    ) -> None:
        """`hsdp` is the group in which HSDP averages, if any. `stage` is a hash of the model."""
        self._device, self._ahead, self._hsdp, self._stage = device, ahead, hsdp, stage
        self._voters: driftsum.Group | None = None
        self._link: _Link | None = None
        self._is_set_up = False
        self._last: driftsum.Iteration | None = None
        self._commits, self._needed, self._stall_s = 0, 1, _STALL_S

    @property
    def group(self) -> RailGroup | None:
        """None while the sums go over the agent."""
        return self._link.group if self._link else None

    @contextlib.contextmanager
    def body(self, attempt: driftsum.Iteration, peers: ProcessGroup) -> Iterator[None]:
        """By its end, all native calls have ended well, or else the attempt is aborted."""
        self._commits = self._commits + 1 if self._last and self._last.committed else 0
        self._last, comm, group = attempt, attempt._comm, self._hsdp or peers
        if attempt.missing or not self._commits:
            self._drop()
        if not attempt.missing:
            with contextlib.suppress(driftsum.Aborted, driftsum.AgentLost):
                self._choose(comm, attempt)
        if not (link := self._link):
            yield
            return
        with link.serving(attempt, self._stall_s, group):
            yield
        if not attempt._attempt.is_aborted():
            self._needed = 1
            if self._commits % _COMMITS_TO_HALVE == 0:
                self._stall_s = max(self._stall_s / 2, _STALL_S)
        elif link.cause:
            self._needed = min(2 * self._needed, _MOST_COMMITS_BEFORE_RETRY)
            self._stall_s *= 2 if isinstance(link.cause, TimeoutError) else 1
            warnings.warn(f"the sums go over the agent for a while: {link.cause}", stacklevel=1)

    def _choose(self, comm: driftsum.Communicator, attempt: driftsum.Iteration) -> None:
        """An abort has ended all links. New ones are made once every rank is ready for that."""
        self._voters = self._voters or comm.group(range(comm.world_size), name="rails")
        least_of(
            self._voters,
            facts := np.array([self._is_set_up, self._commits >= self._needed]).astype(int),
        )
        if facts[0]:
            return
        self._drop()
        if not facts[1]:
            return
        self._is_set_up = True
        # Old links are in cycles with their errors, and each keeps a dozen threads and sockets.
        gc.collect()
        size = comm.replica_size or 1
        groups = (range(shard, comm.world_size, size) for shard in range(size))
        block = find_block(comm.rank, groups, comm.layout)
        if isinstance(block, Block):
            # A stage of a pipeline may wait for another's turn, so they can't wait for each other.
            ranks = comm.group(block.ranks, name=f"rails' stages {attempt._attempt.id}")
            least_of(ranks, both := np.array([self._stage, -self._stage]))
            if both.sum():
                block = "a host's models differ, and so may make different numbers of them"
        if isinstance(block, str):
            warnings.warn(f"the sums across replicas stay on the agent, as {block}", stacklevel=1)
        elif block:
            self._link = _Link(attempt, block, self._device, self._ahead)

    def _drop(self) -> None:
        if self._link:
            self._link.abandon()
        self._link, self._is_set_up = None, False


class _Link:
    """A block's native groups, from when they are made until the next abort."""

    def __init__(
        self, attempt: driftsum.Iteration, block: Block, device: torch.device, ahead: int | None
    ) -> None:
        self.block = block
        self.group: RailGroup | None = None
        self.cause: Exception | None = None
        """The native library's failure, if that came before any abort."""
        self._attempt, self._device, self._ahead = attempt, device, ahead
        self._natives: list[Native] = []
        self._waits: dict[object, tuple[float, float]] = {}
        self._progressed = 0.0
        self._is_abandoned = False
        everyone = partial(attempt._comm.group, name=f"rails {attempt._attempt.id}")
        self._control = [everyone(block.ranks), everyone(block.within)]
        # Only the ranks of one group are sure to make the same number of sums.
        self._arrivals = everyone(peers_of(attempt._comm))

    @contextlib.contextmanager
    def serving(
        self, attempt: driftsum.Iteration, stall_s: float, peers: ProcessGroup
    ) -> Iterator[None]:
        """Takes over the large sums of `peers`."""
        self._attempt, self._stall_s, is_over = attempt, stall_s, threading.Event()
        monitor = threading.Thread(target=self._monitor, args=[is_over], daemon=True)
        monitor.start()
        try:
            if not self.group:
                self._connect()
            peers.shortcut = self.all_reduce
            yield
            # Each sum has a limit of its own. The rest is reports, and the agent sees who owes one.
            with self._waiting(math.inf):
                if self.group:
                    self.group.report()
                    self.group.finish()
        finally:
            peers.shortcut = None
            is_over.set()
            monitor.join()

    def all_reduce(self, tensor: Tensor, op: dist.ReduceOp) -> Operation | None:
        """Launches from the caller's thread. Gives what completes the call, if it is one for us."""
        if not (self.group and tensor.is_floating_point() and self.group.is_large(tensor)):
            return None
        arrivals = work = None
        with self._waiting(self._stall_s):
            arrivals = self._arrivals.barrier_async()
            copy = tensor.data.clone(memory_format=torch.contiguous_format)
            work = self.group.all_reduce(copy, op)

        def all_reduce(group: RailGroup, work: Work | None) -> Operation:
            yield
            if arrivals and work:
                # The agent knows who is late for this, and deals with that rank as ever.
                arrivals.wait()
                with self._waiting(self._stall_s):
                    group.join(work)
            if self._attempt._attempt.is_aborted():
                raise driftsum.Aborted("the attempt was aborted during a native call")
            tensor.data.copy_(copy)
            if tensor.is_cuda:
                finish_copies()

        return all_reduce(self.group, work)

    def abandon(self) -> None:
        """Ends every wait for the native library, here and on the other ranks."""
        self._is_abandoned = True
        if self.group:
            self.group.abandon(driftsum.Aborted("its attempt was aborted"))
        while self._natives:
            hang_up(self._natives.pop())

    @contextlib.contextmanager
    def _waiting(self, seconds: float) -> Iterator[None]:
        """Turns a failure or a stall of the native library into an abort."""
        self._waits[key := object()] = time.monotonic(), seconds
        try:
            yield
        except (RuntimeError, OSError) as error:
            self._give_up(error)
        else:
            # Calls queue behind each other, so one that ends gives the rest more time.
            self._progressed = time.monotonic()
        finally:
            del self._waits[key]

    def _give_up(self, error: Exception) -> None:
        if not self._attempt._attempt.is_aborted():
            self.cause = error
        self._attempt._attempt.abort(f"the native library failed: {error}")
        self.abandon()

    def _monitor(self, is_over: threading.Event) -> None:
        while not (is_over.wait(_POLL_S) or self._is_abandoned):
            ends = [max(at, self._progressed) + limit for at, limit in list(self._waits.values())]
            if self._attempt._attempt.poll_aborted():
                self.abandon()
            elif any(end < time.monotonic() for end in ends):
                self._give_up(TimeoutError("a native call has stalled"))

    def _least(self, group: driftsum.Group, array: Times) -> None:
        """Bound, since a thread that was abandoned must not call in a later attempt."""
        least_of(self._attempt.bind(group), array)

    def _connect(self) -> None:
        """On a thread, which can be left behind if a rank is lost meanwhile."""
        comm, block = self._attempt._comm, self.block
        made = concurrent.futures.Future[RailGroup]()
        seconds = max(self._stall_s, _NCCL_CONNECT_S * (self._device.type == "cuda"))

        def make() -> RailGroup:
            is_first, address = comm.rank == block.ranks[0], np.zeros(256, np.uint8)
            if is_first:
                store = TCPStore(_own_address(), 0, is_master=True, wait_for_workers=False)
                text = f"{store.host} {store.port}".encode()
                address[: len(text)] = list(text)
            self._attempt.bind(self._control[0]).broadcast(address)
            if not is_first:
                host, port = address.tobytes().rstrip(b"\0").decode().split()
                store = TCPStore(host, int(port), timeout=timedelta(seconds=seconds))
            if self._device.type == "cuda":
                torch.cuda.set_device(self._device)
            for name, ranks in (("across", block.across), ("within", block.within)):
                self._natives.append(connect(store, name, ranks, comm.rank, self._device.type))
            everyone, mates = (partial(self._least, group) for group in self._control)
            control = Control(everyone, mates)
            across, within = self._natives
            return RailGroup(
                across, within, comm, self._ahead, _control=control, _mates=block.mates
            )

        def run() -> None:
            try:
                with torch.inference_mode(False):
                    made.set_result(make())
            except Exception as error:
                made.set_exception(error)

        (worker := Worker()).put(run)
        with self._waiting(seconds):
            while not (self._is_abandoned or self.group):
                with contextlib.suppress(concurrent.futures.TimeoutError):
                    self.group = made.result(_POLL_S)
        self._worker = worker


def peers_of(comm: driftsum.Communicator) -> list[int]:
    """The ranks that hold this rank's shard, one in each replica."""
    return list(range(comm.shard, comm.world_size, comm.replica_size or 1))


def _own_address() -> str:
    """The one that leads to the job's seeds. Connecting a UDP socket sends nothing."""
    seed = os.environ.get("DRIFTSUM_SEEDS") or os.environ.get("MASTER_ADDR", "")
    host = seed.split(",")[0].strip()
    host = host.rpartition(":")[0].strip("[]") if host.count(":") == 1 or "]:" in host else host
    with contextlib.suppress(OSError):
        family, kind, *_, address = socket.getaddrinfo(host, 1, type=socket.SOCK_DGRAM)[0]
        with socket.socket(family, kind) as probe:
            probe.connect(address)
            return str(probe.getsockname()[0])
    return socket.gethostname()

"""What all of a process's groups in one job share."""

import atexit
import os
import sys
import weakref
import zlib
from collections import Counter
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING

import torch.distributed as dist

import driftsum
from driftsum._job import _leave_at_exit
from driftsum.torch._backend import origins
from driftsum.torch._backend.channel import Channel
from driftsum.torch._backend.ledger import Ledger
from driftsum.torch._backend.line import Line
from driftsum.torch._backend.memory import PinnedPool, SharedPool, offer_to_ddp
from driftsum.torch._backend.policy import Phase, Policy

if TYPE_CHECKING:
    from driftsum._native import Origin


class Context:
    """A communicator, with the threads and the pinned memory that serve it."""

    def __init__(self, comm: driftsum.Communicator) -> None:
        self.comm = comm
        self.pid = os.getpid()
        self.closed = False
        self.store: object = None
        self.foreign_world: weakref.ref[dist.ProcessGroup] | None = None
        """The default group, if that has another backend. Nothing tells us when it is destroyed."""
        self._ledger = Ledger(comm._native.timeout_s())
        self._pool = PinnedPool(comm)
        self.memory = SharedPool(comm)
        offer_to_ddp()
        self.world_lines: list[Line] = []
        """Those that share their steps with the communicator's own calls."""
        self._groups_made = Counter[tuple[int, str]]()
        self.backends: set[object] = set()
        """Those that have not been destroyed. PyTorch may hold only a C++ pointer to them."""
        self.policy = Policy(comm)
        comm._hooks.fence, comm._take_turn = self._at_block_boundary, self._take_turn
        comm._hooks.await_calls = lambda: self.ledger.await_calls()
        comm._hooks.on_rejoin = lambda: self.ledger.start_afresh()
        comm._hooks.origin = self._origin
        origins.watch_callbacks()
        atexit.register(self._at_exit)

    @property
    def ledger(self) -> Ledger:
        """A forked child has none of the threads that its parent's operations would need."""
        return self._ledger if os.getpid() == self.pid else Ledger(0)

    def name_of_group(self, ranks: Sequence[int] | None, label: str) -> str:
        """The nth group of these ranks, in this order, has the same name on all its members.

        `driftsum status` shows the part before the brackets.
        """
        digest = zlib.crc32(repr(list(ranks or ())).encode())
        self._groups_made[digest, label] += 1
        return f"{label or 'torch'} ({digest:08x}.{self._groups_made[digest, label]})"

    def channel(
        self, ranks: Sequence[int] | None, name: str, kind: Callable[..., Channel]
    ) -> Channel:
        """The group of `ranks`, or the world. Groups with different names have their own steps."""

        def open_group(some: Sequence[int]) -> driftsum.Group:
            is_world = ranks is None and len(some) == self.comm.world_size
            return self.comm if is_world else self.comm.group(sorted(some), name=name)

        return kind(open_group, ranks or range(self.comm.world_size), self._pool)

    def is_orphaned(self) -> bool:
        """Whether the `torch.distributed` job that this was opened for has ended."""
        if self.foreign_world is None:
            return False
        return not dist.is_initialized() or self.foreign_world() is not dist.group.WORLD

    def close(self) -> BaseException | None:
        """Finishes what is under way and leaves, unless an exception is ending the program.

        Gives the error of a dropped operation, if that has reached nobody.
        """
        reason = sys.exc_info()[1]
        is_failing_exit = isinstance(reason, SystemExit) and reason.code
        if is_failing_exit or isinstance(reason, Exception | KeyboardInterrupt):
            self.abort()
            return None
        self.ledger.fence_collectives()
        lost = None if self.closed else self.ledger.lost_at_the_end()
        try:
            self.comm.close()
        finally:
            self._release()
        return lost

    def abort(self) -> None:
        """Leaves as a crash would. Operations that are under way fail."""
        self.comm.abort()
        self._release()

    def fence(self) -> None:
        """Waits until the operations so far have ended or timed out."""
        self.ledger.fence()

    def _origin(self) -> "Origin":
        self.policy.before_call()
        self.policy.direct_calls += 1
        return origins.origin()

    def _take_turn(self) -> None:
        """The program's own calls to the communicator follow those of its earlier operations."""
        ledger = self.ledger
        for line in self.world_lines if ledger.unfinished or ledger.stopped else ():
            ledger.await_calls(line.channel)
            line.take_turn()

    def _at_block_boundary(self) -> BaseException | None:
        """An operation belongs to the attempt in which it was started, so none may outlast it."""
        unheard = self.ledger.start_afresh()
        self.policy.phase = Phase.BARE
        origins.count_anew()
        return unheard

    def check_state(self) -> None:
        """Raises if no operation may start."""
        if self.closed or os.getpid() != self.pid:
            raise driftsum.Closed("the process group is closed, or this is a forked child")
        # A replacement's calls could match the others', and FSDP would use its untrained shard.
        is_unnoticed = self.comm._joined_late and not self.comm._has_rejoined
        if is_unnoticed and not self.policy.transactional:
            raise driftsum.ConfigError(
                f"rank {self.comm.rank} was started into a running job, and has none of its "
                "state. Train with driftsum.torch.Replica, or call communicator().rejoin() "
                "first. If it is meant for a new job, give that another DRIFTSUM_JOB"
            )

    def _at_exit(self) -> None:
        # The package's own handler runs after this one, too late to wake our threads.
        try:
            _leave_at_exit()
            lost = self.ledger.lost_at_the_end()
        finally:
            self._release()
        if lost:
            raise lost  # Python prints it, but keeps the exit code.

    def _release(self) -> None:
        atexit.unregister(self._at_exit)
        self.closed = True
        self.ledger.close()
        self._pool.close()
        self.memory.close()

"""What all of a process's groups in one job share."""

import atexit
import os
import sys
import weakref
import zlib
from collections import Counter
from collections.abc import Sequence
from typing import TYPE_CHECKING

import torch.distributed as dist

import driftsum
from driftsum._job import _leave_at_exit
from driftsum.torch._backend import origins
from driftsum.torch._backend.channel import Channel
from driftsum.torch._backend.line import Line, Troubles
from driftsum.torch._backend.memory import SharedPool, offer_to_ddp
from driftsum.torch._backend.observer import Observer
from driftsum.torch._backend.policy import Phase, Policy
from driftsum.torch._backend.staging import PinnedPool
from driftsum.torch._backend.task import running
from driftsum.torch._backend.workers import Workers

if TYPE_CHECKING:
    from driftsum._native import Origin


class Context:
    """A communicator, with the threads and the pinned memory that serve it."""

    def __init__(self, comm: driftsum.Communicator) -> None:
        self.comm = comm
        self._pid = os.getpid()
        self.closed = False
        self.store: object = None
        self.foreign_world: weakref.ref[dist.ProcessGroup] | None = None
        """The default group, if that has another backend. Nothing tells us when it is destroyed."""
        self._workers = Workers()
        self._pool = PinnedPool(comm)
        self.memory = SharedPool(comm)
        offer_to_ddp()
        self._lines = weakref.WeakValueDictionary[int, Line]()
        self._world_lines = weakref.WeakValueDictionary[int, Line]()
        self._troubles = Troubles()
        self._groups_made = Counter[tuple[int, str]]()
        self.backends: set[object] = set()
        """Those that have not been destroyed. PyTorch may hold only a C++ pointer to them."""
        self.policy = Policy(comm)
        comm._hooks.fence, comm._take_turn = self._at_block_boundary, self._take_turn
        comm._hooks.await_calls, comm._hooks.on_rejoin = self._await_calls, self._start_afresh
        comm._hooks.origin = self._origin
        origins.watch_callbacks()
        atexit.register(self._at_exit)

    def name_of_group(self, ranks: Sequence[int] | None, label: str) -> str:
        """The nth group of these ranks, in this order, has the same name on all its members.

        `driftsum status` shows the part before the brackets.
        """
        digest = zlib.crc32(repr(list(ranks or ())).encode())
        self._groups_made[digest, label] += 1
        return f"{label or 'torch'} ({digest:08x}.{self._groups_made[digest, label]})"

    def channel(self, ranks: Sequence[int] | None, name: str) -> Channel:
        """The group of `ranks`, or the world. Groups with different names have their own steps."""

        def open_group(some: Sequence[int]) -> driftsum.Group:
            is_world = ranks is None and len(some) == self.comm.world_size
            return self.comm if is_world else self.comm.group(sorted(some), name=name)

        return Channel(open_group, ranks or range(self.comm.world_size), self._pool, self.policy)

    def line(self, channel: Channel, observer: Observer, is_world: bool) -> Line:
        """It lasts until nothing refers to it, and its operations have ended.

        `is_world` says that it shares its steps, or its messages, with the communicator's own.
        """

        def timeout_s() -> float:
            return channel.timeout_s or self.comm._native.timeout_s()

        check, troubles = self._check_state, self._troubles
        line = Line(self._workers, self.policy, observer, check, timeout_s, troubles)
        self._lines[id(line)] = line
        if is_world:
            self._world_lines[id(line)] = line
        return line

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
        for line in self._living(self._lines):
            # As with Gloo, a message may stay unmatched. The library gives it `patience`.
            if not line.of_messages:
                line.fence()
        lost = None if self.closed else self._lost_error()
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
        """Waits until the operations so far have ended or paused."""
        for line in self._living(self._lines):
            line.fence()

    def _living(self, lines: weakref.WeakValueDictionary[int, Line]) -> list[Line]:
        """A forked child has none of the threads that a line would wait for."""
        references = lines.valuerefs() if os.getpid() == self._pid else []
        return [line for reference in references if (line := reference())]

    def _lost_error(self) -> BaseException | None:
        errors = (line.lost_at_the_end() for line in self._living(self._lines))
        return next(filter(None, errors), None)

    def _origin(self) -> "Origin":
        self.policy.direct_calls += not running.task
        return running.task.origin if running.task else origins.origin()

    def _take_turn(self) -> None:
        """The program's own calls to the communicator follow those of its earlier operations."""
        for line in () if running.task else self._living(self._world_lines):
            line.await_calls() if line.of_messages else line.take_turn()

    def _await_calls(self) -> None:
        for line in self._living(self._lines):
            line.await_calls()

    def _start_afresh(self) -> BaseException | None:
        errors = [line.start_afresh() for line in self._living(self._lines)]
        return next(filter(None, errors), None)

    def _at_block_boundary(self) -> BaseException | None:
        """An operation belongs to the attempt in which it was started, so none may outlast it."""
        unheard = self._start_afresh()
        self.policy.phase = Phase.BARE
        origins.count_anew()
        return unheard

    def _check_state(self) -> None:
        if self.closed or os.getpid() != self._pid:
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
            lost = self._lost_error()
        finally:
            self._release()
        if lost:
            raise lost  # Python prints it, but keeps the exit code.

    def _release(self) -> None:
        atexit.unregister(self._at_exit)
        self.closed = True
        for line in self._living(self._lines):
            line.give_up()
        self._workers.close()
        self._pool.close()
        self.memory.close()

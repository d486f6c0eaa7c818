"""Distributed checkpoints that one replica writes, whichever others are out.

`contents` knows what is saved, `folder` keeps the folder whole, `roll_call` finds out whether the
other replicas have come, `leftovers` ends the calls of those that never did, `turns` chooses the
writer and has the others wait for it, and `meeting` stands in for the writer's calls once it can
make none.
"""

import contextlib
import functools
import os
import warnings
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint.api import CheckpointException

import driftsum
from driftsum.torch._backend.policy import Phase
from driftsum.torch._checkpoint.contents import Contents, Key
from driftsum.torch._checkpoint.folder import Folder, Save, absolute, has_ticket, reader_of
from driftsum.torch._checkpoint.meeting import Meeting
from driftsum.torch._checkpoint.roll_call import RollCall
from driftsum.torch._checkpoint.turns import Turns

_FAULTS = (driftsum.Incomplete, driftsum.Aborted, driftsum.AgentLost)


class Checkpoints:
    def __init__(
        self,
        comm: driftsum.Communicator,
        group: dist.ProcessGroup | None,
        roll_call: RollCall,
        turns: Turns,
        contents: Contents,
    ) -> None:
        """`group` is this replica's ranks."""
        self._comm, self._group, self.contents = comm, group, contents
        self._size, self._roll_call, self._turns = comm.replica_size or 1, roll_call, turns

    def save(
        self,
        folder: Folder,
        iteration: int,
        present: Sequence[int] | None,
        *,
        has_weights: bool,
        group_works: bool,
        phase: Phase,
    ) -> bool:
        """Says whether this rank has helped to write a whole checkpoint.

        `present` is None if the job can make no more calls, and this replica writes by itself.
        `has_weights`: this rank's are the job's, and not those that it has built for itself.
        """
        # Replicas compare the name as it was given, since their hosts may resolve it differently.
        target, folder = f"{iteration} {os.fspath(folder)}", absolute(folder)
        save = None if self._comm.shard else Save(folder, iteration)
        needs_meeting = self._size > 1 and not group_works
        meeting = Meeting(self._comm, folder, iteration, save) if needs_meeting else None
        held = iteration if has_weights else None
        has_helped = False

        def announce() -> bool:
            if save:
                save.announce()
            return True

        def write(is_confirmed: bool) -> bool:
            nonlocal has_helped
            try:
                has_helped = self._write(folder, held, save, meeting, is_confirmed)
            except _FAULTS:
                return False
            finally:
                # Here, since the others don't wait for this rank's disk afterwards.
                if save:
                    save.close()
            return has_helped

        def write_alone() -> bool:
            return announce() and write(False)

        if present is None:
            is_whole = write_alone()
        while present is not None:
            roll_call = self._roll_call
            outcome = roll_call.hold(present, phase, target, write_alone)
            is_done = self._turns.take(present, announce, write) if outcome is None else outcome
            is_whole = is_done and not roll_call.is_other_save
            if not roll_call.is_other_save:
                break
            # That was a save of the writer's own. Unless it was lost there, its next is this one.
            if outcome is None and not self._turns.has_kept(roll_call.writer):
                break
        if not (is_whole or has_helped or self._comm.shard):
            absent = [] if present is None else self._roll_call.absent
            hint = f". Ranks {absent} have gone on without calling save_checkpoint" * bool(absent)
            warnings.warn(
                f"replica {self._comm.replica} can't confirm that the checkpoint of iteration "
                f"{iteration} was written to {folder}{hint}",
                stacklevel=3,
            )
        return has_helped

    def _write(
        self,
        folder: Folder,
        held: int | None,
        save: Save | None,
        meeting: Meeting | None,
        is_confirmed: bool,
    ) -> bool:
        """`held` is the iteration whose state this rank has, if any."""
        entries = self.contents.entries()

        def begin(save: Save, everyones: list[Any]) -> tuple[str | None, set[Key]]:
            iterations, marks = zip(*everyones, strict=True)
            # A rank that was dropped just after its vote is one update behind its replica.
            is_one_state = held is not None and set(iterations) == {held}
            may_begin = is_one_state and save.may_begin(is_confirmed)
            return save.name if may_begin else None, self.contents.clashes(marks)

        ask = meeting.ask if meeting else functools.partial(self._ask_first, save)
        name, clashes = ask(begin, (held, self.contents.marks(entries)))
        if not name:
            return False
        state, subfolder = self.contents.nested(entries, clashes), os.path.join(folder, name)
        try:
            metadata = meeting.save(state, subfolder) if meeting else self._save(state, subfolder)
        except CheckpointException:
            # A later save has deleted the subfolder.
            if ask(lambda save, _: save.is_cancelled()):
                return False
            raise
        return bool(ask(lambda save, _: save.publish(metadata)))

    def _save(self, state: dict[str, Any], subfolder: str) -> Any:
        with warnings.catch_warnings():
            warnings.filterwarnings("ignore", "torch.distributed is disabled")
            return dcp.save(  # type: ignore[attr-defined]
                state, checkpoint_id=subfolder, process_group=self._group, no_dist=self._size == 1
            )

    def _ask_first(
        self, save: Save | None, answer: Callable[[Save, list[Any]], Any], own: object = None
    ) -> Any:
        """The replica's first rank answers what all have sent. If its disk fails, all raise."""
        if save and self._size == 1:
            return answer(save, [own])
        everyones: list[Any] = [None] * self._size
        dist.gather_object(own, everyones if save else None, group=self._group, group_dst=0)
        reply: list[Any] = [None]
        try:
            reply[0] = save and answer(save, everyones)
        except OSError as error:
            reply[0] = error
        dist.broadcast_object_list(reply, group=self._group, group_src=0)
        if isinstance(reply[0], OSError):
            raise reply[0]
        return reply[0]


def write_aside(
    write: Callable[[str], object],
    folder: str,
    iteration: int,
    group: dist.ProcessGroup | None,
    is_outdated: Callable[[], bool] = lambda: False,
) -> Future[Any] | None:
    """Keeps `folder` whole while a framework saves, in a group of another library's.

    `write(subfolder)` calls PyTorch's `save`, or its `async_save`, and returns what that does.
    `is_outdated` says whether a later checkpoint is whole. Another replica may then have cancelled
    this save and deleted its folder, and the errors that follow from that are no failure.
    """
    save = None if dist.get_rank(group) else Save(folder, iteration)
    name: list[Any] = [None]
    if save:
        save.announce()
        try:
            may_begin = save.may_begin(is_confirmed=False)
        except FileNotFoundError:
            # The folder was deleted as soon as it was made.
            (save := Save(folder, iteration)).announce()
            may_begin = save.may_begin(is_confirmed=False)
        name = [save.name if may_begin else None]
    dist.broadcast_object_list(name, group=group, group_src=0)
    if not name[0]:
        raise driftsum.ConfigError(f"{folder} holds a checkpoint of a later step than {iteration}")
    subfolder = os.path.join(absolute(folder), name[0])

    @contextlib.contextmanager
    def unless_deleted() -> Iterator[None]:
        try:
            yield
        except (CheckpointException, OSError):
            if has_ticket(folder, name[0]) or not is_outdated():
                raise
            warnings.warn(f"{folder} was deleted for a later checkpoint", stacklevel=1)

    def finish(writing: Future[Any] | None) -> None:
        with contextlib.closing(save) if save else contextlib.nullcontext(), unless_deleted():
            if writing:
                writing.result()
            if save:
                save.publish(reader_of(subfolder).read_metadata())

    result = None
    with unless_deleted():
        result = write(subfolder)
    if not isinstance(result, Future):
        finish(None)
        return None
    publisher = ThreadPoolExecutor(1)
    published = publisher.submit(finish, result)
    publisher.shutdown(wait=False)
    return published

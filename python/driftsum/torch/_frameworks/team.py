"""A framework's own collectives, made among the ranks that are present.

A framework can't go on after an error in the middle of its logging or saving. So these calls raise
none for a fault. When a rank is lost, the others make the call again without it. A rank that is cut
off, or whose attempt is aborted, gets only its own answer from then on.
"""

import contextlib
import enum
import json
import logging
import os
import pickle
import threading
import time
import weakref
import zlib
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from typing import Any, TypeVar

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor
from torch.utils._pytree import tree_leaves, tree_map_only

import driftsum
from driftsum.torch._backend import registration
from driftsum.torch._backend.memory import as_bytes
from driftsum.torch._backend.policy import Phase, lost_in_a_hook
from driftsum.torch._frameworks.milestones import Milestones
from driftsum.torch._frameworks.patching import patched
from driftsum.torch._frameworks.replayers import Replayers
from driftsum.torch._replica.healing import fetch_results
from driftsum.torch._replica.position import OPEN, position_in

_Result = TypeVar("_Result")
# Well below any `patience`.
_HEARTBEAT_S = 0.2
_LAST_BEAT_S = 2
# A rank that is in an `exchange`, whose codes are checksums, makes it again if it hears of these.
_BUSY, _DONE, _WAITING = -1, -2, -3
# A rank that hears of this one makes no more calls until its next attempt.
_PARTED = -4
_log = logging.getLogger("driftsum")


class _Mode(enum.Enum):
    TOGETHER = enum.auto()
    CUT_OFF = enum.auto()
    """Calls fail. If all ranks are, as after an agent's death, the first must still write files."""
    ASIDE = enum.auto()
    """This process isn't where the job is in the script. It makes no call, and writes nothing."""


class Team:
    def __init__(self, comm: driftsum.Communicator) -> None:
        self._comm = weakref.proxy(comm)
        self._policy = weakref.proxy(registration.context().policy)
        self.rank, self.world_size = comm.rank, comm.world_size
        self.is_writing = False
        """Whether this rank is doing the first rank's work, in `by_first`."""
        self.on_rank_0: Callable[[], object] = lambda: None
        """Hears whenever rank 0 has come as far as this rank."""
        self.repeat_step: Callable[[], None] = lambda: None
        """For a result that lacks `lost`. It unwinds the framework's loop, if that can go back."""
        self.unawaited: set[int] = set()
        """The `leaders` without which a barrier has opened after training."""
        self._mode = _Mode.ASIDE if comm._joined_late else _Mode.TOGETHER
        self._members: Callable[[], list[int]] = lambda: list(range(self.world_size))
        self._groups: dict[tuple[int, ...], driftsum.Group] = {}
        self._is_alone = self._is_excused = self._has_left = False
        self._met_at = _now()
        self.milestones = Milestones(comm)
        self.replayers = Replayers(self._group_of)
        self._policy.on_barrier = self._hear_barrier
        # In `repeating`: the ranks that the function has been shared out to.
        self._counted_on: list[int] | None = None
        self._lock = threading.Lock()
        self._heart: threading.Thread | None = None

    @property
    def is_cut_off(self) -> bool:
        return self._mode is _Mode.CUT_OFF

    @property
    def is_aside(self) -> bool:
        return self._mode is _Mode.ASIDE

    @property
    def may_replace(self) -> bool:
        """Whether no other rank can be counted on to write, if this one can't `confirm`."""
        return self._has_left or self._members()[0] == self.rank

    @property
    def seconds_apart(self) -> float:
        """Since this rank was last known to be where the job is."""
        return _now() - max(self._met_at, self._comm._hooks.voted_at)

    @property
    def ranks(self) -> list[int]:
        """In an attempt, the loss of a rank aborts it once this has been read."""
        is_together = self._mode is _Mode.TOGETHER and not self._is_alone
        return self._members() if is_together else [self.rank]

    @property
    def lost(self) -> set[int]:
        """The ranks whose part a result lacks for good, though it must be an undisturbed run's."""
        policy = self._policy
        is_set_up = policy.phase is Phase.SET_UP and not policy.may_lose_replicas
        if self._is_alone or self.is_aside or not (policy.hook_needs_all or is_set_up):
            return set()
        return set(range(self.world_size)).difference(self.ranks)

    @property
    def is_repeating(self) -> bool:
        return self._counted_on is not None

    @property
    def is_spoilt(self) -> bool:
        """Whether the function in `repeating` will have to run again."""
        return self.is_repeating and self._counted_on != self.ranks

    def regroup(self, members: Callable[[], list[int]]) -> None:
        self._mode, self._members, self._has_left = _Mode.TOGETHER, members, False

    def stand_aside(self) -> None:
        self._mode = _Mode.ASIDE

    def cut_off(self) -> None:
        if self._mode is _Mode.TOGETHER:
            self._mode = _Mode.CUT_OFF

    def part(self) -> None:
        """This rank gives its hooks up, so the others must not wait for it in theirs."""
        self._await_heart()
        while not self._round(_PARTED):
            pass

    def leave(self) -> None:
        """This rank's loop has raised. It has the state, and may be the only one to save that."""
        self._mode, self._members, self._has_left = _Mode.CUT_OFF, [self.rank].copy, True

    @contextlib.contextmanager
    def leaving(self) -> Iterator[None]:
        """As `leave`, for a while."""
        with patched(self, _mode=self._mode, _members=self._members, _has_left=self._has_left):
            self.leave()
            yield

    @contextlib.contextmanager
    def alone(self) -> Iterator[None]:
        """For code that not all ranks run."""
        with patched(self, _is_alone=True):
            yield

    @contextlib.contextmanager
    def excused(self, is_excused: bool = True) -> Iterator[None]:
        """For code that is known to be right among fewer ranks. `for_script` lets it pass."""
        with patched(self, _is_excused=is_excused):
            yield

    def exchange(self, purpose: str, data: bytes = b"") -> list[bytes]:
        """Each rank's `data`, in their order. All must give the same `purpose`."""
        if self._is_alone or self.is_spoilt:
            return [data]
        self._await_heart()
        own = zlib.crc32(purpose.encode())
        while True:
            answers = self._round(own, data).values()
            codes = Counter(code for code, _ in answers if code != _WAITING)
            if answers and codes[own] == len(answers):
                return [it for _, it in answers]
            # Only the ranks that have gone another way than most raise, so the job keeps its state.
            if codes and not {_BUSY, _DONE} & set(codes) and codes.most_common(1)[0][0] != own:
                raise driftsum.ConfigError(
                    f"this rank has come to {purpose}, and the others have not. When to log, "
                    "evaluate or stop may depend only on what a checkpoint holds, since a "
                    "replacement lacks the script's other variables"
                )

    def barrier(self, purpose: str, writers: Iterable[int] | None = None) -> None:
        """The script's. Before training it raises if one of `writers` may not have done its work.

        Those are all ranks by default. But a job with `max_missing` may start without some, and
        then only `leaders` count. In a hook the step is made again, for `leaders` even if that
        takes new processes. Elsewhere it opens for those that are left, who may yet save the state.
        """
        if not self._is_alone and writers != ():
            self.milestones.reach(purpose)
            if writers is None:
                self.replayers.barrier()
        with self._in_set_up():
            self.exchange(purpose)
            if late := self.lost if writers is None else self.lost.intersection(writers):
                self.repeat_step()
                if late & self.leaders and self._can_hand_on:
                    raise lost_in_a_hook(late)
            if writers != () and self._is_between_loops:
                self.unawaited |= self.leaders.difference(self.ranks)
            if self._policy.phase is not Phase.SET_UP or self._is_alone or self.is_aside:
                return
            if self._policy.may_lose_replicas:
                # A rank is dropped for being the last to come.
                writers = () if self.is_cut_off else self.leaders if writers is None else writers
            needed = set(range(self.world_size) if writers is None else writers)
            if lost := sorted(needed.difference(self.ranks)):
                raise driftsum.Incomplete(
                    f"ranks {lost} were lost before {purpose}, or later than `patience`, so their "
                    "work may be half done. Start the job again",
                    ranks=lost,
                )

    @property
    def leaders(self) -> set[int]:
        """The ranks that by custom write what this one reads: the job's first, and its host's."""
        return {0, *(it[0] for it in self._comm.layout if self.rank in it)}

    def is_taken(self, name: str, exists: bool) -> bool:
        """Whether a file of that name was there before the hooks that are running first ran."""
        history = position_in(registration.communicator()).history
        is_taken = self.broadcast(exists and name not in history.new_files)
        if history.hooks == OPEN and not is_taken:
            history.new_files.append(name)
        return is_taken

    def gather_objects(self, item: _Result) -> list[_Result]:
        return [pickle.loads(it) for it in self.exchange("a gather of objects", pickle.dumps(item))]

    def broadcast(self, item: _Result, source: int = 0) -> _Result:
        """If `source` is out, it gives the first rank's."""
        with contextlib.nullcontext() if self._is_excused else self._in_set_up():
            while True:
                sender = source if source in self.ranks else self.ranks[0]
                if self.is_spoilt or self.ranks == [self.rank]:
                    return item
                own = pickle.dumps(item) if sender == self.rank else b""
                if data := b"".join(self.exchange("a broadcast", own)):
                    return item if own else pickle.loads(data)

    def gather(self, tensor: Tensor) -> list[Tensor]:
        """The shapes may differ."""
        form = json.dumps([str(tensor.dtype).removeprefix("torch."), tensor.shape]).encode()
        own = b"\n".join([form, as_bytes(tensor.detach().cpu().contiguous()).data])
        return [_tensor_of(it).to(tensor.device) for it in self.exchange("a gather", own)]

    def reduce(self, tensor: Tensor, op: str) -> Tensor:
        """For a few figures. `op` is "sum", "mean", "min" or "max"."""
        rows = torch.stack(self.gather(tensor))
        if op == "mean":
            return rows.sum(0) / len(rows)
        folds: dict[str, Any] = {"sum": torch.sum, "min": torch.amin, "max": torch.amax}
        if op not in folds:
            raise driftsum.InvalidArgument(f'the reduction "{op}" is none of mean, {[*folds]}')
        return torch.as_tensor(folds[op](rows, 0), dtype=tensor.dtype)

    def for_script(self, result: _Result, source: int | None = None, op: str = "sum") -> _Result:
        """Passes a call's result on, or raises if it lacks a rank that it needs.

        Every call that a script can reach goes through here. A broadcast needs only its `source`.
        With `max_missing`, any `op` but a sum means the same among fewer ranks.
        """
        if self._is_excused or self._is_alone or self._has_left:
            return result
        if source is not None and self._is_resuming:
            with self._in_set_up():
                return self.for_script(result, source, op)
        if source is None and not self.is_repeating:
            # Before training, a replacement would get only its own part. `Replica` refuses that.
            self._comm._note_call("the framework's gather or reduce")
        policy, needed = self._policy, range(self.world_size) if source is None else [source]
        if self.is_aside or not (absent := sorted(set(needed).difference(self.ranks))):
            return self._as_the_jobs(result, source, op)
        if policy.hook_needs_all:
            raise lost_in_a_hook(absent)
        if source is not None:
            # In a loop, a heal undoes whatever a rank that is cut off makes of its own answer.
            is_wrong = not (self.is_cut_off and policy.is_in_loop)
        else:
            needs_all = op == "sum" or self.is_cut_off or not policy.may_lose_replicas
            is_wrong = policy.phase is Phase.BETWEEN and needs_all and not self.is_repeating
        if is_wrong:
            raise driftsum.Incomplete(
                f"this call needs ranks {absent}, which are out or have gone on without this rank. "
                "Catch driftsum.Incomplete to go on without its result",
                ranks=absent,
            )
        return self._as_the_jobs(result, source, op)

    def _as_the_jobs(self, own: _Result, source: int | None, op: str) -> _Result:
        """Records a result, or gives a process that is behind the one that the job has recorded."""
        policy, kind = self._policy, f"the framework's {op} from {source}"
        if self.is_repeating or not (stretch := policy.results.stretch):
            return own
        tensors = [it for it in tree_leaves(own) if isinstance(it, Tensor)]
        if not self.is_aside:
            if stretch.has_room(size := sum(it.nbytes for it in tensors)):
                data = pickle.dumps(tree_map_only(Tensor, Tensor.cpu, own) if tensors else own)
                if stretch.has_room(len(data) - size):
                    stretch.keep(kind, data)
            return own
        is_in_set_up = policy.phase is Phase.SET_UP and source is not None
        if is_in_set_up and not policy.results.kept:
            fetch_results(registration.communicator(), policy)
        if recorded := stretch.take(kind):
            result: _Result = pickle.loads(recorded)
            if tensors:
                result = tree_map_only(Tensor, lambda it: it.to(tensors[0].device), result)
            return result
        if is_in_set_up and source != self.rank:
            raise driftsum.Incomplete(
                f"this replacement needs what rank {source} has broadcast in its set-up, and the "
                "job has no record of that, since it has yet to train. Start the job again"
            )
        return own

    def repeating(self, function: Callable[[], _Result]) -> _Result:
        """Between attempts: runs it until no rank is lost meanwhile. It shares its work by `ranks`.

        After a loss it runs on to its end with its own answers, and any error of its is dropped.
        """
        if self.is_repeating:
            return function()
        while True:
            self._counted_on = self.ranks
            try:
                result = function()
                self.exchange("the end of an evaluation")
                if not self.is_spoilt:
                    return result
            except Exception:
                if not self.is_spoilt:
                    raise
            finally:
                self._counted_on = None

    def by_first(self, action: Callable[[], object], may_be_doubled: bool = False) -> None:
        """The first rank does it while the others wait, and the next if that is lost meanwhile.

        The others needn't call it, as after `if rank == 0`. Then nobody takes over. A rank that is
        cut off can't learn whether the first is alive, and so does it too if it `may_be_doubled`.
        """
        if self.is_writing:
            action()
        while not (self.is_aside or self.is_writing):
            if (first := self._members()[0]) == self.rank:
                with self._beating():
                    return self._do(action)
            self._await_heart()
            while first in self._members() and not self.is_cut_off:
                if self._round(_WAITING).get(first, (_BUSY,))[0] != _BUSY:
                    return
            if self.is_cut_off:
                return self._do(action) if may_be_doubled else None

    @contextlib.contextmanager
    def taking_time(self, purpose: str) -> Iterator[None]:
        """Round the work of `leaders`. All ranks leave it together, and none is dropped as late."""
        with self._in_set_up():
            with self._beating():
                yield
            self.barrier(purpose, self.leaders)

    def confirm(self) -> bool:
        """In `by_first`: whether the others still count this rank in."""
        while not self._round(_BUSY):
            pass
        return self._mode is _Mode.TOGETHER

    def confirm_soon(self) -> bool:
        """As `confirm`, but False if the others are elsewhere, as in `dist.barrier()`."""
        answers: list[bool] = []

        def ask() -> None:
            with contextlib.suppress(driftsum.Error):
                answers.append(self.confirm())

        (thread := threading.Thread(target=ask, name="driftsum-confirm", daemon=True)).start()
        thread.join(_LAST_BEAT_S)
        return any(answers)

    @property
    def _is_between_loops(self) -> bool:
        is_together = self._mode is _Mode.TOGETHER and not self._is_alone
        return is_together and self._policy.phase is Phase.BETWEEN

    @property
    def _can_hand_on(self) -> bool:
        """Whether an error would have new processes make the last step again."""
        has_copy = position_in(registration.communicator()).history.hooks == OPEN
        return self._policy.hook_needs_all and has_copy and self._comm._native.is_restarted()

    @property
    def _is_resuming(self) -> bool:
        is_new = self.is_aside and self._policy.phase is Phase.SET_UP
        return is_new and bool(self._comm._native.has_resumed())

    def _hear_barrier(self) -> None:
        if self._policy.phase is Phase.SET_UP:
            self.milestones.reach("dist.barrier()")
        elif not self._is_alone:
            self.replayers.barrier()

    def _in_set_up(self) -> contextlib.AbstractContextManager[None]:
        """The ranks of a job that resumes by itself are all new, and so can meet."""
        if self._is_resuming:
            return patched(self, _mode=_Mode.TOGETHER)
        return contextlib.nullcontext()

    @contextlib.contextmanager
    def _beating(self) -> Iterator[None]:
        """A thread answers the others' calls meanwhile, for up to `timeout`."""
        is_over, deadline = threading.Event(), time.monotonic() + self._comm._native.timeout_s()
        has_succeeded = False

        def beat() -> None:
            # The script's own next call meets the same error.
            with contextlib.suppress(driftsum.Error):
                while not is_over.wait(_HEARTBEAT_S):
                    if time.monotonic() < deadline:
                        self.confirm()
                while has_succeeded and not self._round(_DONE):
                    pass

        self._await_heart()
        self._heart = heart = threading.Thread(target=beat, name="driftsum-heartbeat", daemon=True)
        heart.start()
        try:
            yield
            has_succeeded = True
        finally:
            is_over.set()
            # Not for good, since the others may be waiting for this rank in `dist.barrier()`.
            heart.join(_LAST_BEAT_S)

    def _await_heart(self) -> None:
        if self._heart:
            self._heart.join()

    def _do(self, action: Callable[[], object]) -> None:
        self.is_writing = True
        try:
            with self.alone():
                action()
        except Exception as error:
            # The rank that has taken over deletes this one's unfinished files.
            if self.confirm():
                raise
            _log.warning("rank %d was cut off while it saved, and gives up: %r", self.rank, error)
        finally:
            self.is_writing = False

    def _round(self, code: int, data: bytes = b"") -> dict[int, tuple[int, bytes]]:
        """Each rank's code, with its data if all codes are equal. Empty if a rank was lost."""
        with self._lock:
            if self._mode is not _Mode.TOGETHER:
                return {self.rank: (code, data)}
            began = _now()
            if len(ranks := self._members()) == 1:
                self._met_at = began
                return {self.rank: (code, data)}
            try:
                answers = _all_gather(self._group_of(ranks), code, data)
            except (driftsum.Incomplete, driftsum.Aborted, driftsum.AgentLost) as error:
                rest = [it for it in ranks if it not in error.ranks]
                if isinstance(error, driftsum.Incomplete) and self.rank in rest and rest != ranks:
                    self._members = rest.copy
                else:
                    self.cut_off()
                return {}
            if any(it == _PARTED for it, _ in answers):
                self.cut_off()
                return {}
            self._met_at = began
            if ranks[0] == 0 and answers[0][0] in (code, _BUSY):
                self.on_rank_0()
            return dict(zip(ranks, answers, strict=True))

    def _group_of(self, ranks: list[int]) -> driftsum.Group:
        if (key := tuple(ranks)) not in self._groups:
            self._groups[key] = self._comm.group(ranks, name="framework")
        return self._groups[key]


def _now() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def _all_gather(group: driftsum.Group, code: int, data: bytes) -> list[tuple[int, bytes]]:
    heads = np.empty((group.world_size, 2), np.int64)
    group.all_gather(heads, np.array([code, len(data)], np.int64))
    codes, sizes = heads.T.tolist()
    if len(set(codes)) > 1 or not any(sizes):
        return [(it, b"") for it in codes]
    group.all_gather(whole := np.empty(sum(sizes), np.uint8), np.frombuffer(data, np.uint8), sizes)
    return [(code, it.tobytes()) for it in np.split(whole, np.cumsum(sizes[:-1]))]


def _tensor_of(data: bytes) -> Tensor:
    form, _, values = data.partition(b"\n")
    dtype, shape = json.loads(form)
    tensor = torch.empty(shape, dtype=getattr(torch, dtype), device="cpu")
    as_bytes(tensor)[:] = np.frombuffer(values, np.uint8)
    return tensor


_teams = weakref.WeakKeyDictionary[driftsum.Communicator, Team]()


def join() -> Team:
    """This process's team. It starts `torch.distributed`, unless the script has done so."""
    if not dist.is_initialized():
        registration.init_process_group(replica_size=1)
    if dist.get_backend() != "driftsum" or registration.communicator().replica_size != 1:
        raise driftsum.ConfigError(
            "torch.distributed has been started in a way that can't take a replacement in. Import "
            "Driftsum's adapter first, and take init_process_group() out of the script, or make it "
            "driftsum.torch.init_process_group(replica_size=1). Each rank must hold the whole model"
        )
    if (comm := registration.communicator()) not in _teams:
        _teams[comm] = Team(comm)
        # The frameworks know only torchrun's names for these.
        os.environ.update(RANK=str(comm.rank), WORLD_SIZE=str(comm.world_size))
        host = next((it for it in comm.layout if comm.rank in it), [comm.rank])
        os.environ.setdefault("LOCAL_RANK", str(host.index(comm.rank)))
        os.environ.setdefault("LOCAL_WORLD_SIZE", str(len(host)))
        # Accelerate insists on one, though nothing connects to it.
        os.environ.setdefault("MASTER_ADDR", "localhost")
    return _teams[comm]

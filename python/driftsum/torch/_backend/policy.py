"""What becomes of PyTorch's collectives while a replica is out, or a rank is catching up.

`torch.distributed` can't report who took part in a call, and nothing is made up for an absent rank.
So a call either works with the replicas that are present, or needs them all. Wherever the failure
of one that needs all would end the job, it is refused at once, so that no fault is the first to
tell. A fault only cuts `on_commit` short, and so an evaluation may gather there.
"""

import enum
import warnings
from collections.abc import Callable, Iterable, Sequence

from torch import Tensor

import driftsum
from driftsum.torch._backend import callers, setup
from driftsum.torch._backend.results import Results


class Phase(enum.Enum):
    """Where the script is."""

    BARE = enum.auto()
    """No `Replica` drives the job, so a call gets the library's own outcome."""
    SET_UP = enum.auto()
    """Before this process's first iteration."""
    BODY = enum.auto()
    ON_COMMIT = enum.auto()
    BETWEEN = enum.auto()
    """After a loop, and before the next if there is one."""
    BEHIND = enum.auto()
    """After a loop that the job had left before this rank was back."""


class Need(enum.Enum):
    """Which of its group's replicas a collective needs."""

    ANY = enum.auto()
    """It means the same among fewer: an average, a minimum, a maximum or a barrier."""
    SUM = enum.auto()
    """It adds up those that are present, but its caller may count on all."""
    GATHER = enum.auto()
    """All, since nothing may stand in an absent rank's place. `on_commit` may try one of all."""
    ALL = enum.auto()


class WouldBeIncomplete(driftsum.ConfigError, driftsum.Incomplete):
    """A collective is refused now, since it would be incomplete whenever a replica is out."""


class Policy:
    """The rules for one process. `Replica` moves `phase` along, and the groups ask `admit`."""

    def __init__(self, comm: driftsum.Communicator) -> None:
        self._comm, self._size = comm, comm.replica_size or comm.world_size
        self.transactional = comm.replica_size is not None
        """All steps of an iteration lack the same replicas, so an average of the rest is right."""
        self.may_lose_replicas = self.transactional and comm.max_missing >= self._size
        self.phase = Phase.SET_UP if self.transactional else Phase.BARE
        self.is_in_loop = False
        """Whether a `Replica`'s loop is running. Unlike `phase`, another thread can rely on it."""
        self.is_recording = False
        """Whether the body is a function of `Replica.record`, which can wait for all replicas."""
        self.hooks_follow_commits = False
        """Whether a framework's hooks run in place of `on_commit`. They may change weights."""
        self.partial_sums = False
        """The user has said that a sum over the rest is right too, whatever it is used for."""
        self.attempt: driftsum.Iteration | None = None
        """A `Replica`'s open attempt, or its last."""
        self.disturbed = False
        """Whether a fault has met a call since the body, or `on_commit`, began."""
        self.calls = self.direct_calls = 0
        """How many calls have come through `torch.distributed`, and straight to the library."""
        self.calls_with_data = 0
        """Those of `calls` that are no barriers."""
        self.has_given_nan = False
        """Whether that has stood in for the result of a call that this rank has left out."""
        self.refusal: Exception | None = None
        """Why this rank may make no more calls."""
        self.needed_all: str | None = None
        """A call after the last loop that needed all replicas. That is fine at the script's end."""
        self.on_counted: Callable[[str, Sequence[Tensor]], None] = lambda name, tensors: None
        """Hears of each `SUM` across replicas in the body, and may refuse it."""
        self.on_outputs: Callable[[Sequence[Tensor]], None] = lambda tensors: None
        """Hears of what each call across replicas writes to, outside a body."""
        self.on_barrier: Callable[[], None] = lambda: None
        """Hears of each barrier of all ranks in the set-up or a replay, and may hold this one."""
        self.unspread: dict[object, Exception] = {}
        """Each DDP whose first broadcast a lost rank has cut short. Only `Replica` mends that."""
        self.before_call: Callable[[], None] = lambda: None
        """Precedes each call and each loop."""
        self.seed_broadcast = setup.SeedBroadcast()
        self.results = Results()

    @property
    def absent(self) -> frozenset[int]:
        """The ranks that `attempt` lacks. Once a body has asked, a lost replica aborts it."""
        return frozenset(self.attempt.missing if self.attempt else ())

    @property
    def all_calls(self) -> int:
        return self.calls + self.direct_calls

    @property
    def hook_needs_all(self) -> bool:
        """Whether a result that lacks a rank could change weights that must be a calm run's."""
        is_in_hook = self.hooks_follow_commits and self.phase is Phase.ON_COMMIT
        return is_in_hook and not self.may_lose_replicas

    @property
    def unguarded(self) -> str | None:
        """A collective of the set-up that a replacement would make too, and fail in."""
        return self._comm._unguarded_call

    def ddp_that_may_lose_ranks(self) -> object:
        """The DDP whose constructor is calling, if the job could go on after a death now."""
        may_go_on = self.may_lose_replicas or self._comm._native.is_restarted()
        return setup.ddp_being_built() if self.phase is Phase.SET_UP and may_go_on else None

    def spread_by_replica(self, modules: Iterable[object]) -> Exception | None:
        """Iteration 0 spreads these, and no others. Gives what has cut their DDP short."""
        errors = [self.unspread.pop(it) for it in modules if it in self.unspread]
        if self.unspread:
            raise next(iter(self.unspread.values()))
        return errors[0] if errors else None

    def spans_replicas(self, ranks: Sequence[int]) -> bool:
        return len({rank // self._size for rank in ranks}) > 1

    def has_all_replicas(self, ranks: Sequence[int]) -> bool:
        return len({rank // self._size for rank in ranks}) * self._size == self._comm.world_size

    def shards_of(self, ranks: Sequence[int]) -> tuple[int, ...]:
        return tuple(sorted({rank % self._size for rank in ranks}))

    def whole_replicas(self, ranks: Iterable[int]) -> frozenset[int]:
        """All ranks of the replicas that these are in."""
        firsts = {rank - rank % self._size for rank in ranks}
        return frozenset(first + shard for first in firsts for shard in range(self._size))

    def admit(
        self, name: str, need: Need, ranks: Sequence[int], spans: bool, tensors: Sequence[Tensor]
    ) -> bool:
        """Says whether to make a call or leave it out, or raises. `spans`: it crosses replicas."""
        self.before_call()
        self.calls += 1
        self.calls_with_data += name != "barrier"
        if self.refusal:
            raise self.refusal
        is_barrier_of_all = name == "barrier" and len(ranks) == self._comm.world_size
        if is_barrier_of_all and self.phase in (Phase.SET_UP, Phase.BEHIND):
            self.on_barrier()
        if self.phase is Phase.SET_UP:
            if name == "barrier" or setup.is_under_way():
                return not self._comm._joined_late or self._comm._native.has_resumed()
            self._comm._note_call(name)
        elif self.unspread:
            raise next(iter(self.unspread.values()))
        elif self.phase is Phase.BEHIND:
            warnings.warn(
                "this rank is catching up with the job, and leaves out the collectives between "
                "its loops. What it computes there means nothing: evaluate and save in on_commit",
                stacklevel=1,
            )
            return False
        elif (
            name == "broadcast"
            and self.phase is not Phase.BARE
            and self.seed_broadcast.is_under_way()
        ):
            return not (self.seed_broadcast.is_past or self.absent)
        elif spans and name in ("send", "recv") and self.phase is Phase.BODY:
            # Even if no replica can be out, these are likely a pipeline's stages, and no replicas.
            raise _needs_all(name)
        elif spans and self.may_lose_replicas and need is not Need.ANY:
            if self.phase is not Phase.BODY:
                self._check_outside_a_body(name, need, ranks)
            elif self.is_recording:
                if need is not Need.SUM:
                    self._check_present(name, ranks)
            elif need is not Need.SUM:
                raise _needs_all(name)
            elif not self.partial_sums:
                self.on_counted(name, tensors)
        return True

    def _check_outside_a_body(self, name: str, need: Need, ranks: Sequence[int]) -> None:
        if need is Need.SUM or self.phase is Phase.BARE:
            return
        if self.phase is Phase.BETWEEN:
            self.needed_all = name
        elif need is Need.ALL or len(ranks) < self._comm.world_size:
            # A failure must end `on_commit` on every rank, or the rest would wait in later calls.
            raise _needs_all(name)
        self._check_present(name, ranks)

    def _check_present(self, name: str, ranks: Sequence[int]) -> None:
        if self.absent and (absent := sorted(self.absent.intersection(ranks))):
            self.disturbed = True
            raise driftsum.Incomplete(
                f"this {name} needs ranks {absent}, whose replicas are out. Catch "
                "driftsum.Incomplete to go on without its result, or use all_reduce",
                ranks=absent,
            )

    def check_between_loops(self) -> None:
        if self.needed_all:
            raise _needs_all(self.needed_all)


def is_batch_norm() -> bool:
    """Whether the caller is `SyncBatchNorm`. It counts its rows, so it is right among fewer."""
    return callers.include("torch.nn.modules._functions")


def lost_in_a_hook(ranks: Iterable[int]) -> driftsum.Incomplete:
    return driftsum.Incomplete(
        f"this call follows the optimizer's step and lacks ranks {(lost := sorted(ranks))}, so the "
        "weights might differ from an undisturbed run's. Make it before the step, where a fault "
        "repeats it. Under Accelerate an evaluation may use gather_for_metrics. If the call only "
        "serves a log, catch driftsum.Error round it",
        ranks=lost,
    )


def _needs_all(name: str) -> Exception:
    return WouldBeIncomplete(
        f"this {name} needs certain ranks of other replicas, so it would fail whenever one is out. "
        "Use all_reduce, a group within the replica such as replica.group, or "
        "replica.save_checkpoint(). on_commit may gather from all ranks, and any call may be in "
        "replica.record(), or follow wait_for_all(). The stages of a pipeline belong within a "
        "replica"
    )

"""The group of a transactional job: the plain one, wrapped in the rules for absent replicas."""

import functools
import math
import warnings
from collections.abc import Callable, Sequence
from typing import Any

from torch import Tensor

import driftsum
from driftsum import Op, Report
from driftsum.torch._backend import collectives, replayed, setup, stand_ins
from driftsum.torch._backend.channel import Call, Channel, Operation, Step
from driftsum.torch._backend.collectives import Tensors
from driftsum.torch._backend.context import Context
from driftsum.torch._backend.group import ProcessGroup, op_of
from driftsum.torch._backend.line import Line
from driftsum.torch._backend.memory import PinnedPool
from driftsum.torch._backend.policy import Need, Phase, Policy, is_batch_norm, lost_in_a_hook
from driftsum.torch._backend.stand_ins import StandIn
from driftsum.torch._backend.work import Work, uncompiled

_ABORTS = (driftsum.Aborted, driftsum.AgentLost)
# By a reduction's kind, or else by the operation's name.
_NEEDS = dict.fromkeys(("AVG", "MIN", "MAX", "barrier"), Need.ANY)
_NEEDS |= dict.fromkeys(("SUM", "PREMUL_SUM"), Need.SUM)
_NEEDS |= dict.fromkeys(("all_gather", "gather"), Need.GATHER)
_REPLAYED = (Phase.ON_COMMIT, Phase.BETWEEN, Phase.BEHIND)
_PARTIAL_SUM = "a replica is out, so a SUM across replicas lacks it. Use AVG for a mean"
_ASYNC_SAVE_IN_LOOP = (
    "async_save can't use a group of Driftsum's while Replica trains: each of its calls would fall "
    "into whichever attempt is open on each rank. Use replica.save_checkpoint(), or give "
    "async_save a Gloo group of this replica's ranks"
)


def group_class(context: Context) -> type[ProcessGroup]:
    return TolerantGroup if context.policy.transactional else ProcessGroup


class TolerantChannel(Channel):
    """Under `Replica`, it reduces among those ranks whose replicas are present."""

    def __init__(
        self,
        open_group: Callable[[Sequence[int]], driftsum.Group],
        ranks: Sequence[int],
        pool: PinnedPool,
        policy: Policy,
    ) -> None:
        super().__init__(open_group, ranks, pool)
        self.spans_replicas, self._policy = policy.spans_replicas(ranks), policy
        self._narrowed: dict[tuple[int, ...], Channel] = {}

    def all_reduce(self, out: Tensor | None, data: Tensor, op: Op) -> Step:
        policy, phase = self._policy, self._policy.phase
        report = yield from self._among_present(lambda it: it.all_reduce_members(out, data, op))
        is_partial = bool(report.missing) or report.world_size < self.size
        if is_partial and policy.results.stretch:
            policy.results.stretch.lacks_a_rank = True
        if op == "sum" and is_partial:
            if phase in (Phase.BARE, Phase.SET_UP):
                raise self._incomplete(report)
            if not policy.partial_sums:
                warnings.warn(_PARTIAL_SUM, stacklevel=1)
        return report

    def barrier(self) -> Step:
        return self._among_present(Channel.barrier_of_members)

    def present(self) -> Channel:
        """The group of those of its ranks that take part in the open attempt."""
        return self._without(self._policy.absent)

    def _among_present(self, call: Callable[[Channel], Call]) -> Step:
        """The steps of an attempt leave its absent replicas out by themselves.

        Between iterations a call needs its whole group, so it is made in that of the ranks that are
        present. If a replica is lost meanwhile, the call fails for all, with their buffers
        untouched, and all make it again without that replica.
        """
        policy = self._policy
        if not self.spans_replicas or policy.phase in (Phase.BODY, Phase.BARE, Phase.SET_UP):
            return (yield [call(self)])[0]
        absent, needs_all = policy.absent, policy.hook_needs_all
        while True:
            try:
                return (yield [call(self._without(absent))._replace(is_last=False)])[0]
            except driftsum.Incomplete as error:
                lost = policy.whole_replicas(error.ranks)
                if needs_all:
                    raise lost_in_a_hook(lost) from error
                if self.ranks[self.rank] in lost or lost <= absent:
                    raise
                absent, policy.disturbed = absent | lost, True

    def _without(self, absent: frozenset[int]) -> Channel:
        if not absent or absent.isdisjoint(self.ranks):
            return self
        ranks = tuple(rank for rank in self.ranks if rank not in absent)
        if ranks not in self._narrowed:
            self._narrowed[ranks] = Channel(self._open_group, ranks, self._pool)
        self._narrowed[ranks].timeout_s = self.timeout_s
        return self._narrowed[ranks]

    def _incomplete(self, report: Report) -> driftsum.Incomplete:
        """In a transactional job only a call inside an iteration can lack ranks."""
        remedy = "Use ReduceOp.AVG, or train with driftsum.torch.Replica"
        return self._lacking(report, "a call in iteration", self._group.committed(), remedy)


@uncompiled
class TolerantGroup(ProcessGroup):
    """Asks the policy about each of the script's calls, and lets a body run on after an abort."""

    def broadcast_from_member(self, tensors: Tensors, root: int) -> Work:
        """Broadcasts from a rank that is known to take part in the attempt."""
        line, own = self._main_line, collectives.taken(tensors)
        operation = collectives.broadcast(line.channel, own, root)
        return self._launch(line, self._wrap_own(operation, own), None, tensors, own)

    def _open_channel(self, ranks: Sequence[int] | None, name: str) -> Channel:
        kind = functools.partial(TolerantChannel, policy=self._context.policy)
        return self._context.channel(ranks, name, kind)

    def _line_of_async_save(self) -> Line:
        if self._context.policy.is_in_loop and self.size() > 1:
            warnings.warn(_ASYNC_SAVE_IN_LOOP, stacklevel=1)
            raise driftsum.ConfigError(_ASYNC_SAVE_IN_LOOP)
        return super()._line_of_async_save()

    def _wrap_own(self, operation: Operation, outputs: Tensors) -> Operation:
        in_body = self._context.policy.phase is Phase.BODY
        return self._surviving(operation, stand_ins.filled(outputs, 0) if in_body else None)

    def _wrap(
        self,
        channel: Channel,
        operation: Operation,
        opts: Any,
        outputs: Tensors,
        inputs: Tensors,
        to: int | None,
    ) -> Operation:
        assert isinstance(channel, TolerantChannel)
        policy, name = self._context.policy, operation.__name__  # type: ignore[attr-defined]
        need = _NEEDS.get(collectives.kind_of(op_of(opts)) if name == "all_reduce" else name)
        ranks, spans = channel.ranks, channel.spans_replicas
        if to is not None and spans:
            spans = policy.spans_replicas(ranks := [ranks[channel.rank], *ranks[to : to + 1]])
        in_body, may_lack = policy.phase is Phase.BODY, spans and policy.may_lose_replicas
        if in_body and may_lack and need in (Need.SUM, Need.GATHER) and is_batch_norm():
            need = Need.ANY
            if (present := channel.present()) is not channel and name == "all_gather":
                operation = _gather_statistics(channel, present, outputs, inputs)
            elif present is not channel:
                operation = collectives.all_reduce(present, outputs, op_of(opts))
        if spans and not in_body:
            policy.on_outputs(outputs)
        is_root = name == "broadcast" and getattr(opts, "rootRank", opts) == channel.rank
        stretch = None if in_body or not spans else policy.results.stretch
        if (own := policy.results.stretch) and not spans:
            own.own_calls += 1
            if policy.phase is Phase.BETWEEN and replayed.receives_objects(name):
                operation = replayed.kept(operation, outputs, own, name, is_common=False)
        is_common = policy.has_all_replicas(ranks) if stretch else False
        if stretch and policy.phase in _REPLAYED and replayed.is_same_for_all(name, opts, outputs):
            # A sum and a gather mean something else once the job has more or fewer replicas.
            is_scalable = is_common and (need is Need.ANY or name == "broadcast")
            call = f"{name} {hash(policy.shards_of(ranks) if is_scalable else tuple(ranks))}"
            call += " in each replica" * is_scalable
            if policy.phase is not Phase.BEHIND and not stretch.is_replay:
                operation = replayed.kept(operation, outputs, stretch, call, is_common)
            elif result := replayed.taken(outputs, stretch, call, is_root):
                return leave_out(result)
        if stretch and stretch.is_replay and is_common:
            return leave_out(self._left_out(name, outputs, inputs))
        if stretch and name == "barrier":
            stretch.common_calls += is_common
        if not policy.admit(name, need or Need.ALL, ranks, spans, inputs or outputs):
            return leave_out(self._left_out(name, outputs, inputs))
        if ddp := policy.ddp_that_may_lose_ranks():
            operation = _or_unspread(policy, ddp, operation, self._left_out(name, outputs, inputs))
            operation.__name__ = name  # type: ignore[attr-defined]
        if not in_body:
            return self._surviving(operation, None)
        if name == "all_reduce":
            # Zeros would fail a check by MIN, end a loop on a mean loss, or be a SUM's divisor.
            return self._surviving(operation, stand_ins.own_input(outputs))
        if name == "all_gather":
            return self._surviving(operation, stand_ins.own_copies(outputs, inputs))
        if is_root or name == "send":
            return self._surviving(operation, stand_ins.nothing)
        return self._wrap_own(operation, outputs)

    def _left_out(self, name: str, outputs: Tensors, inputs: Tensors) -> StandIn:
        """What writes the outputs of a call that isn't made."""
        if name == "scatter":
            return setup.own_part(outputs[0], self.rank())
        if name == "recv":
            stretch = self._context.policy.results.stretch
            is_kept = stretch and replayed.receives_objects(name)
            result = replayed.taken(outputs, stretch, name, False) if stretch and is_kept else None
            return result or stand_ins.filled(outputs, 0)
        if name != "all_gather":
            return stand_ins.nothing
        # A rank that is behind may save what it gathers, which then must not look like weights.
        if self._context.policy.phase is Phase.BEHIND and inputs[0].is_floating_point():
            self._context.policy.has_given_nan = True
            return stand_ins.filled(outputs, math.nan)
        return stand_ins.own_copies(outputs, inputs)

    def _surviving(self, operation: Operation, stand_in: StandIn | None) -> Operation:
        wrapped = _survive(self._context.policy, operation, stand_in)
        wrapped.__name__ = operation.__name__  # type: ignore[attr-defined]
        return wrapped


def _survive(policy: Policy, operation: Operation, stand_in: StandIn | None) -> Operation:
    """Only a body's operations have a `stand_in`, which writes their outputs after an abort."""
    try:
        return (yield from operation)
    except driftsum.Incomplete:
        policy.disturbed |= not stand_in
        raise
    except _ABORTS:
        policy.disturbed = True
        if not stand_in:
            raise
    stand_in()
    return True


def _or_unspread(policy: Policy, ddp: object, operation: Operation, stand_in: StandIn) -> Operation:
    """After a death the survivors go on as the replacement does, which leaves these calls out."""
    try:
        if ddp not in policy.unspread:
            return (yield from operation)
        yield []
    except driftsum.Incomplete as error:
        policy.unspread[ddp] = error
    stand_in()


def leave_out(stand_in: StandIn) -> Operation:
    """Takes the place of a collective that the rest of the job made long ago."""
    yield []
    stand_in()


def _gather_statistics(
    channel: Channel, present: Channel, outputs: Tensors, inputs: Tensors
) -> Operation:
    """An absent rank's are zeros, which `SyncBatchNorm` takes for an empty batch."""
    rows = outputs if len(outputs) > 1 else outputs[0].view(channel.size, -1).unbind()
    row_of = dict(zip(channel.ranks, rows, strict=True))
    for row in rows:
        row.zero_()
    return collectives.all_gather(present, [[row_of[it] for it in present.ranks]], inputs)

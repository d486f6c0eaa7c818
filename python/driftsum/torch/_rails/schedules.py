"""The native calls that make up a collective, on each route.

Every schedule has the same four stages. A message's tag is that of the stage which posts it, since
on Gloo the stages of different calls run at once.
"""

from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from itertools import pairwise
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor
from torch._C._distributed_c10d import AllreduceOptions, ReduceScatterOptions

from driftsum.torch._rails.policy import Route, Schedule
from driftsum.torch._rails.streams import AFTER, BEFORE, LAND, LAUNCH, STAGES, Stages, Timer

Native = Any
"""A process group, or a bare backend."""
Pieces = Mapping[int, Sequence[Tensor]]
Messages = Mapping[int, Tensor]

_LOOK, TAGS = STAGES, STAGES + 1
# One message fills the NIC while the other is acknowledged.
_TURNS_AT_ONCE = 2
_OLD_NAMES = {"all_gather": "_allgather_base", "reduce_scatter": "_reduce_scatter_base"}
_FOLDS = {"MIN": torch.minimum, "MAX": torch.maximum}
_FOLDS |= dict.fromkeys(("SUM", "AVG", "PREMUL_SUM"), torch.add)


@dataclass(frozen=True)
class Call:
    """Both tensors have one row, or one for each rank. A column of `target` depends only on the
    same column of `source`, so any range of columns is a smaller call of the same kind."""

    kind: str
    source: Tensor
    target: Tensor
    op: dist.ReduceOp

    @property
    def factor(self) -> Any:
        return self.op.__getstate__()[1] if self.op.op.name == "PREMUL_SUM" else None  # type: ignore[index]

    @property
    def is_routable(self) -> bool:
        """Whether we can do its arithmetic ourselves, and tell that other rails' is the same."""
        is_plain = self.source.is_floating_point() or self.op.op.name in ("SUM", "MIN", "MAX")
        return is_plain and self.op.op.name in _FOLDS and not isinstance(self.factor, Tensor)


def native(group: Native, call: Call) -> Any:
    source, target = call.source.view(-1), call.target.view(-1)
    if call.kind == "all_reduce":
        (options := AllreduceOptions()).reduceOp = call.op
        return group.allreduce([source], options)
    method = getattr(group, f"{call.kind}_single", None) or getattr(group, _OLD_NAMES[call.kind])
    (scatter := ReduceScatterOptions()).reduceOp = call.op
    return method(target, source, *([scatter] if call.kind == "reduce_scatter" else []))


class Schedules:
    def __init__(self, across: Native, within: Native, first_tag: int) -> None:
        self._across, self._within, self._tag = across, within, first_tag
        self._host, self._hosts = across.rank(), across.size()
        self._rail, self._rails = within.rank(), within.size()

    def stages(self, call: Call, route: Route, timer: Timer) -> Stages:
        if route.schedule is Schedule.PAIRS:
            return self._pairs(call, route, timer)
        if route.schedule is Schedule.STRAIGHT:
            return self._straight(call, timer)
        well = [rail for rail in range(self._rails) if rail not in route.rails]
        if self._rail in well:
            return self._carry(call, sorted(route.rails), well, timer)
        return self._lend(call, well)

    def nested(self, call: Call, mates: Sequence[int], route: Route, timer: Timer) -> Stages:
        """A call of a group that has the rails `mates` on each host. Each takes one part."""
        count, me = len(mates), mates.index(self._rail)

        def among_mates(out: Tensor, into: Tensor, stage: int) -> None:
            into[me] = out[me]
            others = [(index, rail) for index, rail in enumerate(mates) if index != me]
            sides = ({rail: [side[index]] for index, rail in others} for side in (out, into))
            self._trade(self._within, *sides, stage=stage)

        def by_mate(rows: Tensor) -> Tensor:
            return rows.view(self._hosts, count, -1).transpose(0, 1)

        if call.kind == "all_gather":
            part = call.source.new_empty(self._hosts, call.source.shape[1])
            yield from self.stages(replace(call, target=part), route, timer)
            among_mates(part.expand(count, -1, -1), by_mate(call.target), AFTER)
            return
        is_scatter = call.kind == "reduce_scatter"
        parts = by_mate(call.source) if is_scatter else _padded(call.source, count)[:, None]
        among_mates(parts, received := parts.new_empty(parts.shape), BEFORE)
        part = _fold(received, call)
        op = call.op if call.factor is None else dist.ReduceOp(dist.ReduceOp.SUM)
        inner = Call(call.kind, part, call.target if is_scatter else part, op)
        yield from self.stages(inner, route, timer)
        if not is_scatter:
            among_mates(part.expand(count, -1, -1), received, AFTER)
            call.target.copy_(received.view(1, -1)[:, : call.target.shape[1]])

    def neighbours(self) -> list[int]:
        """The hosts before and after this one in a ring, in an order in which they meet in twos."""
        host, hosts = self._host, self._hosts
        return list(dict.fromkeys((host + side) % hosts for side in (1, -1)[:: (-1) ** host]))

    def look(self, like: Tensor, nbytes: int, timers: Mapping[int, Timer]) -> Stages:
        """Times an exchange with each of some hosts."""
        out, into = like.new_zeros(2, nbytes, dtype=torch.uint8)
        for host, timer in timers.items():
            with timer:
                # A send may return before its bytes arrive. The second, of one byte, answers it.
                for size in (nbytes, 1):
                    self._trade(
                        self._across, {host: [out[:size]]}, {host: [into[:size]]}, stage=_LOOK
                    )
        yield from ()

    def connect(self, like: Tensor) -> Stages:
        """NCCL would connect two ranks only at their first message, and block the caller for it."""
        others = [rail for rail in range(self._rails) if rail != self._rail]
        sides = ({rail: [like.new_zeros(1)] for rail in others} for _ in range(2))
        self._trade(self._within, *sides, stage=_LOOK)
        yield from ()

    def _straight(self, call: Call, timer: Timer) -> Stages:
        yield
        with timer:
            work = native(self._across, call)
            yield
            work.wait()
        yield

    def _lend(self, call: Call, well: list[int]) -> Stages:
        cuts = _cuts(call.source.shape[1], well).items()
        self._trade(self._within, {k: [call.source[:, cut]] for k, cut in cuts}, {}, stage=BEFORE)
        yield from (None, None, None)
        self._trade(self._within, {}, {k: [call.target[:, cut]] for k, cut in cuts}, stage=AFTER)

    def _carry(self, call: Call, slow: list[int], well: list[int], timer: Timer) -> Stages:
        cut = _cuts(columns := call.source.shape[1], well)[self._rail]
        widths = [columns] + [cut.stop - cut.start] * len(slow)
        source = target = call.source.new_empty(len(call.source), sum(widths))
        if call.kind != "all_reduce":
            target = source.new_empty(len(call.target), sum(widths))
        (own, *lent), (result, *owed) = source.split(widths, 1), target.split(widths, 1)  # type: ignore[no-untyped-call]
        own.copy_(call.source)
        self._trade(
            self._within, {}, {k: [it] for k, it in zip(slow, lent, strict=True)}, stage=BEFORE
        )
        yield from self._straight(replace(call, source=source, target=target), timer)
        self._trade(
            self._within, {k: [it] for k, it in zip(slow, owed, strict=True)}, {}, stage=AFTER
        )
        call.target.copy_(result)

    def _pairs(self, call: Call, route: Route, timer: Timer) -> Stages:
        """An all-reduce is a reduce-scatter, and then an all-gather."""
        is_reduce, hosts = call.kind == "all_reduce", self._hosts
        rows = _padded(call.source, hosts) if is_reduce else call.source.expand(hosts, -1)
        received = call.target if call.kind == "all_gather" else rows.new_empty(rows.shape)
        spread, cross, gather = self._all_to_all(rows, received, route)
        self._trade(self._within, *spread, stage=BEFORE)
        yield
        with timer:
            finish = self._post(self._across, *cross, stage=LAUNCH)
            yield
            if is_reduce:
                finish()
                self._trade(self._within, *gather, stage=LAND)
                rows = _fold(received, call).expand(hosts, -1)
                spread, cross, gather = self._all_to_all(rows, received, route)
                self._trade(self._within, *spread, stage=LAND)
                finish = self._post(self._across, *cross, stage=LAND)
                yield
            finish()
        if not is_reduce:
            yield
        self._trade(self._within, *gather, stage=AFTER)
        if is_reduce:
            call.target.copy_(received.view(1, -1)[:, : call.target.shape[1]])
        elif call.kind == "reduce_scatter":
            call.target.copy_(_fold(received, call))

    def _all_to_all(self, out: Tensor, into: Tensor, route: Route) -> list[tuple[Pieces, Pieces]]:
        """The trades that swap row h with host h: within this host, across, and within again.

        Where either host's NIC is slow, the other rails carry the row in pieces.
        """
        lent, owed, held = (defaultdict[int, list[Tensor]](list) for _ in range(3))
        sent, received = {}, {}
        for host in range(self._hosts):
            if host == self._host:
                into[host] = out[host]
                continue
            slow = sorted({rail for at, rail in route.nics if at in (host, self._host)})
            cuts = _cuts(out.shape[1], [rail for rail in range(self._rails) if rail not in slow])
            if cut := cuts.get(self._rail):
                guests = out.new_empty(len(slow), cut.stop - cut.start).unbind()
                sent[host], received[host] = [out[host], *guests], [into[host], *guests]
                for rail, guest in zip(slow, guests, strict=True):
                    held[rail].append(guest)
            else:
                for rail, cut in cuts.items():
                    lent[rail].append(out[host, cut])
                    owed[rail].append(into[host, cut])
        return [(lent, held), (sent, received), (held, owed)]

    def _trade(self, group: Native, out: Pieces, into: Pieces, *, stage: int) -> None:
        self._post(group, out, into, stage=stage)()

    def _post(self, group: Native, out: Pieces, into: Pieces, *, stage: int) -> Callable[[], None]:
        """Sends each rank its pieces in one message. Gives what fills `into` from theirs."""
        sends = {peer: flat for peer, it in out.items() if len(flat := _joined(it))}
        receives = {peer: flat for peer, it in into.items() if len(flat := _joined(it, fill=False))}
        if any(flat.is_cuda for flat in (*sends.values(), *receives.values())):
            wait = _post_together(group, sends, receives)
        else:
            turns = _TURNS_AT_ONCE if group is self._across and stage != _LOOK else group.size()
            wait = _post_in_turns(group, sends, receives, self._tag + stage, turns)

        def finish() -> None:
            wait()
            sends.clear()  # Only now may their memory be reused.
            for peer, flat in receives.items():
                if not _is_flat(pieces := into[peer]):
                    parts = flat.split([piece.numel() for piece in pieces])  # type: ignore[no-untyped-call]
                    for piece, part in zip(pieces, parts, strict=True):
                        piece.copy_(part.view(piece.shape))

        return finish


def _post_together(group: Native, sends: Messages, receives: Messages) -> Callable[[], object]:
    """For NCCL, whose sends and receives would wait for each other unless launched as one."""
    device = next(iter((sends or receives).values())).device
    group._start_coalescing(device)
    for post, messages in (group.recv, receives), (group.send, sends):
        for peer, flat in messages.items():
            post([flat], peer, 0)
    return group._end_coalescing(device).wait  # type: ignore[no-any-return]


def _post_in_turns(
    group: Native, sends: Messages, receives: Messages, tag: int, at_once: int
) -> Callable[[], object]:
    """For Gloo. In turn n, each rank sends to the nth after it, and hears from the nth before it.

    If all hosts sent to one at the same time, they would overflow its queue, and TCP would stall.
    So a turn begins only when the message of `at_once` turns before has arrived.
    """
    arrivals = {peer: group.recv([flat], peer, tag) for peer, flat in receives.items()}

    def wait() -> None:
        rank, size, works = group.rank(), group.size(), []
        for turn in range(1, size):
            if turn > at_once and (arrival := arrivals.pop((rank - turn + at_once) % size, None)):
                arrival.wait()
            if (peer := (rank + turn) % size) in sends:
                works.append(group.send([sends[peer]], peer, tag))
        for work in [*arrivals.values(), *works]:
            work.wait()

    return wait


def _is_flat(pieces: Sequence[Tensor]) -> bool:
    return len(pieces) == 1 and pieces[0].is_contiguous()


def _joined(pieces: Sequence[Tensor], fill: bool = True) -> Tensor:
    if _is_flat(pieces):
        return pieces[0].view(-1)
    if fill:
        return torch.cat([piece.reshape(-1) for piece in pieces])
    return pieces[0].new_empty(sum(piece.numel() for piece in pieces))


def _cuts(columns: int, rails: Sequence[int]) -> dict[int, slice]:
    """Equal shares. Shares by measured rates fail: a small one looks slow, and so shrinks more."""
    ends = [columns * index // len(rails) for index in range(len(rails) + 1)]
    return {rail: slice(*pair) for rail, pair in zip(rails, pairwise(ends), strict=True)}


def _padded(row: Tensor, rows: int) -> Tensor:
    if excess := -row.numel() % rows:
        row = torch.cat([row, row.new_zeros(1, excess)], dim=1)
    return row.view(rows, -1)


def _fold(rows: Tensor, call: Call) -> Tensor:
    """Reduces along the first axis, in `reference_sum`'s order and precision."""
    name, is_half = call.op.op.name, rows.is_floating_point() and rows.element_size() < 4
    wide = rows.float() if is_half else rows
    parts = list(wide if call.factor is None else wide * call.factor)
    while len(parts) > 1:
        twos = [parts[index : index + 2] for index in range(0, len(parts), 2)]
        parts = [_FOLDS[name](*two) if len(two) == 2 else two[0] for two in twos]
    total: Tensor = parts[0] / len(rows) if name == "AVG" else parts[0]
    return total.to(rows.dtype)

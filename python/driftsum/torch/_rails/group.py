"""The collectives of a native group, on whichever route its block has agreed."""

import contextlib
import warnings
import zlib
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor

import driftsum
from driftsum.torch._rails.layout import hang_up
from driftsum.torch._rails.policy import NEVER, Look, Order, Policy, Route, Schedule, Timed, Times
from driftsum.torch._rails.schedules import TAGS, Call, Native, Schedules, native
from driftsum.torch._rails.streams import (
    STAGES,
    Clock,
    Inline,
    Pipeline,
    Stages,
    Timer,
    Work,
    Worker,
    drain_at_exit,
)
from driftsum.torch._rails.switch import Switch

Least = Callable[[Times], None]
"""Replaces an array by its elementwise minimum over some ranks."""

# By the tensors' device. A smaller call is mostly latency: it goes straight, and isn't counted.
_LEAST_BYTES = {"cpu": 64 << 10, "cuda": 1 << 20}
_LOOK_BYTES = {"cpu": 512 << 10, "cuda": 16 << 20}
_CALLS_A_REPORT = 4
# Pairs is chosen when many NICs are slow, so the next fault is near. The caller is then held.
_AHEAD_IN_PAIRS = 8
# Far from the tags that a script would use on the same groups.
_FIRST_TAG = 1 << 24
_SUM = dist.ReduceOp.SUM
_FEWER = "some ranks on its hosts have stopped, or make fewer large calls than this one"
_made = 0


class Control(NamedTuple):
    """How a block's ranks agree: all of them, and those of one host."""

    block: Least
    host: Least
    natives: Sequence[Native] = ()
    """The groups that those two use, if they go through Gloo."""


class RailGroup:
    """Collectives on NCCL or Gloo that go round a slow NIC, through the host's other ranks.

    All ranks of `comm` make one at the same point, and then the same large calls in the same order,
    from one thread at a time. Tensors must be contiguous. While all rails are well, a call is
    `across`'s own. Make no other collective on `across` while one of these is under way.

    Args:
        across: this rank's native process group, with one rank on each host.
        within: a native group of this host's ranks, one for each rail.
        comm: a Driftsum group of all ranks on those hosts, which carries timings and decisions.
        ahead: holds the caller at this many calls past the last that all ranks have reported, so
            that a fault is avoided within a training step. By default that takes until the next.
    """

    def __init__(
        self,
        across: Native,
        within: Native,
        comm: driftsum.Group,
        ahead: int | None = None,
        *,
        _control: Control | None = None,
        _mates: Sequence[int] = (),
    ) -> None:
        if ahead is not None and ahead < 1:
            raise driftsum.InvalidArgument(f"ahead must be 1 or more, or None, not {ahead}")
        self._device = device_of(across)
        self._across, self._mates, self._job = across, _mates, comm._job
        self._natives = [across, within, *(_control.natives if _control else ())]
        self._host, self._rail = across.rank(), within.rank()
        self._shape = across.size(), within.size()
        self._ahead = ahead or NEVER
        self._window_size = max(1, min(_CALLS_A_REPORT, self._ahead // 2))
        self._calls, self._looks = self._runner(STAGES), self._runner(1)
        self._watcher, self._switch, self._policy = Worker(), Switch(), Policy(*self._shape)
        self._route, self._clock = Route(), Clock() if self._device.type == "cpu" else None
        self._window: list[tuple[Timed, Timer]] = []
        self._last: Work | None = None
        self._look: tuple[Work, dict[int, Timer]] | None = None
        self._is_grid = self._is_on = self._is_named = False
        self._lost_reports: Exception | None = None
        self._has_warned = False
        drain_at_exit()
        self._meet(within, comm, _control)

    @property
    def slow(self) -> list[int]:
        """The rails that have a slow NIC, numbered as in `within`."""
        return sorted(self._policy.route.rails) if self._is_on else []

    def all_reduce(self, tensor: Tensor, op: Any = _SUM) -> Work:
        """Reduces `tensor` in place. All ranks get the same bits, which may depend on the route."""
        return self._start("all_reduce", tensor, tensor, op)

    def all_gather(self, output: Tensor, tensor: Tensor) -> Work:
        """Fills `output` with all ranks' tensors, end to end."""
        return self._start("all_gather", output, tensor, _SUM)

    def reduce_scatter(self, output: Tensor, tensor: Tensor, op: Any = _SUM) -> Work:
        """Reduces all ranks' tensors, and gives rank i the ith of as many equal parts."""
        return self._start("reduce_scatter", output, tensor, op)

    def report(self) -> None:
        """Reports the calls since the last report, however few. All ranks call it at one point.

        If they have made different numbers of calls, this shows it, and nobody waits for the rest.
        """
        self._watcher.put(partial(self._watch, self._last, self._window))
        self._window = []

    def finish(self) -> None:
        """Blocks until the calls so far have ended and been reported. Raises if one has failed.

        Leaving a `comm.iteration` block does this before it votes.
        """
        if self._last:
            self.join(self._last)
        self._switch.wait_for(self._watcher.drained())

    def join(self, work: Work) -> None:
        """Blocks the thread until a call has ended, also on NCCL."""
        self._switch.wait_for(work.launched)
        if work.event:
            work.event.synchronize()

    def abandon(self, error: BaseException) -> None:
        """Has `finish`, `join` and all later large calls fail. An aborted iteration does this."""
        self._switch.fail(error)
        self._name_own_nic(False)

    def is_large(self, tensor: Tensor) -> bool:
        """Whether a call on `tensor` is large enough to be timed and routed."""
        least = _LEAST_BYTES[self._device.type] * max(1, len(self._mates))
        return tensor.device == self._device and tensor.nbytes >= least

    def _runner(self, stages: int) -> Pipeline | Inline:
        return Inline(self._device) if self._device.type == "cuda" else Pipeline(stages)

    def _meet(self, within: Native, comm: driftsum.Group, control: Control | None) -> None:
        """Checks that the groups form a grid of hosts and rails, and takes the first survey."""
        global _made
        hosts, rails = self._shape
        # Each group must agree on the other's numbering, or pieces would reach the wrong ranks.
        is_askew = not (self._is_same(within, self._host) & self._is_same(self._across, self._rail))
        same = [hosts, rails, self._ahead]
        facts = np.array([-_made, -is_askew, *same, *np.negative(same)])
        least = control.block if control else partial(least_of, comm)
        least(facts)
        number, _made = -int(facts[0]), 1 - int(facts[0])
        self._schedules = Schedules(self._across, within, _FIRST_TAG + TAGS * number)
        if facts[4] != -facts[7]:
            raise driftsum.Mismatch("the ranks of a RailGroup were given different values of ahead")
        is_grid = not facts[1] and (facts[2:4] == -facts[5:7]).all()
        if not is_grid or (not control and comm.world_size != hosts * rails):
            return self._warn("its groups don't have one rank for each host and rail")
        if min(hosts, rails) < 2:
            return self._warn("it needs at least two hosts, and two ranks on each")
        if not control:
            # Groups of our own, since the caller may go on using `comm`.
            places = np.empty(comm.world_size, np.int64)
            comm.all_gather(places, np.array([self._host], np.int64))
            members = range(comm.world_size), np.flatnonzero(places == self._host)
            groups = (comm.group(ranks, name=f"rails {number}") for ranks in members)
            control = Control(partial(least_of, next(groups)), partial(least_of, next(groups)))
            self._job._layers.add(self)
        self._control, self._is_grid, self._is_on = control, True, True
        like = torch.empty(0, device=self._device)
        self._looks.start(self._schedules.connect(like), like)
        self._start_look(range(rails))  # The first exchanges also open connections.
        self._survey()

    def _is_same(self, group: Native, value: int) -> bool:
        native_least(group, both := torch.tensor([value, -value], device=self._device))
        return not both.sum().item()

    def _start(self, kind: str, output: Tensor, tensor: Tensor, op: Any) -> Work:
        call = self._checked(kind, output, tensor, op)
        if output.is_cuda and torch.cuda.is_current_stream_capturing():
            return Inline(torch.device("cpu")).start(
                self._stages(call, Route(), Timer(Clock())), output
            )
        nbytes = max(call.source.nbytes, call.target.nbytes)
        timer, route = Timer(self._clock), Route()
        is_large = self.is_large(output) or self.is_large(tensor)
        if is_counted := self._is_grid and is_large and call.is_routable:
            route = self._next_route()
        self._last = work = self._calls.start(self._stages(call, route, timer), output, call)
        if is_counted:
            self._window.append((Timed(route, _signature(call), nbytes), timer))
            if len(self._window) == self._window_size:
                self.report()
        return work

    def _checked(self, kind: str, output: Tensor, tensor: Tensor, op: Any) -> Call:
        size = self._shape[0] * max(1, len(self._mates))
        rows = {"all_gather": (1, size), "reduce_scatter": (size, 1)}.get(kind, (1, 1))
        columns = tensor.numel() // rows[0]
        if (tensor.numel(), output.numel()) != (rows[0] * columns, rows[1] * columns):
            text = f"{tensor.numel()} elements can't give {output.numel()} among {size} ranks"
            raise driftsum.InvalidArgument(f"{kind}: {text}")
        for it in (tensor, output):
            if not it.is_contiguous() or it.dtype != tensor.dtype or it.device != self._device:
                text = f"the tensors must be contiguous, of one type, and on {self._device}"
                raise driftsum.InvalidArgument(f"{kind}: {text}")
        source, target = tensor.data.view(rows[0], columns), output.data.view(rows[1], columns)
        return Call(kind, source, target, op if type(op) is dist.ReduceOp else dist.ReduceOp(op))

    def _next_route(self) -> Route:
        if self._lost_reports:
            self._warn(f"its ranks can't exchange timings: {self._lost_reports}")
        is_pairs = self._route.schedule is Schedule.PAIRS
        ahead = min(self._ahead, _AHEAD_IN_PAIRS) if is_pairs else self._ahead
        for route, look in self._switch.next_call(ahead):
            self._route = route
            if look is Look.PROBE:
                self._start_look(self._route.rails)
            elif look is Look.SURVEY:
                self._survey()
        return self._route

    def _stages(self, call: Call, route: Route, timer: Timer) -> Stages:
        with self._or_hang_up():
            if route.schedule is not Schedule.STRAIGHT and not self._is_alike_on_host(call):
                route = Route()
            if len(self._mates) > 1:
                yield from self._schedules.nested(call, self._mates, route, timer)
            else:
                yield from self._schedules.stages(call, route, timer)

    def _is_alike_on_host(self, call: Call) -> bool:
        """A report would tell too late that a neighbour's pieces belong to another kind of call."""
        try:
            self._control.host(both := np.array([1, -1]) * _signature(call))
        except driftsum.Timeout as error:
            raise driftsum.Timeout(f"a call can't be rerouted, as {_FEWER}: {error}") from error
        return not both.sum()

    @contextlib.contextmanager
    def _or_hang_up(self, unless: tuple[type[Exception], ...] = ()) -> Iterator[None]:
        """After an error this rank will never do the rest of its part. If it lives on, as under
        `Replica`, the others would wait for it for as long as Gloo's own timeout."""
        try:
            yield
        except unless:
            raise
        except Exception:
            for group in self._natives:
                if device_of(group).type == "cpu":
                    hang_up(group)
            raise

    def _start_look(self, rails: Sequence[int] | frozenset[int]) -> Work:
        hosts = self._schedules.neighbours() if self._rail in rails else []
        timers = {host: Timer(self._clock and Clock()) for host in hosts}
        like, nbytes = torch.empty(0, device=self._device), _LOOK_BYTES[self._device.type]

        def look(earlier: Work | None) -> Stages:
            if earlier:
                # Calls on the old route may still be using the slow NIC.
                earlier.launched.result()
                if earlier.event:
                    earlier.event.wait()
            yield from self._schedules.look(like, nbytes, timers)

        work = self._looks.start(look(self._last), like)
        self._look = work, timers
        return work

    def _look_times(self) -> Times:
        """The NICs' times, and then 1 if this rank's part of the look is over."""
        times = np.full(self._shape, NEVER)
        if not (self._look and self._look[0].is_completed()):
            return np.append(times, 0)
        self._look[0].launched.result()
        for host, timer in self._look[1].items():
            ends = [self._host, host]
            times[ends, self._rail] = np.minimum(times[ends, self._rail], timer.nanoseconds())
        return np.append(times, 1)

    def _handle_look(self, times: Times) -> None:
        self._look = None
        self._policy.handle_look(times[:-1].reshape(self._shape))
        self._name_own_nic((self._host, self._rail) in self._policy.located)

    def _survey(self) -> None:
        """All callers are at one call, and the watchers are idle. So the result needs no switch."""
        try:
            with self._or_hang_up():
                self.finish()
                if self._lost_reports:
                    raise self._lost_reports
                if self._is_on:
                    self.join(self._start_look(range(self._shape[1])))
                    self._control.block(times := self._look_times())
                    self._handle_look(times)
                    self._route = self._policy.route
        except BaseException as error:
            self._switch.fail(error)
            raise

    def _watch(self, last: Work | None, window: list[tuple[Timed, Timer]]) -> None:
        """Without reports the route stays as it is. `Switch` fails if another rank's may not."""
        try:
            if self._is_on and not self._lost_reports:
                if last:
                    last.launched.result()
                with self._or_hang_up(unless=(driftsum.Error,)):
                    self._report(window)
                self._switch.note_reported(len(window))
        except Exception as error:
            self._lost_reports = error
            self._switch.note_reported()
            if isinstance(error, driftsum.Timeout):
                self._warn(f"{_FEWER}: {error}")

    def _report(self, window: list[tuple[Timed, Timer]]) -> None:
        calls = [call for call, _ in window]
        times = np.full((self._window_size, self._shape[1]), NEVER)
        times[: len(calls), self._rail] = [timer.nanoseconds() for _, timer in window]
        signature = zlib.crc32(repr([call.shape for call in calls]).encode())
        is_probing = self._policy.awaited is Look.PROBE
        look = self._look_times() if is_probing else np.zeros(1, np.int64)
        self._control.block(
            report := np.concatenate([[signature, -signature], times.ravel(), look])
        )
        if report[:2].sum():
            self._is_on = False
            self._name_own_nic(False)
            self._warn("the groups on its hosts make different calls")
            self._switch.agree(Order(Route(), None), self._greatest)
            return self._switch.note_reported()
        self._policy.handle_calls(calls, report[2 : -len(look)].reshape(times.shape)[: len(calls)])
        if report[-1]:
            self._handle_look(report[-len(look) :])
        if order := self._policy.poll_order():
            self._switch.agree(order, self._greatest)

    def _greatest(self, number: int) -> int:
        with self._or_hang_up():
            self._control.block(negated := np.array([-number]))
        return -int(negated[0])

    def _name_own_nic(self, is_slow: bool) -> None:
        """Tells the agent, for `driftsum status`."""
        if is_slow != self._is_named:
            self._is_named = is_slow
            self._job._note_slow_rail(self, self._rail if is_slow else None)

    def _warn(self, reason: str) -> None:
        if not self._has_warned:
            self._has_warned = True
            warnings.warn(f"this group won't go round slow NICs, as {reason}", stacklevel=1)


def device_of(group: Native) -> torch.device:
    """NCCL takes the current GPU's tensors. Gloo can send only the CPU's."""
    names = [group.name()] if not hasattr(group, "_device_types") else []
    names += [group._get_backend(it).name() for it in getattr(group, "_device_types", ())]
    is_nccl = "nccl" in names
    return torch.device("cuda", torch.cuda.current_device()) if is_nccl else torch.device("cpu")


def _signature(call: Call) -> int:
    facts = call.kind, call.source.shape, call.source.dtype, call.op.op.name, call.factor
    return zlib.crc32(repr(facts).encode())


def native_least(group: Native, array: Times | Tensor) -> None:
    row = torch.as_tensor(array)[None]
    native(group, Call("all_reduce", row, row, dist.ReduceOp(dist.ReduceOp.MIN))).wait()


def least_of(group: driftsum.Group, array: Times) -> None:
    if missing := group.all_reduce(array, op="min").missing:
        raise driftsum.Incomplete(f"ranks {[group.ranks[it] for it in missing]} are missing")

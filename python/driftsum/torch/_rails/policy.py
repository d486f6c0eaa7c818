"""Which NICs are slow, and which route to take. It has no clock and no I/O.

All ranks of a block give their own `Policy` the same times, so they all decide alike.
"""

import enum
from collections.abc import Hashable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

Times = npt.NDArray[np.int64]
Nic = tuple[int, int]
"""A host and a rail, numbered within the block."""

NEVER = 1 << 62
"""In place of a time that nobody has measured."""

# What takes SLOW times as long as it should adds the excess to a score, and CONVICTING is a
# verdict. One call counts as at most WORST times: so it takes 3 calls at a tenth, or 14 at half.
_SLOW, _WORST, _CONVICTING = 1.5, 4.0, 7.0
# The bar for a call against its own past, which varies more than one rail against another.
_UNUSUAL = 3.0
_MOST_SHAPES = 1024
# The next four are counted in calls.
_PROBE_EVERY, _SURVEY_EVERY = 16, 256
_RELAPSE_WITHIN, _MOST_PROBATION = 256, 2048
# Pairs takes many small messages, so it must halve the busiest NIC's bytes to be worth it. And each
# rank connects to all hosts for it.
_PAIRS_OVERHEAD, _MOST_PAIRED_HOSTS = 2.0, 64


class Schedule(enum.Enum):
    STRAIGHT = enum.auto()
    """The native call, and no more."""
    DETOUR = enum.auto()
    """The slow rails are idle, and the native calls of the others carry their tensors."""
    PAIRS = enum.auto()
    """Each two hosts exchange their parts directly, on the rails that are well at both."""


class Look(enum.Enum):
    """A measurement of single NICs. A ring's time can't tell which of its hosts is slow."""

    PROBE = enum.auto()
    """Of the idle rails, while calls go on."""
    SURVEY = enum.auto()
    """Of all rails, while calls wait."""


@dataclass(frozen=True)
class Route:
    schedule: Schedule = Schedule.STRAIGHT
    rails: frozenset[int] = frozenset()
    """The rails that have a slow NIC."""
    nics: frozenset[Nic] = frozenset()
    """For pairs, the slow NICs."""
    load: float = 1.0
    """The bytes through the busiest NIC, over those of the straight route."""


class Order(NamedTuple):
    """What all ranks are to do from one call on."""

    route: Route
    look: Look | None


class Timed(NamedTuple):
    """A call that has been made. Calls of one `shape` should take equally long."""

    route: Route
    shape: Hashable
    nbytes: int


class Policy:
    def __init__(self, hosts: int, rails: int) -> None:
        """The first thing to hand it is a survey."""
        self.route = Route()
        self.awaited: Look | None = Look.SURVEY
        """The look that has been ordered, and whose times have yet to come."""
        self.located: frozenset[Nic] = frozenset()
        """The NICs that the last look found slow."""
        self._ordered = self.route
        # A rail that the calls have shown to be slow is so on all hosts, until a look knows better.
        self._slow = np.zeros((hosts, rails), bool)
        self._scores, self._overall_score = np.zeros(rails), 0.0
        self._usual: dict[Hashable, float] = {}
        self._usual_look = float(NEVER)
        self._calls = self._looked_at = 0
        # For each rail: when it was last seen slow, when it was released, and for how many calls
        # it must look well.
        self._seen_slow, self._released = np.zeros(rails, int), np.full(rails, -NEVER)
        self._probation = np.zeros(rails, int)

    def handle_calls(self, calls: Sequence[Timed], times: Times) -> None:
        """`times[call, rail]` is the least that any rank of the rail took.

        A late rank lengthens everyone's call but its own, so the least time is the network's.
        """
        largest = max((call.nbytes for call in calls), default=1)
        for call, row in zip(calls, times, strict=True):
            self._calls += 1
            if call.route == self.route and self.awaited is not Look.SURVEY and row.min() < NEVER:
                # A small call is mostly latency, and says little either way.
                self._weigh(call, row, call.nbytes / largest)
        for rail in np.flatnonzero(self._scores >= _CONVICTING):
            probation = self._probation[rail]
            relapse = self._calls - self._released[rail] < _RELAPSE_WITHIN + probation
            longer = np.clip(4 * probation, _RELAPSE_WITHIN // 2, _MOST_PROBATION)
            self._probation[rail] = longer if relapse else 0
            self._slow[:, rail], self._scores[rail], self._seen_slow[rail] = True, 0, self._calls
            self._looked_at = -NEVER
            self.route = _best_route(self._slow)

    def handle_look(self, times: Times) -> None:
        """`times[host, rail]` is the least time of any exchange that the NIC took part in."""
        is_survey, measured = self.awaited is Look.SURVEY, times < NEVER
        normal = float(np.quantile(times[measured], 0.25))
        if is_survey:
            self._usual_look = normal
        # All NICs of a rail may be slow, if its switch is. An idle rail is allowed some noise.
        slow = measured & (times > _SLOW * min(normal, 1.25 * self._usual_look))
        if not self._slow.any() and (times > _UNUSUAL * normal).any(axis=0).mean() <= 0.5:
            slow[:] = False  # The calls will show a few slow rails, and on more evidence.
        for rail in np.flatnonzero(measured.any(axis=0)):
            has_served = self._calls - self._seen_slow[rail] >= self._probation[rail]
            if slow[:, rail].any():
                self._slow[:, rail], self._seen_slow[rail] = slow[:, rail], self._calls
            elif self._slow[:, rail].any() and has_served:
                self._slow[:, rail], self._released[rail] = False, self._calls
        before, self.route = self.route, _best_route(self._slow)
        self.located, self.awaited, self._looked_at = _nics(slow), None, self._calls
        if is_survey:
            self._scores[:], self._overall_score, self._ordered = 0, 0, self.route
            if self.route == before:
                self._usual.clear()  # No NIC is to blame, so this is how long calls take now.

    def poll_order(self) -> Order | None:
        """What has changed since the last order, if anything."""
        if self.awaited is Look.SURVEY:
            return None
        look, since = None, self._calls - self._looked_at
        if self._overall_score >= _CONVICTING:
            look = Look.SURVEY
        elif self.route.schedule is Schedule.DETOUR:
            look = Look.PROBE if not self.awaited and since >= _PROBE_EVERY else None
        elif self.route.rails and since >= _SURVEY_EVERY:
            look = Look.SURVEY
        if not look and self.route == self._ordered:
            return None
        self._ordered, self.awaited = self.route, look or self.awaited
        return Order(self.route, look)

    def _weigh(self, call: Timed, times: Times, weight: float) -> None:
        used = np.sort(times[times < NEVER])
        if call.route.rails and call.route.schedule is not Schedule.DETOUR:
            typical = used[-1]  # The rails' loads differ, so they can't be compared.
        else:
            typical = used[(len(used) - 1) // 2]
            slowdowns = np.where(times < NEVER, times / typical, 0)
            self._scores = _scored(self._scores, slowdowns, weight)
        # If most rails slow down at once, only the past shows it.
        if len(self._usual) > _MOST_SHAPES:
            self._usual.clear()
        time = typical / call.route.load
        usual = self._usual.setdefault(call.shape, time)
        slowdown = time / usual - (_UNUSUAL - _SLOW)
        self._overall_score = float(_scored(self._overall_score, slowdown, weight))
        if slowdown <= _SLOW:
            self._usual[call.shape] += (time - usual) / 8


def _scored(
    score: npt.ArrayLike, slowdown: npt.ArrayLike, weight: float
) -> npt.NDArray[np.float64]:
    """A cumulative sum of excesses, which each call without one halves."""
    excess, score = np.minimum(slowdown, _WORST) - _SLOW, np.asarray(score)
    return np.asarray(np.where(excess > 0, score + weight * excess, score * (1 - weight / 2)))


def _best_route(slow: npt.NDArray[np.bool_]) -> Route:
    (hosts, count), rails = slow.shape, frozenset(np.flatnonzero(slow.any(axis=0)).tolist())
    if not rails:
        return Route()
    detour = count / (count - len(rails)) if len(rails) < count else np.inf
    if hosts <= _MOST_PAIRED_HOSTS and (usable := ~(slow[:, None] | slow)).any(axis=2).all():
        shares = usable * count / usable.sum(axis=2, keepdims=True)
        shares[np.diag_indices(hosts)] = 0
        pairs = float(shares.sum(axis=1).max()) / (hosts - 1)
        if pairs * _PAIRS_OVERHEAD < detour:
            return Route(Schedule.PAIRS, rails, _nics(slow), pairs)
    if len(rails) < count:
        return Route(Schedule.DETOUR, rails, load=detour)
    return Route(Schedule.STRAIGHT, rails)


def _nics(slow: npt.NDArray[np.bool_]) -> frozenset[Nic]:
    return frozenset((host, rail) for host, rail in np.argwhere(slow).tolist())

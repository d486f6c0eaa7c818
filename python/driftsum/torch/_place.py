"""Where in its script a process is. One that was replaced, or out, is at an earlier line."""

import dis
import inspect
import json
import weakref
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from types import CodeType
from typing import Any

from torch import Tensor, nn
from torch.distributed.tensor import DTensor

import driftsum
from driftsum.torch._copied_errors import Description, describe, rebuild
from driftsum.torch._successors import always_leads_to

_MISSED = (
    "this rank has missed the training of an earlier Replica, and the job's present one lacks some "
    "of that model's parameters, so nothing can heal them. Keep the earlier model in this one or "
    "in `state`, or use it only in its own Replica's `on_commit`"
)
AFTER = "after the loop "
"""Before a loop's name, it names the place of a rank that makes collectives after a `break`."""
_POPS = ("POP_TOP", "POP_ITER")


def _refuse(*arguments: Any, **options: Any) -> Any:
    raise driftsum.ConfigError(_MISSED)


class _MissedParameter(nn.Parameter):
    """The job has trained it without this rank. Whatever is computed from it would be wrong."""

    __torch_function__ = classmethod(_refuse)


class _MissedShard(DTensor):
    """The same for a sharded parameter."""

    __slots__ = ()
    __torch_function__ = classmethod(_refuse)
    to_local = _refuse


_BARRED: dict[type, type] = {nn.Parameter: _MissedParameter, DTensor: _MissedShard}


class Healed(list[Tensor]):
    """The parameters that a heal of one `Replica` brings. That `Replica` keeps this list alive.

    A weak reference to each would make `Module.to` fail for a sharded model, and a plain one from
    the `Place` would keep the model and the job in memory for ever.
    """


class Place:
    """What the `Replica`s that one process makes, one after the other, must know of each other."""

    def __init__(self, is_replacement: bool) -> None:
        self.has_state = not is_replacement
        """Whether this process has had the job's state."""
        self.is_behind = False
        """Whether its last attempt found that the job had left its loop."""
        self.commits = 0
        """How many iterations the job had committed when that attempt began."""
        self.newest = 0
        """The number of its newest `Replica`, from 1."""
        self.kept: list[Any] | None = None
        """The job's state, if that is of a `Replica` that this process has yet to reach."""
        self.left_behind: list[list[int]] = []
        """By each earlier `Replica`'s number, the indices of its parameters that the next lacks."""
        self._parameters: Callable[[], Healed | None] = Healed
        self._barred: set[int] = set()

    def add_replica(self, parameters: Iterable[Tensor]) -> Healed:
        """`parameters` are all that a heal of the new `Replica` brings."""
        known = {id(it): it for it in parameters}
        left = [index for index, it in enumerate(self._parameters() or ()) if id(it) not in known]
        if self.kept and not self._barred.issuperset(left):
            raise driftsum.ConfigError(_MISSED)
        self.left_behind.append(left)
        self.newest += 1
        self._parameters, self._barred = weakref.ref(healed := Healed(known.values())), set()
        return healed

    def bar(self, left_behind: list[list[int]]) -> None:
        """Makes each use fail of those of the newest `Replica`'s parameters that no heal brings.

        `left_behind` is a donor's, which has gone on to a later one. A script that has finished
        with those parameters can then join that. Another library's subclass can't be barred.
        """
        parameters = self._parameters()
        assert parameters is not None, "the Replica that is being healed holds them"
        for index in left_behind[self.newest]:
            parameter = parameters[index]
            if barred := _BARRED.get(type(parameter)):
                parameter.__class__ = barred
                self._barred.add(index)


_places = weakref.WeakKeyDictionary[driftsum.Communicator, Place]()


def place_in(comm: driftsum.Communicator) -> Place:
    return _places.setdefault(comm, Place(comm._joined_late))


class Loop:
    """The loop that the job is in, as a part of the shared state.

    As a rule the number of updates shows whether a loop is over. But `break` leaves a loop before
    its count, and a checkpoint that is loaded between two loops turns the number back. Then a loop
    is known by its count and its line.

    A `break` aborts the attempt, so a comparison comes before the next commit. There all ranks tell
    where they are, and all count alike, so it doesn't matter which of them is a later donor.
    """

    def __init__(self) -> None:
        self.has_gone_back = False
        self.name = ""
        # The loop that this process has last passed, or left by `break`.
        self._last_left = ""
        # How often the job has left each loop by `break`, and how often this process has passed it
        # for that. A script that comes back to a loop more often must enter it, or it would spin.
        self._breaks, self._passes = Counter[str](), Counter[str]()
        # As `_breaks`, but with this rank's breaks that the others have yet to follow.
        self._own = Counter[str]()
        # The loops left since the last commit. Until the next, that is taken for the job's doing.
        self._recent: set[str] = set()
        # The last loop, if an exception has ended it here, and that exception if it was seen.
        self._failed: tuple[str, CodeType, int] | None = None
        self._error: Description | None = None
        # The loops whose last `break` was in fact an exception, which a replacement must raise too.
        self._errors: dict[str, Description] = {}
        # That of the loop which this rank has just passed.
        self._due: Description | None = None
        self.reports: Sequence[str] = ()
        """Each `report` of the last comparison's ranks, if any of them had news."""

    @property
    def has_news(self) -> bool:
        return bool(self._recent)

    @property
    def report(self) -> str:
        """The loop that this rank is in, how often it has left that, and its recent breaks."""
        return json.dumps([self.name, self._own[self.name], self._recent_counts()], sort_keys=True)

    def is_commit_awaited(self) -> bool:
        """Whether a rank in the `reports` needs a commit after leaving a loop other than ours."""
        places = (json.loads(it)[0] for it in self.reports)
        return any(it.startswith(AFTER) and it != AFTER + self.name for it in places)

    def _recent_counts(self) -> dict[str, int]:
        return {name: self._own[name] for name in self._recent}

    def note_start(self, name: str, code: CodeType, line: int) -> None:
        """An exception counts as a `break` if a replacement can come here too.

        It can if skipping the loop brings it here, or else by raising the same exception.
        """
        failed, error = self._failed, self._error
        self._failed = self._error = self._due = None
        if failed and failed[1] is code and always_leads_to(code, failed[2], line):
            self._note_break(failed[0])
        elif failed and error and failed[0] != name:
            self._note_break(failed[0])
            self._errors[failed[0]] = error

    def note_error(self, error: Exception) -> None:
        """Any loop sees an exception from `on_commit`, but only `run` sees one from the body."""
        self._error = describe(error)

    def note_if_on_commit_failed(self, name: str, code: CodeType, line: int) -> None:
        """The loop itself has raised. An error of the library's is no way through the script."""
        if self._error:
            self._failed = name, code, line

    def note_early_end(self, name: str, code: CodeType, line: int) -> bool:
        """Says whether it is a `break`."""
        if is_break := _is_at_break(code):
            self._note_break(name)
        else:
            self._failed = name, code, line
        return is_break

    def _note_break(self, name: str) -> None:
        self._last_left = name
        self._own[name] += 1
        self._recent.add(name)
        self._errors.pop(name, None)

    def note_join(self, name: str) -> None:
        """This rank takes part from this loop, whichever its donor is in."""
        self.name = name
        self._errors.pop(name, None)

    def note_commit(self) -> None:
        """The job has left a loop only as often as each rank that is still in it."""
        reports, self.reports = [json.loads(it) for it in self.reports], ()
        for name in {name for _, _, recent in reports for name in recent}:
            inside = [count for loop, count, _ in reports if loop == name]
            count = min(inside) if inside else max(recent.get(name, 0) for _, _, recent in reports)
            self._breaks[name] = max(self._breaks[name], count)
        if reports:
            self._own |= self._breaks
            self._recent = set()

    def note_pass(self, name: str) -> None:
        """A rank that is behind passes this loop, because of a `break` or of its count."""
        if name != self.name and self._is_left(name):
            self._due = self._errors.get(name)
        self._last_left = name
        self._passes[name] += 1

    def raise_as_the_job_did(self) -> None:
        """After a pass. Otherwise the rank would miss the handler, and whatever that leads to."""
        if self._due:
            raise rebuild(self._due)

    def is_other_than(self, name: str) -> bool:
        # A donor that is just after the loop which this rank has left has yet to come to the next.
        passes_any = self.has_gone_back and self.name != AFTER + self._last_left
        return name != self.name and (passes_any or self._is_left(name))

    def _is_left(self, name: str) -> bool:
        return self._passes[name] < (self._own if name in self._recent else self._breaks)[name]

    def state_dict(self) -> list[Any]:
        counts = dict(self._breaks), self._recent_counts()
        return [self.has_gone_back, self.name, *counts, dict(self._errors)]

    def load_state_dict(self, state: list[Any]) -> None:
        """A rank that was dropped keeps its own breaks, of which the job may not have heard."""
        self.has_gone_back, self.name, breaks, recent, errors = state
        self._breaks = Counter(breaks)
        uncounted = self._own - self._breaks
        self._errors = {name: it for name, it in self._errors.items() if name in uncounted} | errors
        self._own |= self._breaks | Counter(recent)
        self._recent |= set(recent)


def _is_at_break(code: CodeType) -> bool:
    """Whether the function with this code is leaving a `for` loop by `break` or `return`.

    An exception closes the loop's generator in just the same way, but it may be one rank's own, and
    the others then stay in the loop. Only the instruction tells: `break` pops the iterator.
    """
    frame = inspect.currentframe()
    while frame and frame.f_code is not code:
        frame = frame.f_back
    return frame is not None and dis.opname[frame.f_code.co_code[frame.f_lasti]] in _POPS

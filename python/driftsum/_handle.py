"""Calls that are under way, and what they report."""

from collections.abc import Callable
from dataclasses import dataclass, field

from driftsum import _native
from driftsum._reference import Array


@dataclass(frozen=True, slots=True)
class Report:
    """Who is in a step's result. Ranks are numbered as in the group that made the step."""

    step: int
    """The step's number in its group, from 0."""
    missing: list[int]
    """The ranks that are not in the result, ascending."""
    included: bool
    """Whether this call's contribution is in the result."""
    world_size: int
    """How many ranks the group has."""
    slow_nics: list[str] = field(default_factory=list, compare=False)
    """The NICs of this rank's host that are slow or dead, by interface name."""
    slow_paths: list[int] = field(default_factory=list, compare=False)
    """The hosts to which the path from this one is slow or dead, by the whole job's `layout`."""
    result: Array | None = field(default=None, compare=False, repr=False)
    """If the call borrows its result: that, as a read-only array in shared memory.

    It stays as it is until it, its views, this report and the call's handle have been dropped.
    """

    @property
    def members(self) -> list[int]:
        """The ranks that are in the result, ascending."""
        missing = set(self.missing)
        return [rank for rank in range(self.world_size) if rank not in missing]


Rescue = Callable[[Exception], Report | None]
"""Gives a report to take the place of a call's error, or None to have that raised."""


class Handle:
    """A call that is bound to its step. It goes on, and keeps its arrays, if this is dropped.

    Leave the arrays alone until it is done. Once a wait has failed they are yours again, and
    nothing is written to them until somebody waits once more. Until then the group takes no new
    call, and completes no later one.
    """

    def __init__(self, native: _native.Handle, rescue: Rescue | None = None) -> None:
        self._native, self._rescue = native, rescue

    @property
    def step(self) -> int:
        """The call's step."""
        return self._native.step

    def wait(self, timeout: float | None = None) -> Report:
        """Waits for the result: for `timeout` seconds, or else as the job's `timeout` says."""
        try:
            return Report(*self._native.wait(timeout))
        except Exception as error:
            if self._rescue and (report := self._rescue(error)):
                return report
            raise

    def done(self) -> bool:
        """Whether `wait` would end at once. If it would return, the arrays now hold the result."""
        return self._native.done()

    def add_done_callback(self, callback: Callable[["Handle"], object]) -> None:
        """Calls `callback(handle)` once the call has ended or timed out, even if nobody waits.

        It runs on a background thread, in step order, or here and now if the call is done.
        Inside it, `handle.wait()` gives the outcome at once. After a failed wait, no `wait()` or
        `done()` there writes to your arrays: to wait again, add another callback.
        """
        self._native.add_done_callback(lambda: callback(self))

    def __repr__(self) -> str:
        return f"<driftsum.Handle of step {self.step}>"


class Rescued(Handle):
    """Of a call that has failed as it was started, and has been given a report all the same."""

    def __init__(self, report: Report) -> None:
        self._report = report

    @property
    def step(self) -> int:
        return self._report.step

    def wait(self, timeout: float | None = None) -> Report:
        return self._report

    def done(self) -> bool:
        return True

    def add_done_callback(self, callback: Callable[[Handle], object]) -> None:
        callback(self)

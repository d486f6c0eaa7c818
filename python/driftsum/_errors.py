"""Everything that Driftsum raises.

After any of these the caller's buffers are as they were, unless the call was in an iteration.
"""

import contextlib
from collections.abc import Sequence
from typing import Any

from driftsum import _native
from driftsum._handle import Handle, Report


class Error(RuntimeError):
    """The base of all Driftsum's errors. The text names the step, the ranks and the remedy."""

    step: int | None
    """The step concerned, if there is one."""
    ranks: list[int]
    """The ranks concerned, numbered across the whole job."""
    handle: Handle | None = None
    """The call, if it is still bound to its step. Waiting on it again may yet give the result."""

    def __init__(self, message: str, step: int | None = None, ranks: Sequence[int] = ()) -> None:
        super().__init__(message)
        self.step, self.ranks = step, list(ranks)

    def __reduce__(self) -> tuple[Any, ...]:
        # A handle means nothing in another process.
        return type(self), (str(self), self.step, self.ranks)


class Timeout(Error):
    """The wait ran out. A step's outcome is unknown: wait again on `handle`, or rejoin."""


class TooManyMissing(Error):
    """More than `max_missing` ranks are gone: for good, or until the wait ran out. See `handle`."""


class NoQuorum(Error):
    """The wait ran out because half of the hosts or more can't be reached. See `handle`."""


class GroupLost(Error):
    """In a plain job, every host with a member of the group was lost at once."""


class FellBehind(Error):
    """This rank was dropped from a plain job, and steps went on without it. Call `rejoin`."""


class Aborted(Error):
    """The attempt that the call belongs to will not commit. Its `iteration` block absorbs this."""


class TooManyAborts(Error):
    """Ranks gave up attempt after attempt at one iteration. The text has the last cause."""


class StateLost(Error):
    """No copy of some shard is left. Start the job again, from a checkpoint."""


class Mismatch(Error):
    """Ranks disagree on a call or on their settings. The next call works."""


class Diverged(Mismatch):
    """Replicas differ in their state. The text names the first tensor or setting that does."""


class Incomplete(Error):
    """A collective that needs certain ranks lacked one. The step is used up."""


class OutOfMemory(Error, MemoryError):
    """There was no room for a buffer."""


class ConfigError(Error):
    """A mistake in how the job was started or called."""


class InvalidArgument(ConfigError, ValueError, TypeError):
    """A mistake in a call's arguments. No step was used."""


class AuthError(Error):
    """The token is wrong."""


class AgentLost(Error):
    """The host's agent has died. `rejoin`, or the next iteration, starts another."""


class Closed(Error):
    """The communicator was closed, the job has finished, or `rejoin` gave the call up."""


def attach_outcome(
    error: BaseException, handle: _native.Handle | None, report: "_native.Fields | None"
) -> None:
    """Attaches the call's handle or report to an exception, even to `KeyboardInterrupt`."""
    if handle is not None or report is not None:
        with contextlib.suppress(AttributeError):
            error.handle = handle and Handle(handle)  # type: ignore[attr-defined]
            error.report = report and Report(*report)  # type: ignore[attr-defined]

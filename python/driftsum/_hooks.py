"""How a layer above, such as the PyTorch backend, takes part in a job's calls and iterations."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Protocol
from weakref import WeakSet

if TYPE_CHECKING:
    from driftsum._native import Origin

NO_CALLBACK = 0, False, 0, False
"""The origin of a call that nothing is known of. A message's two ends are never compared."""


class Layer(Protocol):
    """Makes calls in another library, whose results count in the attempt."""

    def finish(self) -> None:
        """Waits for those calls, and raises if one has failed."""

    def abandon(self, error: BaseException) -> None:
        """After an abort, the ranks may have made different calls."""


@dataclass(slots=True)
class Hooks:
    """One for each job. A layer may accept calls, and make them later on other threads."""

    await_calls: Callable[[], None] = lambda: None
    """Waits until the calls that the layer has accepted are made."""
    fence: Callable[[], BaseException | None] = lambda: None
    """Waits until those calls have ended, and gives an error of theirs that nobody got."""
    origin: Callable[[], "Origin"] = lambda: NO_CALLBACK
    """Which callback is making a call. The ranks compare that."""
    on_rejoin: Callable[[], object] = lambda: None
    why_unfinished: Callable[[], Exception | None] = lambda: None
    """Why this process must not tell the job that it has finished, if there is a reason."""
    layers: WeakSet[Layer] = field(default_factory=WeakSet)
    """Those that have made calls in another library since the last abort."""

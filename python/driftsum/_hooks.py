"""How a layer above, such as the PyTorch backend, takes part in a job's calls and iterations."""

import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from driftsum._handle import Rescue
    from driftsum._native import Call, Origin

NO_CALLBACK = 0, False, 0, False
"""The origin of a call that nothing is known of. A message's two ends are never compared."""


@dataclass(slots=True)
class Hooks:
    """One for each job. A layer may accept calls, and make them later on other threads."""

    await_calls: Callable[[], None] = lambda: None
    """Waits until the calls that the layer has accepted are made."""
    fence: Callable[[], BaseException | None] = lambda: None
    """Waits until those calls have ended, and gives an error of theirs that nobody got."""
    origin: Callable[[], "Origin"] = lambda: NO_CALLBACK
    """Which callback is making a call. The ranks compare that."""
    rescue: Callable[["Call", int], "Rescue"] | None = None
    """If set, it says what becomes of each call's error. It gets the group's size too."""
    on_rejoin: Callable[[], object] = lambda: None
    why_unfinished: Callable[[], Exception | None] = lambda: None
    """Why this process must not tell the job that it has finished, if there is a reason."""
    hand_on: Callable[[BaseException | None], None] = lambda _: None
    """Hears why this process is about to leave as a crash would, and may pass its state on."""
    voted_at: float = field(default_factory=lambda: time.clock_gettime(time.CLOCK_BOOTTIME))
    """When this rank voted for its last commit, or else joined. The job still had it then."""

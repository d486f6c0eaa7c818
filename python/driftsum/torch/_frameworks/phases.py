"""Accelerate's place in a script, and which call of `epochs` goes on from a checkpoint's.

A *phase* is a call, numbered as in a run from the start. A process that leaves some out makes them
as empty ones, so that a phase is the same `Replica` in every process and every launch.
"""

import dataclasses
import json
from pathlib import Path
from typing import Any

from driftsum import ConfigError
from driftsum.torch._backend import registration
from driftsum.torch._backend.results import PHASES
from driftsum.torch._replica.position import position_in

Call = tuple[int, int]
"""Its count, and the length of its dataset or 0."""
_UNKNOWN = -1


@dataclasses.dataclass
class Counts:
    steps: int = 0
    epoch: int = 0
    batch: int = 0
    """The next one that the loader gives."""
    calls: tuple[Call, ...] = ()
    """Each phase's, up to the one that the place is in. If there is none, any call goes on."""
    rows: int = 0
    """In one batch of every rank's, or 0 if that isn't known."""
    undealt: int = -1
    """See `Loader.for_training`."""
    empty: int = 0
    """The bodies that have ended without `optimizer.step()`, as if the last batch is skipped."""

    @classmethod
    def parse(cls, place: dict[str, Any]) -> "Counts":
        counts = cls(**{name: it for name, it in place.items() if name not in ("loops", "count")})
        counts.calls = tuple((count, length) for count, length in counts.calls)
        if place.get("count") is not None:
            # An earlier build has written only the calls' counts.
            counts.calls = tuple((it, _UNKNOWN) for it in (*place["loops"], place["count"]))
        if not {"calls", "undealt"} & set(place) and counts.batch:
            # An earlier release has written it.
            counts.undealt = counts.epoch
        return counts

    @property
    def phase(self) -> int:
        return len(self.calls) - 1

    @property
    def iterations(self) -> int:
        """The `Driver`'s count, which seeds each body."""
        return self.steps + self.empty

    def enter(self, calls: tuple[Call, ...], rows: int) -> None:
        """The script has come to the last of `calls`. A later phase's place stays as it is."""
        if len(calls) > len(self.calls):
            self.epoch, self.batch, self.undealt = 0, 0, -1
        if len(calls) >= len(self.calls):
            self.batch = self.batch * (self.rows or rows) // rows
            self.calls, self.rows = calls, rows

    def in_next_epoch(self) -> "Counts":
        return dataclasses.replace(self, epoch=self.epoch + 1, batch=0)

    def write(self, file: Path) -> None:
        file.write_text(json.dumps(dataclasses.asdict(self)))


class FirstCall:
    """The job's record of which phase its script has begun with, if that was not phase 0."""

    def __init__(self, call: Call) -> None:
        self._results = registration.context().policy.results
        self._key = f"{call} after {len(position_in(registration.communicator()).models)} Replicas"

    def keep(self, calls: tuple[Call, ...]) -> None:
        if calls[1:]:
            record = self._results.kept.setdefault(PHASES, {})
            record[self._key] = bytearray(json.dumps(calls).encode())

    def of_the_job(self) -> tuple[Call, ...]:
        """The phases up to that one. There are none if the job has begun with another call."""
        calls = json.loads(self._results.kept.get(PHASES, {}).get(self._key, b"[]"))
        return tuple((count, length) for count, length in calls)


def readings(call: Call, following: int, loaded: Counts, has_broken_off: bool) -> list[int]:
    """The phases that the first call after `load_state` may be.

    `following` is the one after the script's last call. It comes first if it fits no worse.
    """
    if not loaded.calls:
        return [following]
    calls = [(count, call[1] if it == _UNKNOWN else it) for count, it in loaded.calls]
    own, saved = loaded.phase, calls[-1]
    if own < following:
        may_go_back = has_broken_off and call == saved and (loaded.epoch or loaded.batch)
        return [following, own] if may_go_back else [following]
    if loaded.epoch >= saved[0] and call[1] != saved[1] and call != calls[following]:
        # The phase is over, and this call has other data.
        return [own + 1, own]
    if own == following:
        return [own]
    # A resumed script may have changed a count or its data, so only what differs says anything.
    fields = list(zip(call, calls[following], saved, strict=True))
    is_following = any(it == first != last for it, first, last in fields)
    is_own = any(it == last != first for it, first, last in fields)
    if is_following != is_own:
        return [following if is_following else own]
    return [following, own] if is_own or call[0] == saved[0] else [own]


def in_doubt(phases: list[int], loaded: Counts) -> ConfigError:
    return ConfigError(
        f"this call of epochs() may be phase {min(phases)} or {max(phases)} of the script, and the "
        f"checkpoint is at epoch {loaded.epoch} of phase {loaded.phase}. Say which with "
        "epochs(count, loader, phase=...), counting the calls of a whole run from 0. The "
        "checkpoint's phase goes on, an earlier one returns at once, and a later one begins anew"
    )

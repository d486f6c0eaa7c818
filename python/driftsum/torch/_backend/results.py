"""The results of the calls that a replacement makes again, long after the job has made them.

Those are in the *stretches* of the script that it replays: the set-up, the lines after each loop,
those that begin an epoch, and the last `on_commit`. Within a stretch, a call is known by its kind
and its turn.
"""

from collections import Counter

SET_UP, ON_COMMIT = "the set-up", "the last on_commit"
PHASES = "the phases that the set-up has left out"
# Every heal and automatic checkpoint carries the record.
_MOST_BYTES = 64 << 20
# A stretch that is this small is kept even so: such figures are the likeliest to steer training.
_SMALL_BYTES = 4 << 10
# Of the latest lines after a loop that don't fit. The open loop is the likeliest to use those.
_LATEST_BYTES = 256 << 20
# A kind with no results, which marks that stretch.
_IS_LATEST = "beyond the bound"
_HEAD = 8


class Results:
    def __init__(self) -> None:
        self.kept: dict[str, dict[str, bytearray]] = {}
        """By stretch and kind: each result's length, and then its bytes."""
        self.stretch: Stretch | None = Stretch(self, SET_UP)
        """The one that the script is in."""

    def begin(self, name: str | None, is_replay: bool = False) -> None:
        self.stretch = Stretch(self, name, is_replay) if name else None

    def begin_after_loop(self, name: str) -> None:
        self.stretch = Stretch(self, name, may_be_large=True)

    def state_dict(self) -> dict[str, dict[str, bytearray]]:
        return {
            name: {kind: it.copy() for kind, it in calls.items()}
            for name, calls in self.kept.items()
        }

    def load_state_dict(self, kept: dict[str, dict[str, bytearray]]) -> None:
        """A job that resumes has made its set-up anew, and uses those results."""
        own = {it: self.kept[it] for it in (SET_UP, PHASES) if it in self.kept}
        self.kept = kept | own


class Stretch:
    """One pass of this process through a stretch."""

    def __init__(
        self, results: Results, name: str, is_replay: bool = False, may_be_large: bool = False
    ) -> None:
        self._results, self.name, self._may_be_large = results, name, may_be_large
        self.is_replay = is_replay
        """Whether the other replicas leave it out, though this process isn't behind."""
        self.common_calls = 0
        """How many of its calls every replica could replay from this rank's record."""
        self.own_calls = 0
        """How many a replica can make by itself."""
        self.lacks_a_rank = False
        """Whether a reduction has gone on without one."""
        self._taken = Counter[str]()
        self._room: int | None = None

    def has_room(self, size: int) -> bool:
        """Precedes `keep`. A stretch is kept only whole, since one result may size another."""
        kept = self._results.kept
        if self._room is None:
            kept[self.name] = {}
            lasting = (calls for calls in kept.values() if _IS_LATEST not in calls)
            used = sum(len(it) for calls in lasting for it in calls.values())
            self._room = max(_MOST_BYTES - used, _SMALL_BYTES)
        self._room -= _HEAD + size
        if -_LATEST_BYTES <= self._room < 0 and self._may_be_large and self.name in kept:
            for name in [it for it in kept if _IS_LATEST in kept[it] and it != self.name]:
                del kept[name]
            kept[self.name][_IS_LATEST] = bytearray()
        elif self._room < 0:
            kept.pop(self.name, None)
        return self.name in kept

    def keep(self, kind: str, result: bytes) -> None:
        calls = self._results.kept[self.name].setdefault(kind, bytearray())
        calls += len(result).to_bytes(_HEAD, "little") + result

    def take(self, kind: str) -> bytearray | None:
        calls, start = self._results.kept.get(self.name, {}).get(kind), self._taken[kind] + _HEAD
        if calls is None or start > len(calls):
            return None
        self._taken[kind] = end = start + int.from_bytes(calls[start - _HEAD : start], "little")
        return calls[start:end]

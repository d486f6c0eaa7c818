"""Where the job is in its script, as data that a heal carries.

Each call of `run`, `iterations`, `record` or `wait_for_all` is a *loop*, known only by its
arguments. The job records how each has ended. A process that is behind runs the same script, in
which the loops on that record return at once, and takes part from the loop that the job is in.
"""

import contextlib
import json
import sys
import weakref
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import driftsum
from driftsum.torch._replica.finals import Finals
from driftsum.torch._replica.weak_model import WeakModel

TRAIN, RECORD, WAIT = "the loop", "record", "wait_for_all"
USE_STOP = "End a phase with replica.stop(), which all ranks and any replacement follow"
_NEXT_LOOP = (
    "Which loop comes next may depend only on replica.iteration, on `state`, and on the results of "
    "replica.record"
)
_SAME_COUNTS = (
    "A resumed script must give the loops that had ended their old counts. If those depend on the "
    "number of replicas, as len(loader) does, resume on the old number or write the counts out"
)
IN_DOUBT = (
    "this rank has left its loop from a body that a fault had aborted, perhaps because of a "
    "stand-in for a result. Use replica.run(), which tries such a body again"
)
TORN = "this rank is in the middle of an update or a load, so its state is that of no iteration"
_BEFORE_TRAINING = -1
# In a checkpoint's `past`, it stands for the `Replica` of the entry that is a `SavePlace`.
_NO_REPLICA = 0
# And for that of the entry with `Resuming.notes`.
_NOTES = -1
THE_JOB, THE_SCRIPT, THE_JOBS_FILE = 0, 1, 2
"""Where a rank's state may come from. Greater numbers stand for saves that the script loads."""
NO_HOOKS, OPEN, ENDED, UNDONE = range(4)
"""What has become of the hooks of a loop's last commit: see `going_back`."""


class Loop(NamedTuple):
    replica: int
    """The number of its `Replica` in the process, from 1."""
    kind: str
    name: str
    until: int
    """The count of a training loop. For the others, the iteration at which the last one ended."""
    repeat: int
    """How many earlier loops had the same four fields."""

    def __str__(self) -> str:
        name = f" {self.name!r}" if self.name else ""
        place = f" to {self.until}" if self.kind == TRAIN else ""
        return f"{self.kind}{name}{place} of Replica {self.replica}"


class SavePlace(NamedTuple):
    """Of a checkpoint from between two loops."""

    loop: Loop
    saves: int
    """Which save after that loop it is, from 1. The loop's end is 0."""


@dataclass
class History:
    """What the job has learnt so far. A heal replaces it with the donor's."""

    ended: dict[tuple[Any, ...], int] = field(default_factory=dict)
    """For each loop that is over, the model's iteration then."""
    results: dict[tuple[Any, ...], str] = field(default_factory=dict)
    """What each `record` has given: see `recording`."""
    small_parts: dict[tuple[Any, ...], dict[int, bytes]] = field(default_factory=dict)
    """What each loop has left in the small parts of `state`: see `finals`."""
    starts: dict[int, int] = field(default_factory=dict)
    """For each `Replica`, the iteration at which the job first used it."""
    hooks: int = NO_HOOKS
    is_repeat: bool = False
    """Whether their step has been made again."""
    after_hooks: list[Any] | None = None
    """While a step is made again only for the ranks that missed its hooks: what those had left."""
    new_files: list[str] = field(default_factory=list)
    """The names that those hooks have found free. If they run again, they take the same."""
    logged: int = 0
    """How many records they have logged, which they then leave out."""
    wants_stop: bool = False
    abandoned: int = 0
    """How many loops this rank has gone on from, with no commit that ended them."""
    passed: int = 0
    """How many loops had ended at the last commit, so that its ranks had run the lines after."""
    passed_by_absent: dict[int, int] = field(default_factory=dict)
    """The same for each replica that has been out since."""
    lacks_followers: bool = False
    """Whether the last commit lacked a replica that may be catching up: see `following`."""
    plain_breaks: list[tuple[Any, ...]] = field(default_factory=list)
    """The loops that a body has left before its first call, so that any process can do the same."""
    follows_a_failure: bool = False
    """Whether an exception has led from one training loop to another."""
    is_hearsay: bool = False
    """Whether this rank knows of the last `break` only from others: see `leaving`."""
    is_in_doubt: bool = False
    """Whether a stand-in may have ended the last loop. The script may only wait, save and fail."""
    outvoted: dict[int, list[tuple[int, int]]] = field(default_factory=dict)
    """For each rank with this shard, each `Replica` and iteration at which it was outvoted."""
    teachers_differ: bool = False
    """Whether the script gives each replica frozen modules of its own: see `outsiders`."""
    gpu_seed: int | None = None
    """The seed that all ranks' GPUs have for DTensor's sake, if they do: see `seeding`."""


class Position:
    """One process's place, over all its `Replica`s."""

    def __init__(self, comm: driftsum.Communicator) -> None:
        self.world = comm.group(range(comm.world_size), name="replica's position")
        self.leavers = comm.group(range(comm.world_size), name="replica's early exits")
        self.history = History()
        self.models: list[WeakModel] = []
        """Of each `Replica` so far."""
        self.has_state = not comm._joined_late
        self.is_torn = False
        """Whether a change of the state is under way, or was cut short. Nothing may save that."""
        self.source = THE_SCRIPT if self.has_state else THE_JOB
        """Of its state. After any commit that is the job."""
        self.has_committed = False
        self.before_stop: list[Any] | None = None
        """What the job's checkpoints hold after a stop that a pre-emption may have caused."""
        self._is_resuming, self._has_ended_a_loop = comm._native.has_resumed(), False
        self.ended_with: int | None = None
        """The commits of the checkpoint that this process had as it first ended a loop."""
        self.heals = 0
        """How often this process has taken another's state, or replayed its update."""
        self.healed_at = -1
        """The job's count of commits at the last of those."""
        self.here = Loop(0, WAIT, "", 0, 0)
        """The loop that this process has opened last. Before the first, one of no `Replica`."""
        self.job: Loop | None = None
        """The job's loop, while this process is behind that."""
        self.refusal: Exception | None = None
        """Why this process's place can't be trusted. It never takes part again."""
        self.shortfall: Exception | None = None
        """Why this process must not exit with 0. Its script goes on, and may save what it has."""
        self.finals = Finals(comm.replica_size or 1)
        self.end_open_loop: Callable[[], None] = lambda: None
        """After a `break`, Python leaves an iterator open if the script has it in a variable."""
        self.before_exit: Callable[[], None] = lambda: None
        self.before_closing: Callable[[], None] = lambda: None
        self.follows_a_break = False
        """Whether `break` or `stop()` ended the last training loop. No state holds its flags."""
        self.has_left_early = False
        """Whether `break`, or an exception that no generator can see, has ended `here`."""
        self.folder_uses = (0, 0), Counter[tuple[str, int]]()
        """A commit, and how often each checkpoint's folder has been used since: see `saving`."""
        self._opened = Counter[tuple[Any, ...]]()
        self._trained_to: dict[int, int] = {}
        # The last training loop, if only a checkpoint has said that it ended before its count.
        self._skipped: Loop | None = None
        # What may be tried again, if an exception has ended `here`: a body, or None for any.
        self._retry: tuple[object] | None = None

    @contextlib.contextmanager
    def changing_state(self) -> Iterator[None]:
        """Round an update, an undo or a load. After an exception, only a load mends the state."""
        self.is_torn = True
        yield
        self.is_torn = False

    def check_whole(self) -> None:
        if self.is_torn:
            raise driftsum.StateLost(f"{TORN}. Load a checkpoint, or start this rank again")

    def open(
        self, replica: int, kind: str, name: str, count: int, iteration: int, body: object
    ) -> None:
        """Only a training loop has a `count`. `iteration` is the model's."""
        if self.refusal:
            raise self.refusal
        if self.history.is_in_doubt and self.has_state and kind == TRAIN:
            raise driftsum.ConfigError(f"{IN_DOUBT}. {USE_STOP}")
        # A replacement loads no checkpoint, so its own iteration would not name the job's loop.
        until = count if kind == TRAIN else self._trained_to.get(replica, _BEFORE_TRAINING)
        retry, self._retry = self._retry, None
        if retry:
            if self.here[:4] == (replica, kind, name, until) and retry[0] in (None, body):
                return
            self.end(iteration, is_abandoned=self.here.kind != WAIT)
            self.history.follows_a_failure |= self.here.kind != WAIT
            until = count if kind == TRAIN else self._trained_to.get(replica, _BEFORE_TRAINING)
        if kind != WAIT and self.has_left_early and sys.exc_info()[1] is not None:
            self.history.follows_a_failure = True
        self.has_left_early = False
        self.here = Loop(replica, kind, name, until, self._opened[replica, kind, name, until])
        self._opened[self.here[:4]] += 1
        if self.has_state and kind == TRAIN:
            self.history.starts.setdefault(replica, iteration)
        if kind == TRAIN:
            self.follows_a_break = False
            is_skipped = self.has_state and self.here in self.history.ended and iteration < count
            self._skipped = self.here if is_skipped else None

    def end(self, iteration: int, *, is_abandoned: bool = False) -> None:
        if self._is_resuming:
            self.ended_with = self.healed_at
        history, self._is_resuming, self._has_ended_a_loop = self.history, False, True
        history.abandoned += is_abandoned and self.here not in history.ended
        history.wants_stop, history.hooks = False, NO_HOOKS
        history.is_repeat, history.after_hooks, history.lacks_followers = False, None, False
        # A checkpoint may have brought an earlier end.
        self.note_passed(history.ended.setdefault(tuple(self.here), iteration))

    def note_passed(self, iteration: int) -> None:
        if self.here.kind == TRAIN:
            self._trained_to[self.here.replica] = iteration

    def fail(self, error: BaseException, body: object) -> None:
        """The loop stays open, so that the script can try it again."""
        self._retry = (None if isinstance(error, driftsum.Error) else body or object(),)

    def is_over(self, iteration: int) -> bool:
        """Whether this process has no more to do in its loop."""
        if not self.has_state:
            return self.passed_at(iteration) is not None
        is_full = self.here.kind == TRAIN and iteration >= self.here.until
        needs_commit = self.history.hooks != NO_HOOKS or self.history.lacks_followers
        return (is_full and not needs_commit) or self.here in self.history.ended

    def passed_at(self, iteration: int) -> int | None:
        """If this process is behind, and the job has been through `here`: its iteration then."""
        here = self.here
        if not self.job or here == self.job:
            return None
        if here in self.history.ended:
            return self.history.ended[here]
        # A job that has resumed from a checkpoint may have skipped the loops before that.
        if here.kind == RECORD or here.until > self.history.starts.get(here.replica, -2):
            return None
        return here.until if here.kind == TRAIN else iteration

    def note_commit(self, absent: list[int]) -> None:
        history, self.source, self.has_committed = self.history, THE_JOB, True
        earlier = history.passed_by_absent
        history.passed_by_absent = {it: earlier.get(it, history.passed) for it in absent}
        history.passed = len(history.ended)

    def had_passed(self, replica: int) -> bool:
        """Whether that replica is known to have run the lines after `here` to their end."""
        history = self.history
        count = history.passed_by_absent.get(replica, history.passed)
        return self.here not in list(history.ended)[count:]

    def check_reachable(self) -> None:
        """After a heal. The job is in this loop or has been, or else the script has gone astray."""
        if self.job and self.history.follows_a_failure and self.job.kind != WAIT:
            self.refusal = followed_failure()
        elif self.job and self.passed_at(0) is None:
            self.refusal = driftsum.ConfigError(
                f"this rank has come to {self.here}, but the job is in {self.job} and never was "
                f"there. {_SAME_COUNTS if self._is_resuming else _NEXT_LOOP}"
            )
        if self.refusal:
            raise self.refusal

    def why_unfinished(self) -> Exception | None:
        self.end_open_loop()
        self.before_exit()
        self.before_closing()
        if self.history.is_in_doubt:
            return driftsum.ConfigError(f"{IN_DOUBT}. {USE_STOP}")
        if self._skipped and not self.refusal:
            return driftsum.ConfigError(
                f"{self._skipped} was skipped, since the run that wrote the checkpoint had ended "
                "it early, and gone on to another. This script has none. Give the loop a new name="
            )
        if self.refusal or not self.job:
            return self.refusal or self.shortfall
        return driftsum.ConfigError(
            f"this rank's script has ended, but the job is in {self.job}, so its state is not the "
            f"job's. {_NEXT_LOOP}"
        )

    def past(self, replica: int, iteration: int, place: SavePlace | None, notes: object) -> str:
        """For a checkpoint: the loops that a resumed script must not go through again.

        A loop that was stopped at this very iteration goes on, so a job can stop, save and resume.
        What was recorded before any training is computed anew, since it may concern the load.
        """
        ends = {Loop(*it): end for it, end in self.history.ended.items() if it[0] == replica}
        last = [it.until for it, end in ends.items() if it.kind == TRAIN and end >= iteration]
        place = place if iteration and set(last) == {iteration} else None
        entries: list[tuple[Any, ...]] = [
            (*loop, end, self.history.results.get(loop))
            for loop, end in ends.items()
            if (loop.kind == TRAIN and (end < iteration or place))
            or (loop.kind == RECORD and _BEFORE_TRAINING < loop.until <= iteration)
        ]
        if place:
            entries.append((_NO_REPLICA, *place.loop[1:], place.saves, None))
        if entries:
            entries.append((_NOTES, "", "", 0, 0, 0, notes))
        return json.dumps(entries)

    def resume(self, replica: int, past: str) -> tuple[dict[Loop, int], SavePlace | None, Any]:
        """Gives the loops that it has taken over, with their ends, and the save's place and notes.

        A `Replica` that has trained already is going back, and keeps its own history.
        """
        if replica in self.history.starts:
            return {}, None, {}
        taken, place, notes = {}, None, {}
        for *loop, end, result in json.loads(past):
            if loop[0] == _NOTES:
                notes = result
            elif loop[0] == _NO_REPLICA:
                place = SavePlace(Loop(replica, *loop[1:]), end)
            elif Loop(*loop).replica == replica:
                self.history.ended[tuple(loop)] = taken[Loop(*loop)] = end
                if result is not None:
                    self.history.results[tuple(loop)] = result
        return taken, place, notes

    def furthest(self, replica: int, iteration: int) -> int:
        """How far a `Replica` has ever come, which may have gone back to `iteration` since."""
        return max(
            [iteration, *(end for it, end in self.history.ended.items() if it[0] == replica)]
        )

    def forget(self, replica: int) -> None:
        """Lets a `Replica` resume from another checkpoint than the one that it has just taken."""
        history, self.job, self.has_state = self.history, None, True
        history.ended = {it: end for it, end in history.ended.items() if it[0] != replica}
        history.results = {it: own for it, own in history.results.items() if it[0] != replica}
        history.starts.pop(replica, None)
        history.wants_stop = False

    def state_dict(self) -> list[Any]:
        """For a live rank. A file has only the first two."""
        return [tuple(self.here), dict(vars(self.history)), self.before_stop]

    def load_state_dict(self, state: list[Any]) -> None:
        job, self.history, live = Loop(*state[0]), History(**state[1]), state[2:]
        self.source, self.before_stop = (THE_JOB, live[0]) if live else (THE_JOBS_FILE, None)
        if not live:
            self.history.after_hooks = None
        self._is_resuming |= not (live or self._has_ended_a_loop)
        self.job = None if job == self.here or self._has_another_count(job) else job

    def _has_another_count(self, job: Loop) -> bool:
        """Whether `here` is the job's loop, to which the resumed script has given a new count."""
        here, ended = self.here, [Loop(*it) for it in self.history.ended]
        if not (self._is_resuming and job[:3] == here[:3] and job.kind == TRAIN) or here in ended:
            return False
        # A job that has loaded a checkpoint may have skipped the loops before that.
        start = self.history.starts.get(here.replica, -2)
        earlier = [it for it in ended if it[:3] == here[:3] and it.until > start]
        return here.until > start and all(self._opened[it[:4]] > it.repeat for it in earlier)


def followed_failure() -> Exception:
    return driftsum.ConfigError(
        "an exception has led from one loop to another. A replacement would not raise it, and so "
        f"could take another way through the script. {USE_STOP}"
    )


_positions = weakref.WeakKeyDictionary[driftsum.Communicator, weakref.ref[Position]]()


def position_in(comm: driftsum.Communicator) -> Position:
    if (position := _positions.get(comm, lambda: None)()) is None:
        _positions[comm] = weakref.ref(position := Position(comm))
        # This also keeps it alive.
        comm._hooks.why_unfinished = position.why_unfinished
    return position

"""A record, sorted into lives, commits and faults."""

from __future__ import annotations

import math
from collections import defaultdict
from dataclasses import dataclass, field

from .job import Job
from .record import Event, fold


@dataclass(eq=False)
class Life:
    """One process of a rank."""

    name: str
    rank: int
    pid: int
    host: int
    run: int
    born: float
    gone: float = math.inf
    events: list[Event] = field(default_factory=list)

    def first(self, kind: str) -> Event | None:
        return next((event for event in self.events if event["event"] == kind), None)


@dataclass
class Commit:
    """A step or an iteration that some process has seen complete."""

    number: int
    tickets: tuple[int, ...]
    began: float  # When its first array was sent.
    sent: float  # When its last array was, so it committed later.
    seen: float  # When the first process saw it, so it committed earlier.
    senders: list[Life]
    witnesses: list[Life]
    before: int  # The hash of the history that it follows; 0 in a plain job.

    @property
    def after(self) -> int:
        return fold(self.before, list(self.tickets))

    @property
    def is_last(self) -> bool:
        return any(ticket % 2 for ticket in self.tickets)


class History:
    def __init__(self, job: Job, events: list[Event]):
        self.job = job
        self.notes: defaultdict[str, list[Event]] = defaultdict(list)  # The operator's, by kind.
        self.lives: dict[str, Life] = {}
        for it in events:
            if it["event"] == "born":
                who = it["process"], it["rank"], it["pid"], it["host"], it["run"], it["at"]
                self.lives[it["process"]] = Life(*who)
            life = self.lives.get(it["process"])
            (life.events if life else self.notes[it["event"]]).append(it)
        gone = {it["pid"]: it["at"] for it in self.notes["gone"]}
        for life in self.lives.values():
            life.gone = gone.get(life.pid, math.inf)
        self.sends = {it["ticket"]: it for it in events if it["event"] == "sent"}
        self.commits = self._commits([it for it in events if it["event"] == "commit"])
        ends = {it["began"]: it["at"] for it in self.notes["over"]}
        self.faults = [it | {"until": ends.get(it["at"], math.inf)} for it in self.notes["fault"]]

    def _commits(self, events: list[Event]) -> list[Commit]:
        commits: dict[tuple[int, ...], Commit] = {}
        for it in events:
            tickets = tuple(it["tickets"] or ())
            sends = [self.sends[ticket] for ticket in tickets if ticket in self.sends]
            if sends and tickets not in commits:
                times = [send["at"] for send in sends]
                senders = [self.lives[send["process"]] for send in sends]
                before = (sends[0].get("state") or [0])[0]
                commits[tickets] = Commit(
                    it["number"], tickets, min(times), max(times), it["at"], senders, [], before
                )
            if sends:
                commits[tickets].witnesses.append(self.lives[it["process"]])
        return sorted(commits.values(), key=lambda commit: commit.sent)

    def episode_start(self, at: float) -> float:
        return max((it["at"] for it in self.notes["episode"] if it["at"] <= at), default=0.0)

    def faults_before(self, at: float) -> list[Event]:
        """Since the job was last whole."""
        start = self.episode_start(at)
        return [fault for fault in self.faults if start <= fault["at"] <= at]

    def working_hosts(self, at: float) -> set[int]:
        """Those that had ranks when the job was last whole."""
        start = self.episode_start(at)
        members = next((it.senders for it in reversed(self.commits) if it.sent < start), [])
        return {life.host for life in members}

    def may_end_without_quorum(self, at: float) -> bool:
        dead = self.working_hosts(at) & self.harmed("ends", at)
        return self.job.must_not_start_again and 2 * len(dead) > self.job.places

    def saved_count(self, at: float) -> int:
        """The iterations in the newest whole checkpoint, when the operator last looked."""
        return next((it["count"] for it in reversed(self.notes["on_disk"]) if it["at"] < at), 0)

    def harmed(self, how: str, at: float) -> set[int]:
        """The processes or hosts that those faults name under `how`."""
        return {victim for fault in self.faults_before(at) for victim in fault.get(how, [])}

"""Draws a fault: what strikes which rank, before which line, and at which visit to it."""

from collections.abc import Collection, Mapping
from typing import NamedTuple, TypeVar

from .script import Script, lot

KINDS = {
    "kill": "SIGKILL to the rank",
    "raise": "an exception in the rank",
    "pause": "SIGSTOP to the rank, for longer than `patience`",
    "agent": "SIGKILL to the agent, which all ranks outlive",
    "preempt": "SIGTERM to the launcher, and then the same command again",
    "crash": "SIGKILL to the launcher and so to all ranks, and then the same command again",
    "drop": "SIGKILL to the rank, with `max_missing=1`",
}
_WEIGHTS = {"kill": 3, "agent": 2, "preempt": 2, "pause": 0.5}
_Choice = TypeVar("_Choice")


class Fault(NamedTuple):
    kind: str
    rank: int
    site: str
    visit: int

    def __str__(self) -> str:
        return ":".join(map(str, self))

    @classmethod
    def parse(cls, text: str) -> "Fault":
        kind, rank, site, visit = text.split(":")
        if kind not in KINDS:
            raise ValueError(kind)
        return cls(kind, int(rank), site, int(visit))

    @property
    def ends_the_launch(self) -> bool:
        return self.kind in ("preempt", "crash")


def draw_fault(
    seed: int,
    number: int,
    script: Script,
    visits: Mapping[tuple[int, str], int],
    without: Collection[str] = (),
) -> Fault:
    """`visits` are the undisturbed run's, by rank and site."""

    def choose(what: str, weights: Mapping[_Choice, float]) -> _Choice:
        lots = {it: lot(seed, script.front, number, what, it) for it in weights}
        return max(weights, key=lambda it: lots[it] ** (1 / weights[it]))

    kinds = [it for it in KINDS if it not in without and (it != "drop" or can_drop(script))]
    kind = choose("kind", {it: _WEIGHTS.get(it, 1) for it in kinds})
    rank = choose("rank", dict.fromkeys(range(script.ranks), 1))
    # A slot first, since most lines are set-up, and the model's run many times in each step.
    slots: dict[str, dict[str, int]] = {}
    for it in script.lines():
        if (rank, it.site) in visits and {it.slot, *it.tags}.isdisjoint(without):
            slots.setdefault(it.slot, {})[it.site] = min(visits[rank, it.site], 3) ** 2
    site = choose("site", slots[choose("slot", {it: max(slots[it].values()) for it in slots})])
    visit = choose("visit", dict.fromkeys(range(1, visits[rank, site] + 1), 1))
    return Fault(kind, rank, site, visit)


def can_drop(script: Script) -> bool:
    """Whether the plain form can replay commits that lack a rank."""
    return script.front == "replica" and not (script.has("ported") or script.has("all-present"))

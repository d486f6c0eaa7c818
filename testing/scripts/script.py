"""Draws a script, and writes it out."""

import random
from collections.abc import Collection, Iterator
from dataclasses import dataclass, replace
from typing import NamedTuple

from .fragments import Fragment, parts_of


def lot(seed: int, *names: object) -> float:
    """Each thing draws its own lot, so a new fragment leaves most seeds' scripts as they were."""
    return random.Random(repr((seed, *names))).random()


class Line(NamedTuple):
    text: str
    site: str
    """Such as `clip/gradients/0`. It stays the same when other fragments are dropped."""
    slot: str
    """For a template's line, the slot before it."""
    tags: list[str]
    """The slot's."""


@dataclass(frozen=True)
class Script:
    front: str
    ranks: int
    names: tuple[str, ...]

    @classmethod
    def draw(cls, seed: int, front: str, without: Collection[str] = ()) -> "Script":
        chosen: list[Fragment] = []
        for it in sorted(parts_of(front)[1].values(), key=lambda it: lot(seed, front, it.name)):
            if {it.name, *it.tags}.isdisjoint(without) and not any(map(it.excludes, chosen)):
                chosen.append(it)
        names = sorted(it.name for it in chosen[: 6 + int(16 * lot(seed, front, "size"))])
        return cls(front, 2 + (lot(seed, "ranks") < 0.3), tuple(names))

    @property
    def fragments(self) -> list[Fragment]:
        return [it for it in parts_of(self.front)[1].values() if it.name in self.names]

    def has(self, tag: str) -> bool:
        return any(tag in it.tags for it in self.fragments)

    def without(self, *names_or_tags: str) -> "Script":
        kept = (it.name for it in self.fragments if {it.name, *it.tags}.isdisjoint(names_or_tags))
        return replace(self, names=tuple(sorted(kept)))

    def lines(self) -> Iterator[Line]:
        slot, tags, number = "imports", list[str](), 0
        for text in parts_of(self.front)[0]:
            indent, is_slot, heading = text.partition("@@")
            if not is_slot:
                yield Line(text, f"after/{slot}/{number}", slot, tags)
                number += 1
                continue
            (slot, *tags), number = heading.split(), 0
            for it in self.fragments:
                for index, own in enumerate(it.lines.get(slot, ())):
                    yield Line(indent + own, f"{it.name}/{slot}/{index}", slot, tags)

    def text(self) -> str:
        return "".join(f"{it.text}\n" for it in self.lines())

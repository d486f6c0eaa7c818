"""Reads the templates and fragments in `parts/`.

A file begins with its template, in which a line `@@slot [tag ...]` marks a slot. Each fragment
begins with `== name [tag ...]`, and has a `-- slot` before its lines for that slot. A front end's
template follows that of `common.txt`, whose fragments it shares.

| tag | means |
|---|---|
| `one:x` | a script has at most one fragment with this tag |
| `unfit` | it is left out |
| `ported` | Gloo gives other results by design, as when the fragment draws random numbers |
| `all-present` | its results depend on who is present, so no rank may be left out |
| `resumes` | it resumes from the script's own checkpoint, so the job saves none by itself |
| `refusable` | the guides say that a healthy run may raise `ConfigError` |
| `open` | it shows a bug that is still open. On a slot: a fault there does |

`tag@front,front` holds only under those front ends.
"""

import functools
import re
from dataclasses import dataclass
from pathlib import Path

FRONTS = ("replica", "accelerate", "lightning", "trainer")


@dataclass(frozen=True)
class Fragment:
    name: str
    tags: frozenset[str]
    lines: dict[str, list[str]]
    """By slot."""

    def excludes(self, other: "Fragment") -> bool:
        return any(it.startswith("one:") for it in self.tags & other.tags)


@functools.cache
def parts_of(front: str) -> tuple[list[str], dict[str, Fragment]]:
    """The template's lines, and the fragments by name."""
    template, fragments = list[str](), dict[str, Fragment]()
    for name in ("common", front):
        text = (Path(__file__).parent / "parts" / f"{name}.txt").read_text()
        head, *sections = re.split("^== ", text, flags=re.MULTILINE)
        template += head.splitlines()
        for fragment in (_parse(it, front) for it in sections):
            assert fragment.name not in fragments, f"two fragments are named {fragment.name}"
            if "unfit" not in fragment.tags:
                fragments[fragment.name] = fragment
    slots = set(re.findall(r"@@(\S+)", "\n".join(template)))
    for it in fragments.values():
        assert slots >= set(it.lines), f"{it.name} fills a slot that {front} lacks"
    return template, fragments


def _parse(section: str, front: str) -> Fragment:
    heading, *blocks = re.split("^-- ", section, flags=re.MULTILINE)
    name, *words = heading.split()
    tags = [it.partition("@")[0] for it in words if "@" not in it or front in it.partition("@")[2]]
    lines = {slot: rest for slot, *rest in (it.rstrip().splitlines() for it in blocks)}
    return Fragment(name, frozenset(tags), lines)

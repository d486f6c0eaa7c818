"""Promise 41: no attempt is aborted without a cause, and an admission is none."""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Iterator

from testing.checks.verify.losses import Record

# A rank that was dropped loads the state again. The others are its own ways to abort.
UPSETS = {"loaded", "raised", "refused", "mishap"}
# A view change waits for a commit for about a second, and silence is noticed later than that.
PROMPT_SECONDS = 0.9


def needless_aborts(record: Record) -> Iterator[str]:
    """Those that came promptly, though all members went smoothly from commit to commit."""
    smooth: dict[int, set[int]] = defaultdict(set)
    committed_at: dict[int, float] = {}
    aborted: dict[int, list[tuple[float, list[int]]]] = defaultdict(list)
    # When a rank's `timeout` passed after its vote. It then asks for an abort, and raises nothing.
    expired: dict[int, list[float]] = defaultdict(list)
    for name, events in record.items():
        is_smooth, entered, deadline = False, {}, math.inf
        for event in events:
            kind = event["event"]
            if kind == "entered":
                entered, deadline = event, math.inf
            elif kind == "voted":
                deadline = event["at"] + events[0].get("timeout", math.inf)
            elif kind == "applied":
                number = entered["number"]
                committed_at[number] = min(event["at"], committed_at.get(number, event["at"]))
                smooth[number] |= {int(name.split("-")[1])} if is_smooth else set()
                is_smooth = True
            elif kind == "left" and not event["committed"]:
                aborted[entered["number"]].append((event["at"], entered["members"]))
                if deadline <= event["at"]:
                    expired[entered["number"]].append(deadline)
            elif kind in UPSETS:
                is_smooth = False
    for number, attempts in sorted(aborted.items()):
        since = committed_at.get(number - 1, 0)
        for at, members in attempts:
            if any(deadline <= at for deadline in expired[number]):
                continue
            if at - since < PROMPT_SECONDS and smooth[number].issuperset(members):
                yield f"an attempt at iteration {number} was aborted at {at:.1f} without cause"
                break


def failed_saves(record: Record, number: int) -> int:
    """In how many different attempts at an iteration `save` has raised, at the least."""
    # When a donor began to enter, and when it was next seen in a later attempt.
    spans: list[list[float]] = []
    for events in record.values():
        iteration, since, span = 0, 0.0, None
        for event in events:
            kind = event.get("kind", event["event"])
            if kind in ("applied", "loaded"):
                iteration = event["iteration"]
            elif kind == "entering":
                since = event["at"]
            if span and kind in ("entered", "saved", "save"):
                span[1], span = event["at"], None
            if kind == "save" and iteration == number:
                spans.append(span := [since, math.inf])
    count, over = 0, 0.0
    for begin, end in sorted(spans, key=lambda span: span[1]):
        if begin > over:
            count, over = count + 1, end
    return count

"""Says how one job's outcome differs from another's."""

import math
from collections.abc import Callable, Iterator

from .outcome import Leaves, Outcome

Equal = Callable[[object, object], bool]


def same_bits(one: object, other: object) -> bool:
    return repr(one) == repr(other)


def same_to_rounding(one: object, other: object) -> bool:
    """Gloo sums in another order, and a dozen steps of Adam magnify that."""
    if isinstance(one, list) and isinstance(other, list):
        return len(one) == len(other) and all(map(same_to_rounding, one, other))
    if isinstance(one, float) and isinstance(other, float) and math.isfinite(one):
        return math.isclose(one, other, rel_tol=1e-3, abs_tol=1e-4)
    return same_bits(one, other)


def differences(due: Outcome, got: Outcome, equal: Equal) -> Iterator[tuple[str, str]]:
    """Each has a kind, which shrinking keeps, and a text. The gravest come first."""
    if got.code != 0:
        yield ("hang" if got.code is None else "exit"), f"code {got.code}, {got.errors()[:3]}"
        return
    for rank, name in due.seen:
        if name == "final state":
            last = got.seen.get((rank, name), [{}])[-1]
            if text := _first_difference(due.seen[rank, name][-1], last, equal):
                yield "state", f"rank {rank} ends with {text}"
    for name in sorted(due.files.keys() | got.files.keys()):
        if name not in due.files or name not in got.files:
            yield "file", f"{name} is {'missing' if name in due.files else 'extra'}"
        elif text := _first_difference(due.files[name], got.files[name], equal):
            yield "file", f"{name} has {text}"
        elif "/unreadable" in got.files[name]:
            yield "file", f"{name} can't be read"
    for (rank, name), values in got.seen.items():
        for value in values:
            texts = [_first_difference(it, value, equal) for it in due.seen.get((rank, name), [{}])]
            if all(texts):
                yield "value", f"rank {rank} saw '{name}' with {texts[-1]}"
    # A rank that was lost has missed some values, but one rank at least must have had each.
    for name in sorted({name for _, name in due.seen} - {name for _, name in got.seen}):
        yield "skipped", f"no rank saw '{name}'"


def _first_difference(due: Leaves, got: Leaves, equal: Equal) -> str | None:
    pairs = {it: (due.get(it, "nothing"), got.get(it, "nothing")) for it in due | got}
    if not (paths := [path for path, pair in pairs.items() if not equal(*pair)]):
        return None
    right, wrong = pairs[paths[0]]
    if isinstance(right, list) and isinstance(wrong, list) and len(right) == len(wrong):
        right, wrong = next(it for it in zip(right, wrong, strict=True) if not equal(*it))
    return f"{paths[0]} = {wrong!r:.80} for {right!r:.80} ({len(paths)} of {len(pairs)} differ)"

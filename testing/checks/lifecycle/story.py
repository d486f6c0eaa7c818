"""A record in a few dozen lines, for whoever has to find the cause of a failure."""

from __future__ import annotations

import itertools
import time

from .history import History


def tell(history: History) -> list[str]:
    lines: list[tuple[float, str]] = []
    names = {life.pid: f"{life.name}@{life.host}" for life in history.lives.values()}
    for it in itertools.chain(*history.notes.values()):
        fields = {
            k: v for k, v in it.items() if k not in ("event", "at", "process", "since") and v != []
        }
        for key in fields.keys() & {"kills", "stops"}:
            fields[key] = [names[pid] for pid in it[key] if pid in names]
        if it["event"] == "gone":
            fields = {"": names.get(it["pid"])}
        elif it["event"] == "over":
            fields = {"": next(f["kind"] for f in history.faults if f["at"] == it["began"])}
        text = " ".join(f"{key}={value}".lstrip("=") for key, value in fields.items())
        lines.append((it["at"], f"{it['event'].upper()} {text}"))
    for life in history.lives.values():
        for it in life.events:
            if it["event"] not in ("sent", "commit"):
                detail = f"run {life.run}" if it["event"] == "born" else it.get("name", "")
                lines.append(
                    (it["at"], f"  {names[life.pid]} {it['event']} {detail} {it.get('text', '')}")
                )
    # Commits in a row are one line, while their members stay the same and nothing is noted.
    marks = sorted(at for at, _ in lines)
    for _, group in itertools.groupby(
        history.commits,
        lambda it: ([life.pid for life in it.senders], sum(at < it.seen for at in marks)),
    ):
        commits = list(group)
        members = " ".join(f"{life.rank}@{life.host}" for life in commits[0].senders)
        lines.append(
            (commits[0].seen, f"    commits {commits[0].number}..{commits[-1].number} by {members}")
        )

    def clock(at: float) -> str:
        return f"{time.strftime('%H:%M:%S', time.gmtime(at))}.{int(at % 1 * 100):02}"

    return [str(history.job), *(f"{clock(at)} {text}" for at, text in sorted(lines))]

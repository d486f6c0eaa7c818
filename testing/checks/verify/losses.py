"""Whether the faults entitled a group to end with `GroupLost`, by the rule in safety.md."""

from __future__ import annotations

Record = dict[str, list[dict]]
# After these an agent is dead, or may be taken for it.
HOST_FAULTS = {"kill_agent", "kill_host", "power_loss", "pause_agent", "pause_host", "twin"}
HOST_FAULTS |= {"split", "one_way"}
# These end every process of their ranks, however long they take to strike.
KILLS = {"kill_ranks", "kill_host", "power_loss"}
# After these the recorder rejoins, and is owed none of the calls that it has made.
GIVING_UP = {"gave up", "interrupted outside a wait", "FellBehind", "AgentLost"}
# A fault is written down before it strikes, and a rank may get a call in between.
STRIKE_SECONDS = 0.25


def is_final(event: dict, replica_size: int | None) -> bool:
    """Whether it shows a step of the whole job: a commit, or in a plain job a result."""
    return event["event"] == "applied" if replica_size else event.get("group") == "world"


def may_be_lost(record: Record, group: str, ranks: list[int], until: float) -> bool:
    """Since it was last `included`, each rank was harmed or rejoined, and one lost its host."""
    causes = [causes_of_absence(record, group, rank, until) for rank in ranks]
    return all(causes) and bool(HOST_FAULTS & set().union(*causes))


def causes_of_absence(record: Record, group: str, rank: int, until: float) -> set[str]:
    names = [name for name in record if name.startswith(f"rank-{rank}-")]
    events = [event for name in names for event in record[name]]
    included = {e["salt"] for e in events if e.get("group") == group and e["included"]}
    calls = [e["at"] for e in events if e["event"] == "call" and e["salt"] in included]
    since = max(calls, default=0)
    faults = [e for e in record.get("faults", []) if e["event"] == "fault" and rank in e["ranks"]]
    kinds = {e["kind"] for e in faults if since - STRIKE_SECONDS < e["at"] < until}
    callers = [name for name in names if any(e.get("salt") in included for e in record[name])]
    born = max((int(name.split("-")[2]) / 1e9 for name in callers), default=0)
    kinds |= KILLS & {e["kind"] for e in faults if born < e["at"] < until}
    # A frozen process may wake before its replacement is in, and be a member until it is killed.
    for event in record.get("faults", []):
        if event["event"] == "twin killed" and rank in event["ranks"] and event["at"] < until:
            later = [name for name in names if int(name.split("-")[2]) > event["born_before"] * 1e9]
            if not any(e.get("salt") in included for name in later for e in record[name]):
                kinds.add("twin")
    return kinds | GIVING_UP & {
        e.get("error", e["event"]) for e in events if since < e["at"] < until
    }

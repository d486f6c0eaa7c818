"""Adds up the records of all machines. Times are as exact as their clocks agree."""

from collections import Counter
from statistics import mean

from .record import Call, Record

HEADING = (
    "step  wait s   gap s answers missing wrong disputed aborts  cpu ms most ms heap MB  fds"
    "  faults, and s from each to the step's end"
)


def report(records: list[Record]) -> bool:
    """Prints a line a step. Says whether all ranks came and finished, with right and equal sums."""
    size = records[0].world_size
    readies, failed = sum(it.readies for it in records), sum(it.failed for it in records)
    formed = max(it.ready for it in records) - max(it.started for it in records)
    print(f"{size} ranks: {readies} ready {formed:.2f} s after the last start; {failed} failed")
    print(HEADING)
    is_right, before = readies == size and not failed, 0.0
    for number in range(max(len(it.steps) for it in records)):
        parts = [it.step(number) for it in records]
        calls = [call for it in parts for call in it.calls] or [Call(0, 0, 0, 0, 0)]
        wait = max(it.answered for it in calls) - max(it.called for it in calls)
        end = max(it.returned for it in calls)
        versions = {tuple(version) for it in parts for version in it.versions}
        disputed = sum(count > 1 for count in Counter(it[0] for it in versions).values())
        wrong = sum(it.wrong for it in parts)
        agents = [agent for it in parts for agent in it.agents] or [(0, 0, 0)]
        cpu, heap, descriptors = zip(*agents, strict=True)
        print(
            f"{number:4} {wait:7.3f} {end - (before or end):7.3f}",
            f"{sum(len(it.calls) for it in parts):7} {sum(it[1] for it in versions):7}",
            f"{wrong:5} {disputed:8} {sum(it.aborts for it in parts):6}",
            f"{mean(cpu) * 1e3:7.0f} {max(cpu) * 1e3:7.0f} {max(heap):7.1f} {max(descriptors):4} ",
            *(f"{kind} {end - at:.2f}" for it in parts for kind, at in it.faults),
        )
        is_right, before = is_right and not wrong and not disputed, end
    return is_right

"""Ranks in C, under AddressSanitizer and the faults of faults.py. It needs cargo and cc.

    python -m testing.checks.trials.compiled FOLDER SEED

With an even seed the job is transactional, and each replica lies on two hosts. With an odd one it
is plain, makes every kind of call, and one rank of each host gives its blocking calls up early.
"""

from __future__ import annotations

import json
import shutil
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from testing.checks.faults.cluster import network_of
from testing.checks.faults.job import TIMEOUT
from testing.checks.trials import callers, trial

RANKS, ROOT = 12, Path(__file__).parents[3]
LATE_SECONDS = 0.5 + 3  # The documented half second, and an allowance for a busy machine.


def draw(seed: int) -> dict:
    ranks = [*range(1, RANKS), 0]
    return {
        "layout": [sorted(ranks[at : at + 2]) for at in range(0, RANKS, 2)],
        "rails": 2,
        "max_missing": 0 if seed % 3 == 2 else 4,
        "transactional": seed % 2 == 0,
    }


def timeout_of(job: dict, rank: int) -> float:
    return TIMEOUT if job["transactional"] else [TIMEOUT / 2, 60][rank % 2]


def prepare(folder: Path) -> None:
    build = ["cargo", "build", "--quiet", "--package=driftsum-capi", "--message-format=json"]
    lines = subprocess.check_output(build, cwd=ROOT).splitlines()
    files = (file for line in lines for file in json.loads(line).get("filenames", ()))
    library = next(Path(file).parent for file in files if file.endswith("libdriftsum_c.so"))
    flags = ["-O1", "-g", "-Wall", "-Wextra", "-fsanitize=address", "-Icrates/capi/include"]
    link = [f"-L{library}", f"-Wl,-rpath,{library}", "-ldriftsum_c", "-pthread"]
    source = Path(__file__).with_suffix(".c")
    subprocess.run(["cc", *flags, source, *link, "-o", folder / "rank"], cwd=ROOT, check=True)


class Compiled(trial.Trial):
    def start(self, host: int, ranks: list[int]) -> None:
        machine, size = self.machines[host], 2 * self.job["transactional"]
        env = self.env | {"DRIFTSUM_AGENT": shutil.which("driftsum")}
        for rank in ranks:
            record = self.folder / f"rank-{rank}-{time.time_ns()}.jsonl"
            command = [self.folder / "rank", record, timeout_of(self.job, rank), size]
            machine.start(rank, list(map(str, command)), env)
            process = machine.ranks[rank]
            while process.poll() is None and network_of(process.pid) != machine._network:
                time.sleep(0.002)

    def saw_whole_step(self, rank: int, since: float) -> bool:
        """`Trial` replaces the ranks that were turned away, which it knows by this attribute."""
        for machine in self.machines:
            for process in machine.ranks.values():
                process.exitcode = process.poll()
        return super().saw_whole_step(rank, since)


JOB = Compiled


def was_stopped(rank: int, since: float, until: float, events: list[dict]) -> bool:
    stops = ("pause_rank", "pause_host", "twin")
    return any(
        it.get("kind") in stops and rank in it["ranks"] and since - 10 < it["at"] < until
        for it in events
    )


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    yield from callers.violations(job, events, counts)
    drawn = defaultdict(list)
    for it in (it for it in events if it["event"] == "drew"):
        drawn[it["key"], it["rank"]].append(it)
    completed = {it["key"] for it in events if "tickets" in it}
    for it in events:
        if it["event"] == "barrier":
            for rank in it["members"]:
                if not any(call["at"] < it["at"] for call in drawn[it["key"], rank]):
                    yield f"{it['key']}: a barrier returned before rank {rank} had called it"
        elif it["event"] == "broadcast":
            root = it["key"] % RANKS
            sent = [
                [call["ticket"] * (at == root) for at in range(RANKS)]
                for call in drawn[it["key"], root]
            ]
            if it["tickets"] not in sent:
                yield f"{it['key']}: rank {it['rank']} got something other than the root's array"
        elif it["event"] == "incomplete" and it["key"] in completed:
            yield f"{it['key']} completed, but not on rank {it['rank']}"
        elif it["event"] == "ran out":
            late = it["seconds"] - timeout_of(job, it["rank"])
            is_excused = was_stopped(it["rank"], it["at"] - it["seconds"], it["at"], events)
            if late < 0 or (late > LATE_SECONDS and not is_excused):
                yield f"a wait of {it['process']} ran out {late:+.2f} s from its timeout"


FORGERIES = [
    *callers.FORGERIES,
    ("barrier", "at", lambda _: 0),
    ("broadcast", "tickets", lambda tickets: tickets[1:] + tickets[:1]),
    ("incomplete", "key", lambda _: 0),
    ("ran out", "seconds", lambda _: 1),
]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.compiled"))

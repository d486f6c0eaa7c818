"""Short plain jobs that can't start or go on, and the kind, ranks and time of their errors.

    python -m testing.checks.trials.partings FOLDER SEED

Six hosts have a rank each, and none may be missing. After some steps the ranks wait for a sign. The
mishap comes first, then the sign, and then the call whose error is judged.
"""

from __future__ import annotations

import itertools
import os
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from signal import SIGSTOP
from typing import NamedTuple

import driftsum
from testing.checks.faults.cluster import send
from testing.checks.trials import callers, trial
from testing.checks.trials.stepper import Stepper

HOSTS, STEPS, SHORT, LONG = 6, 20, 4, 60
ALLOWANCE = 3  # For a busy machine.


class Mishap(NamedTuple):
    victims: int
    settings: dict
    error: str
    seconds: tuple[float, float]
    names_victims: bool = True
    # What the victims set otherwise, if the job must not start.
    differing: dict | None = None


AT_TIMEOUT, AT_ONCE = (SHORT, SHORT + 0.5), (0, 1)
MISHAPS = {
    "late": Mishap(2, {"timeout": SHORT}, "Timeout", AT_TIMEOUT),
    "killed": Mishap(2, {"timeout": SHORT}, "TooManyMissing", AT_TIMEOUT),
    "closed": Mishap(1, {}, "TooManyMissing", AT_ONCE),
    "killed for good": Mishap(1, {"replacements": False}, "TooManyMissing", AT_ONCE),
    "host killed for good": Mishap(1, {"replacements": False}, "TooManyMissing", AT_ONCE),
    "half frozen": Mishap(3, {"timeout": SHORT}, "NoQuorum", AT_TIMEOUT, False),
    "half of the hosts killed": Mishap(3, {"timeout": SHORT}, "NoQuorum", AT_TIMEOUT, False),
    "other patience": Mishap(1, {}, "Mismatch", (0, 5), False, {"patience": 3}),
    "other max_missing": Mishap(1, {}, "Mismatch", (0, 5), False, {"max_missing": 1}),
    "one rank twice": Mishap(1, {}, "ConfigError", (0, 5), False, {"rank": 0}),
}


def draw(seed: int) -> dict:
    layout = [[rank] for rank in range(HOSTS)]
    return {"layout": layout, "rails": 2, "max_missing": 0, "transactional": False}


def rank_main(job: dict, note: Callable) -> None:
    mishap, sign, first = MISHAPS[job["mishap"]], Path(job["sign"]), job["number"] * 100
    is_victim = int(os.environ["DRIFTSUM_RANK"]) in job["victims"]
    settings = {"timeout": LONG} | mishap.settings | ((is_victim and mishap.differing) or {})

    def fails(action: Callable) -> None:
        began = time.time()
        try:
            action()
            fields = {"name": "none", "ranks": []}
        except driftsum.Error as error:
            fields = {"name": type(error).__name__, "ranks": list(error.ranks), "text": str(error)}
        note("ended", number=job["number"], seconds=time.time() - began, **fields)

    if mishap.differing:
        return fails(lambda: driftsum.init(**settings))
    it = Stepper(note, 10_000, **settings)
    for step in range(STEPS):
        it.step(it.comm, first + step)
    if is_victim and job["mishap"] == "closed":
        it.comm.close()
    note("ready", number=job["number"])
    while is_victim or not sign.exists():
        time.sleep(0.01)
    fails(lambda: it.step(it.comm, first + STEPS, persists=False))
    time.sleep(LONG)  # Leaving would change what the others are told.


class Partings(trial.Trial):
    def run(self, seconds: float) -> None:
        end, names = time.time() + seconds, self.rng.sample(sorted(MISHAPS), len(MISHAPS))
        for number, name in enumerate(itertools.cycle(names)):
            hosts = range(name == "one rank twice", HOSTS)
            victims = sorted(self.rng.sample(hosts, MISHAPS[name].victims))
            sign = self.folder / f"sign-{number}"
            self.job |= {"number": number, "mishap": name, "victims": victims, "sign": str(sign)}
            self.env["DRIFTSUM_JOB"] = f"job {number}"
            for host, ranks in enumerate(self.layout):
                self.start(host, ranks)
            if not MISHAPS[name].differing:
                self.await_notes("ready", HOSTS)
            self.harm(name, victims, name=name, number=number)
            self.strike(name, victims)
            sign.touch()
            self.await_notes("ended", len(judged_ranks(name, victims)))
            for machine in self.machines:
                machine.kill_all()
            if time.time() > end:
                return self.log("end")

    def await_notes(self, event: str, count: int) -> None:
        deadline, wanted = time.time() + LONG + 10, (event, self.job["number"])
        while time.time() < deadline:
            if (
                sum((it["event"], it.get("number")) == wanted for it in trial.read(self.folder))
                >= count
            ):
                return
            time.sleep(0.1)

    def strike(self, name: str, hosts: list[int]) -> None:
        for host in hosts:
            machine = self.machines[host]
            if name.startswith("killed"):
                machine.ranks[host].kill()
            elif "killed" in name:
                machine.kill_all()
            elif "frozen" in name:
                send(machine.processes(), SIGSTOP)


JOB = Partings


def judged_ranks(name: str, victims: list[int]) -> list[int]:
    return [rank for rank in range(HOSTS) if MISHAPS[name].differing or rank not in victims]


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    yield from callers.violations(job, events, counts)
    for fault in (it for it in events if it["event"] == "fault"):
        name, mishap = fault["kind"], MISHAPS[fault["kind"]]
        ends = [it for it in events if it["event"] == "ended" and it["number"] == fault["number"]]
        if sorted(it["rank"] for it in ends) != judged_ranks(name, fault["ranks"]):
            yield f"{name}: only the waits of ranks {[it['rank'] for it in ends]} ended"
        for it in ends:
            is_in_time = mishap.seconds[0] <= it["seconds"] <= mishap.seconds[1] + ALLOWANCE
            is_named = not mishap.names_victims or it["ranks"] == fault["ranks"]
            if it["name"] != mishap.error or not is_in_time or not is_named:
                yield f"{name} {fault['ranks']}: not {mishap.error} within {mishap.seconds}: {it}"


FORGERIES = [
    *callers.FORGERIES,
    ("ended", "name", lambda _: "none"),
    ("ended", "seconds", lambda _: -1),
    ("ended", "seconds", lambda _: 100),
    ("ended", "number", lambda _: -1),
]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.partings"))

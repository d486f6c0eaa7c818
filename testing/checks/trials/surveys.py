"""`driftsum check` on a healthy network, and on one with each fault that it is said to name.

python -m testing.checks.trials.surveys FOLDER SEED
"""

from __future__ import annotations

import functools
import re
import subprocess
import sys

from testing.checks.faults.cluster import Machine, address, batch
from testing.checks.trials import stories, trial

MBIT = 200
RULES = {
    "dead NIC": "drop",
    "blocked port": "tcp dport 14600 reject with tcp reset",
    "wrong MTU": "meta length > 1400 drop",
}
FAULTS = ["absent host", "slow NIC", *RULES]
VERDICTS = [*FAULTS, "dead path", "slow path", "impaired NIC"]


def draw(seed: int) -> dict:
    layout = [[host] for host in range(3 + seed % 3)]
    return {"layout": layout, "rails": 2 + seed % 2, "max_missing": 0, "transactional": False}


class Surveys(stories.Stories):
    def plan(self) -> list[tuple]:
        hosts, pick = len(self.layout), self.rng.randrange
        return [(self.survey, it, pick(hosts), pick(self.rails)) for it in [None, *FAULTS, None]]

    def survey(self, fault: str | None, victim: int, rail: int) -> None:
        for host, old in enumerate(self.machines):
            old.scrap()
            self.machines[host] = machine = Machine(host, self.rails)
            for nic in range(self.rails):
                is_slow = (fault, host, nic) == ("slow NIC", victim, rail)
                machine.shape(nic, MBIT // self.rng.choice([2, 10]) if is_slow else MBIT)
                if fault == "wrong MTU":  # Or else a filter sees several packets as one.
                    lines = [f"link set rail{nic} gso_max_segs 1"]
                    batch([*machine._enter, "ip", "-batch", "-"], lines)
        if fault in RULES:
            self.machines[victim].filter("harm", f"iifname rail{rail} {RULES[fault]}")
        present = [it for it in self.machines if (fault, it.number) != ("absent host", victim)]
        codes, report = self.check_on(present)
        findings = re.findall(rf"^\[\d+\] ({'|'.join(VERDICTS)})  +(.*)", report, re.MULTILINE)
        place = address(victim) if fault == "absent host" else f"rail{rail} of host {victim}"
        seen = {"fault": fault, "place": place, "codes": codes, "findings": findings}
        self.saw("faulty" if fault else "healthy", seen)

    def check_on(self, machines: list[Machine]) -> tuple[list[int | None], str]:
        told = ("DRIFTSUM_WORLD_SIZE", "DRIFTSUM_SEEDS", "DRIFTSUM_PATIENCE")
        env = {name: value for name, value in self.env.items() if name not in told}
        env |= {"HOME": str(self.folder), "TMPDIR": str(self.folder)}
        hosts, path = self.hostfile(len(self.layout)), self.folder / f"report-{self.number}"
        command = [stories.DRIFTSUM, "check", "--wait=15s", "--hostfile", hosts]
        with path.open("a") as out:
            checks = [
                subprocess.Popen([*it._enter, *command], env=env, stdout=out, stderr=out)
                for it in machines
            ]
        return stories.exit_codes(checks), path.read_text()


def names_only_the_fault(seen: dict) -> bool:
    fits = [kind == seen["fault"] and seen["place"] in text for kind, text in seen["findings"]]
    return set(seen["codes"]) == {3} and set(fits) == {True}


JOB = Surveys
EXPECTED = {
    "healthy": lambda it: set(it["codes"]) == {0} and not it["findings"],
    "faulty": names_only_the_fault,
}
violations = functools.partial(stories.violations, EXPECTED)
FORGERIES = [
    ("healthy", "value", lambda it: it | {"findings": [["slow NIC", ""]]}),
    ("faulty", "value", lambda it: it | {"findings": []}),
    ("faulty", "value", lambda it: it | {"place": "host 9"}),
    ("faulty", "value", lambda it: it | {"codes": [0, 3]}),
]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.surveys"))

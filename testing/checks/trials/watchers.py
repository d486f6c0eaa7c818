"""An operator who keeps asking `driftsum status` and the metrics, while faults come and go.

    python -m testing.checks.trials.watchers FOLDER SEED

Six hosts have two ranks each, and with an even seed each host is a replica. One fault at a time is
held until the answers must have settled, and says what they must then be. Between those come the
overlapping faults of faults.py, under which answers must only agree with each other.
"""

from __future__ import annotations

import contextlib
import http.client
import itertools
import json
import os
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from testing.checks.faults.cluster import Machine, address, send
from testing.checks.faults.job import PATIENCE, TIMEOUT
from testing.checks.trials import callers, trial
from testing.checks.trials.stepper import Stepper

HOSTS, MBIT, METRICS_PORT = 6, 200, 9100
ALLOWANCE = 3  # For a busy machine.
# The slowest verdict is that on a dead path: 3 s, and a quarter of `patience`.
SETTLE_SECONDS, HOLD_SECONDS = 3 + PATIENCE / 4 + ALLOWANCE, 2.5
HEALTHY = {"missing": [], "absent": [], "down": [], "nics": [], "paths": []}
HEALTHY |= {"lacks_ranks": False, "code": 0}


def draw(seed: int) -> dict:
    return {
        "layout": [[2 * host, 2 * host + 1] for host in range(HOSTS)],
        "rails": 2,
        "max_missing": 4,
        "transactional": seed % 2 == 0,
    }


def rank_main(job: dict, note: Callable) -> None:
    size = 2 if job["transactional"] else None
    it = Stepper(note, 200_003, replica_size=size, timeout=TIMEOUT, threads=1)
    flag = Path(os.environ["FLAGS"], f"late-{it.comm.rank}")
    while True:
        time.sleep(0.4 if flag.exists() else 0.01)
        it.persist(it.attempt) if size else it.step(it.comm, it.comm.step)


def digest(answer: dict) -> dict:
    def lasting(spells: list[dict]) -> list[dict]:
        return [it for it in spells if it["ended_s_ago"] is None]

    replicas = answer["replicas"] or {"absent": [], "stalled": False}
    return {
        "epoch": answer["epoch"],
        "members": answer["members"],
        "missing": answer["missing"],
        "absent": replicas["absent"],
        "down": [it["host"] for it in answer["hosts"] if it["name"] is None],
        "nics": [[it["host"], it["nic"]] for it in lasting(answer["slow_nics"])],
        "paths": [it["hosts"] for it in lasting(answer["slow_paths"])],
        "late": [it["rank"] for it in answer["late_ranks"]],
        # A stalled transactional job has no step under way, and says so of its replicas instead.
        "lacks_ranks": replicas["stalled"]
        or any(it["waiting_for"]["kind"] == "missing_ranks" for it in answer["steps"]),
    }


class Watchers(trial.Trial):
    def run(self, seconds: float) -> None:
        self.env |= {"FLAGS": str(self.folder), "DRIFTSUM_METRICS_PORT": str(METRICS_PORT)}
        self.desk = Machine(240, self.rails)
        self.shape_all()
        held = [self.healthy, self.dead_rank, self.dead_host, self.frozen_host, self.too_many]
        held += [self.slow_nic, self.dead_nic, self.dead_path, self.late_rank, self.frozen_half]
        self.rng.shuffle(held)
        self.kinds = itertools.cycle([*held[:5], self.overlapping, *held[5:], self.overlapping])
        threading.Thread(target=self.watch, daemon=True).start()
        super().run(seconds)

    def episode(self) -> None:
        next(self.kinds)()

    def shape_all(self) -> None:
        for machine, rail in itertools.product(self.machines, range(self.rails)):
            machine.shape(rail, MBIT)

    def overlapping(self) -> None:
        for _ in range(3):
            super().episode()
            self.shape_all()
            self.recovers()

    def watch(self) -> None:
        self.desk.enter()
        for host in itertools.cycle(range(HOSTS)):
            threading.Thread(target=self.ask, args=(host,), daemon=True).start()
            time.sleep(0.25)

    def ask(self, host: int) -> None:
        target = address(self.machines[host].number)
        command, asked = ["driftsum", "status", target], time.time()
        done = subprocess.run([*command, "--json"], env=self.env, capture_output=True)
        seconds, answer = time.time() - asked, json.loads(done.stdout or "null")
        if answer and not answer["problem"]:
            code = subprocess.run(command, env=self.env, capture_output=True).returncode
            fields = digest(answer) | {
                "code": code,
                "scraped": self.scrape(host).get("missing_ranks"),
            }
            self.log("answer", host=host, asked=asked, seconds=seconds, **fields)
        else:
            self.log("no answer", host=host, asked=asked, text=str(answer or done.stderr))

    def scrape(self, host: int) -> Counter:
        """Each metric's sum over its labels. The calling thread must be on the desk's network."""
        sums, target = Counter(), address(self.machines[host].number)
        with contextlib.suppress(OSError, http.client.HTTPException):
            connection = http.client.HTTPConnection(target, METRICS_PORT, timeout=5)
            connection.request("GET", "/metrics/job")
            for line in connection.getresponse().read().decode().splitlines():
                if line.startswith("driftsum_"):
                    name, value = line.split("{")[0].split()[0], line.split()[-1]
                    sums[name.removeprefix("driftsum_")] += float(value)
        return sums

    def costs(self, host: int) -> dict:
        def scrape() -> None:
            self.desk.enter()
            sums.update(self.scrape(host))

        sums: Counter = Counter()
        (thread := threading.Thread(target=scrape)).start()
        thread.join()
        names = ("lost_seconds_total", "rank_departures_total", "rank_restarts_total")
        return {"at": time.time()} | {name: sums[name] for name in names}

    def await_all_clear(self) -> None:
        """A verdict is withdrawn only while data moves, so a new fault could keep an old one."""
        command, since = [*self.desk._enter, "driftsum", "status"], time.time()
        while time.time() < since + 2 * SETTLE_SECONDS:
            if subprocess.run(command, env=self.env, capture_output=True).returncode == 0:
                break
            time.sleep(0.2)
        self.log("all clear", seconds=time.time() - since)

    @contextlib.contextmanager
    def held(self, name: str, hosts: list[int], **truth) -> Iterator[Callable]:
        """The block begins the fault, calls what it is given, and repairs. `hosts` may be mute."""

        def hold() -> None:
            since = time.time() + SETTLE_SECONDS
            time.sleep(SETTLE_SECONDS + HOLD_SECONDS + bool(truth.get("down")) * 2)
            self.log("held", kind=name, since=since, mute=truth["down"], truth=truth)

        self.await_all_clear()
        truth = HEALTHY | truth
        if self.job["transactional"]:
            truth["absent"] = sorted({rank // 2 for rank in truth["missing"]})
        bystander = self.rng.choice([host for host in range(HOSTS) if host not in hosts])
        before = self.costs(bystander)
        self.harm(name, hosts, name=name)
        yield hold
        self.recovers()
        after = self.costs(bystander)
        spent = {name: after[name] - before[name] for name in before}
        self.log("cost", kind=name, spent=spent, lost=truth["missing"])

    def healthy(self) -> None:
        with self.held("healthy", []) as hold:
            hold()

    def be_without(self, name: str, hosts: list[int], **truth) -> None:
        ranks = [self.layout[host][0] for host in hosts]
        with self.held(name, hosts, missing=ranks, code=3, **truth) as hold:
            for host, rank in zip(hosts, ranks, strict=True):
                self.machines[host].ranks[rank].kill()
            hold()
            for host, rank in zip(hosts, ranks, strict=True):
                self.start(host, [rank])

    def dead_rank(self) -> None:
        self.be_without("dead_rank", [self.rng.randrange(HOSTS)])

    def too_many(self) -> None:
        hosts = sorted(self.rng.sample(range(HOSTS), 5))
        self.be_without("too_many", hosts, lacks_ranks=True)

    def dead_host(self) -> None:
        host = self.rng.randrange(HOSTS)
        with self.held("dead_host", [host], missing=self.layout[host], down=[host], code=3) as hold:
            self.machines[host].kill_all()
            hold()
            self.start(host, self.layout[host])

    def frozen_host(self) -> None:
        host = self.rng.randrange(HOSTS)
        with self.held(
            "frozen_host", [host], missing=self.layout[host], down=[host], code=3
        ) as hold:
            send(pids := self.machines[host].processes(), SIGSTOP)
            hold()
            send(pids, SIGCONT)

    def frozen_half(self) -> None:
        """No view can follow, so a rank that is restarted meanwhile must wait, and not be lost."""
        *hosts, other = self.rng.sample(range(HOSTS), 4)
        with self.held("frozen_half", [*hosts, other], down=sorted(hosts), code=3) as hold:
            send(pids := [pid for it in hosts for pid in self.machines[it].processes()], SIGSTOP)
            self.machines[other].ranks[2 * other].kill()
            self.machines[other].ranks[2 * other].wait()
            self.start(other, [2 * other])
            hold()
            send(pids, SIGCONT)

    def slow_nic(self) -> None:
        host, rail = self.rng.randrange(HOSTS), self.rng.randrange(self.rails)
        with self.held("slow_nic", [], nics=[[host, f"rail{rail}"]], code=3) as hold:
            self.machines[host].shape(rail, MBIT // 10)
            hold()
            self.machines[host].shape(rail, MBIT)

    def dead_nic(self) -> None:
        host = self.rng.randrange(HOSTS)
        with self.held("dead_nic", [], nics=[[host, "rail1"]], code=3) as hold:
            self.machines[host].filter("link", "iifname rail1 drop")
            hold()
            self.machines[host].filter("link", None)

    def dead_path(self) -> None:
        a, b = sorted(self.rng.sample(range(HOSTS), 2))
        with self.held("dead_path", [], paths=[[a, b]], code=3) as hold:
            for _ in self.block("path", [([a], [b]), ([b], [a])], 0):
                hold()

    def late_rank(self) -> None:
        rank = self.rng.randrange(self.world)
        with self.held("late_rank", [], is_late=rank) as hold:
            (flag := self.folder / f"late-{rank}").touch()
            hold()
            flag.unlink()


JOB = Watchers


def untruths(answer: dict, truth: dict) -> Iterator[str]:
    for field in HEALTHY:
        if answer[field] != truth[field]:
            yield f"{field} is {answer[field]}, not {truth[field]}"
    if answer["scraped"] != len(truth["missing"]):
        yield f"the metrics have {answer['scraped']} ranks missing"
    if "is_late" in truth and truth["is_late"] not in answer["late"]:
        yield f"the late ranks are {answer['late']}, without {truth['is_late']}"
    if answer["seconds"] > 1 + ALLOWANCE:
        yield f"it took {answer['seconds']:.1f} s"


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    yield from callers.violations(job, events, counts)
    answers = [it for it in events if it["event"] in ("answer", "no answer")]
    views: dict[int, list[int]] = {}
    for it in (it for it in answers if it["event"] == "answer"):
        if sorted(it["members"] + it["missing"]) != list(range(2 * HOSTS)):
            yield f"at {it['at']:.1f}, the members and the missing ranks are not the job's ranks"
        if views.setdefault(it["epoch"], it["members"]) != it["members"]:
            yield f"epoch {it['epoch']} has both {views[it['epoch']]} and {it['members']}"
    for fault in (it for it in events if it["event"] == "held"):
        during = [it for it in answers if fault["since"] < it["asked"] and it["at"] < fault["at"]]
        during = [it for it in during if it["host"] not in fault["mute"]]
        counts["answers judged"] += len(during)
        if not during:
            yield f"{fault['kind']} at {fault['since']:.1f}: no answer came"
        for it in during:
            found = untruths(it, fault["truth"]) if it["event"] == "answer" else [it["text"]]
            if text := "; ".join(found):
                yield f"{fault['kind']} at {it['asked']:.1f}, asking host {it['host']}: {text}"
    for it in (it for it in events if it["event"] == "all clear"):
        if it["seconds"] > SETTLE_SECONDS:
            yield f"at {it['at']:.1f}, a fault was named {it['seconds']:.1f} s after its repair"
    for it in (it for it in events if it["event"] == "cost"):
        spent, lost = it["spent"], len(it["lost"])
        # The ranks were out from the end of `patience` at the latest, until the repair.
        least = (SETTLE_SECONDS + HOLD_SECONDS - PATIENCE - ALLOWANCE) * lost / (2 * HOSTS)
        if not least <= spent["lost_seconds_total"] <= spent["at"] + 1:
            yield f"{it['kind']} at {it['at']:.1f}: the lost time is wrong in {spent}"
        if not lost <= spent["rank_departures_total"] == spent["rank_restarts_total"]:
            yield f"{it['kind']} at {it['at']:.1f}: {lost} ranks left and came back, but {spent}"


FORGERIES = [
    *callers.FORGERIES,
    ("answer", "members", lambda members: members[1:]),
    *(
        ("held", "truth", lambda truth, field=field: truth | {field: [99]})
        for field in (*HEALTHY, "is_late")
    ),
    ("all clear", "seconds", lambda _: 100),
    ("cost", "spent", lambda spent: spent | {"lost_seconds_total": 1000}),
    ("cost", "spent", lambda spent: spent | {"rank_restarts_total": 1000}),
]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.watchers"))

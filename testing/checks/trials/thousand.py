"""A thousand ranks on 125 hosts, of which some are killed, paused and restarted.

    python -m testing.checks.trials.thousand FOLDER SEED --seconds 180

An even seed makes the job transactional. So many namespaces would overflow the kernel's table of
neighbours, so these hosts share one loopback, and none can be cut off. Calls are small, and
`patience` is long, so that a few cores will do.
"""

from __future__ import annotations

import contextlib
import hashlib
import json
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from signal import SIGCONT, SIGKILL, SIGSTOP

from testing.checks.faults.cluster import send
from testing.checks.trials import callers, trial
from testing.checks.trials.stepper import Stepper

HOSTS, EACH, FIRST_PORT = 125, 8, 15000
PATIENCE, RECOVERY_SECONDS = 10, 180


def draw(seed: int) -> dict:
    layout = [list(range(HOSTS * EACH))]
    return {"layout": layout, "rails": 1, "max_missing": 4 * EACH, "transactional": seed % 2 == 0}


def digest(result: dict) -> str:
    text = json.dumps([result["tickets"], result["members"]])
    return hashlib.sha256(text.encode()).hexdigest()[:16]


def rank_main(job: dict, note: Callable) -> None:
    def note_briefly(event: str, **fields) -> None:
        """Eleven ranks write out the tickets and members of a sum, and the others a digest."""
        if event == "result":
            fields["digest"] = digest(fields)
            if it.comm.rank % (EACH * 12):
                del fields["tickets"], fields["members"]
        note(event, **fields)
        if event == "result" and fields["whole"]:
            note("in whole", whole=True)

    size = EACH if job["transactional"] else None
    it = Stepper(note_briefly, 2000, replica_size=size, timeout=60, threads=1)
    while True:
        time.sleep(1)
        it.persist(it.attempt) if size else it.step(it.comm, it.comm.step)


class Thousand(trial.Trial):
    def run(self, seconds: float) -> None:
        seeds = ",".join(f"127.0.0.1:{FIRST_PORT + host}" for host in (0, 40, 80, 124))
        self.env |= {"DRIFTSUM_SEEDS": seeds, "DRIFTSUM_PATIENCE": f"{PATIENCE}s"}
        self.env["DRIFTSUM_NICS"] = "lo"
        for host in range(HOSTS):
            self.start_ranks(host, self.ranks_of(host))
        end = None
        while self.is_whole_again() and time.time() < (end := end or time.time() + seconds):
            kinds = [self.lose_rank, self.lose_agent, self.lose_host, self.freeze]
            hosts = self.rng.sample(range(HOSTS), 3)
            hosts[0] = 0 if 0 not in hosts and self.rng.random() < 0.3 else hosts[0]
            faults = [self.rng.choice(kinds)(host) for host in hosts]
            self.play(faults, [self.moment() for _ in faults])
        self.log("end")

    def ranks_of(self, host: int) -> list[int]:
        return list(range(host * EACH, host * EACH + EACH))

    def start_ranks(self, host: int, ranks: list[int]) -> None:
        self.env |= {"DRIFTSUM_HOST": f"host{host}", "DRIFTSUM_PORT": str(FIRST_PORT + host)}
        self.start(0, ranks)

    def is_whole_again(self) -> bool:
        since, waiting = time.time(), set(self.layout[0])
        while waiting and time.time() < since + RECOVERY_SECONDS:
            time.sleep(1)
            for path in self.folder.glob("rank-*"):
                if (rank := int(path.name.split("-")[1])) in waiting:
                    lines = path.read_text().split("\n")[-5:-1]
                    if any('"in whole"' in it and json.loads(it)["at"] > since for it in lines):
                        waiting.remove(rank)
        self.log(
            "stuck" if waiting else "whole", ranks=sorted(waiting), seconds=time.time() - since
        )
        return not waiting

    def pids(self, host: int) -> tuple[list[int], list[int]]:
        """The host's ranks, and its agent."""
        mark, agents = f"DRIFTSUM_HOST=host{host}".encode(), []
        ranks = [self.machines[0].ranks[rank].pid for rank in self.ranks_of(host)]
        for pid in self.machines[0].agents():
            with contextlib.suppress(OSError), open(f"/proc/{pid}/environ", "rb") as file:
                agents += [pid] * (mark in file.read().split(b"\0"))
        return ranks, agents

    def lose_rank(self, host: int) -> Iterator[float]:
        rank = self.rng.choice(self.ranks_of(host))
        self.harm("kill_ranks", [], [rank], name="kill_ranks")
        self.machines[0].ranks[rank].kill()
        yield self.rng.uniform(0.5, 4)
        self.start_ranks(host, [rank])

    def lose_agent(self, host: int) -> Iterator[float]:
        agents = self.pids(host)[1]
        self.harm("kill_agent", [], self.ranks_of(host), name="kill_agent", agents=agents)
        send(agents, SIGKILL)
        yield 0

    def lose_host(self, host: int) -> Iterator[float]:
        ranks, agents = self.pids(host)
        self.harm("kill_host", [], self.ranks_of(host), name="kill_host", agents=agents)
        send([*ranks, *agents], SIGKILL)
        yield self.rng.uniform(0.5, 4)
        self.start_ranks(host, self.ranks_of(host))

    def freeze(self, host: int) -> Iterator[float]:
        ranks, agents = self.pids(host)
        self.harm("pause_host", [], self.ranks_of(host), name="pause_host", agents=agents)
        send([*ranks, *agents], SIGSTOP)
        yield self.rng.choice([2, PATIENCE + 5, 31])
        send([*ranks, *agents], SIGCONT)


JOB = Thousand


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    results = [it for it in events if it["event"] == "result"]
    known = {digest(it): it for it in results if "tickets" in it}
    if unknown := [it for it in results if it["digest"] not in known]:
        yield f"a sum that none of the ranks which write it out has got: {unknown[0]}"
        return
    yield from callers.violations(
        job, [known[it["digest"]] | it if "digest" in it else it for it in events], counts
    )
    yield from (f"no agent was struck: {it}" for it in events if it.get("agents") == [])


FORGERIES = [
    ("result", "digest", lambda _: "0"),
    ("result", "ticket", lambda ticket: ticket + 1),
    ("result", "members", lambda members: members[1:]),
]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.thousand"))

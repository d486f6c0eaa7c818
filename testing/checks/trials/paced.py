"""The job and the faults of thousand.py, paced so that they don't swamp the machine.

    python -m testing.checks.trials.paced FOLDER SEED --seconds 180
    SHAPE=16x8 python -m testing.checks.trials.paced FOLDER SEED    # fewer hosts

In thousand.py a result sets all ranks to work at once. Here each waits for its turn first. The
run ends, and fails, if the machine's load over one minute passes 60, whoever has caused that.
"""

from __future__ import annotations

import contextlib
import math
import os
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

from testing.checks.trials import thousand, trial
from testing.checks.trials.stepper import Stepper

HOSTS, EACH = map(int, os.environ.get("SHAPE", "125x8").split("x"))
ROUND_SECONDS, MAX_LOAD = 3, 60


def draw(seed: int) -> dict:
    return thousand.draw(seed) | {"layout": [list(range(HOSTS * EACH))], "max_missing": 4 * EACH}


class PacedStepper(Stepper):
    last_turn = 0.0

    def await_turn(self) -> None:
        """One turn covers both the check of a result and the next call."""
        if time.monotonic() > self.last_turn + ROUND_SECONDS / 4:
            time.sleep(ROUND_SECONDS * self.comm.rank / self.comm.world_size)
            self.last_turn = time.monotonic()

    def start(self, *arguments, **fields):
        self.await_turn()
        return super().start(*arguments, **fields)

    def tickets_in(self, array):
        self.await_turn()
        return super().tickets_in(array)


def rank_main(job: dict, note: Callable) -> None:
    def note_briefly(event: str, **fields) -> None:
        """Every twelfth host's first rank writes out a sum, and the others a digest."""
        if event == "result":
            fields["digest"] = thousand.digest(fields)
            if it.comm.rank % (EACH * min(12, HOSTS // 8)):
                del fields["tickets"], fields["members"]
        note(event, **fields)
        if event == "result" and fields["whole"]:
            note("in whole", whole=True)

    os.nice(5)  # So that the guard gets a processor when it is needed.
    size = EACH if job["transactional"] else None
    it = PacedStepper(note_briefly, 2000, replica_size=size, timeout=60, threads=1)
    while True:
        it.persist(it.attempt) if size else it.step(it.comm, it.comm.step)


def sockets_of(pid: int) -> int:
    count = 0
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            count += os.readlink(path).startswith("socket:")
    return count


class Paced(thousand.Thousand):
    def run(self, seconds: float) -> None:
        threading.Thread(target=self.guard, daemon=True).start()
        seeds = [0, HOSTS // 3, 2 * HOSTS // 3, HOSTS - 1]
        self.env["DRIFTSUM_SEEDS"] = ",".join(
            f"127.0.0.1:{thousand.FIRST_PORT + host}" for host in seeds
        )
        self.env |= {"DRIFTSUM_PATIENCE": f"{thousand.PATIENCE}s", "DRIFTSUM_NICS": "lo"}
        for host in range(HOSTS):
            self.start_ranks(host, self.ranks_of(host))
        end = None
        while self.is_whole_again() and time.time() < (end := end or time.time() + seconds):
            kinds = [self.lose_rank, self.lose_agent, self.lose_host, self.freeze]
            hosts = self.rng.sample(range(HOSTS), 3)
            hosts[0] = 0 if 0 not in hosts and self.rng.random() < 0.3 else hosts[0]
            faults = [self.rng.choice(kinds)(host) for host in hosts]
            self.play(faults, [self.moment() for _ in faults])
        self.log("sockets", most=max(map(sockets_of, self.machines[0].agents())))
        self.log("end")

    def ranks_of(self, host: int) -> list[int]:
        return list(range(host * EACH, host * EACH + EACH))

    def guard(self) -> None:
        """This is the first process of its namespace, so its exit kills all the others."""
        while (load := os.getloadavg()[0]) <= MAX_LOAD:
            self.log("load", load=load)
            time.sleep(1)
        self.log("overloaded", load=load)
        os._exit(0)


JOB = Paced


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    counts["highest load"] = round(max((it["load"] for it in events if "load" in it), default=0))
    if counts["overloaded"]:
        yield f"the guard ended the run at a load of {counts['highest load']}"
        return
    yield from thousand.violations(job, events, counts)
    # Up to 32 hosts are one row. With more, scale.md says "about 2 sqrt(hosts)" for each rail.
    peers = HOSTS - 1 if HOSTS <= 32 else 3 * math.sqrt(HOSTS)
    for it in (it for it in events if it["event"] == "sockets"):
        counts["most sockets"] = it["most"]
        if it["most"] > peers + EACH + 8:
            yield f"an agent has {it['most']} sockets"


FORGERIES = [*thousand.FORGERIES, ("sockets", "most", lambda _: HOSTS + EACH + 8)]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.paced"))

"""Many large sums wait for a late rank, while agents are close to their limit on addresses.

    python -m testing.checks.trials.late_sums FOLDER SEED

The seed draws the hosts, the sizes and the limits. In each round one host calls first, and its rank
then takes all the memory that the agent will give. Every call must be right or raise `OutOfMemory`.
"""

from __future__ import annotations

import contextlib
import itertools
import random
import resource
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

import numpy as np

import driftsum
from testing.checks.trials import trial
from testing.checks.trials.out_of_memory import mib

ROUND_SECONDS = 120


def draw(seed: int) -> dict:
    rng = random.Random(seed)
    hosts, size = rng.choice([(4, 2), (6, 1), (6, 2), (8, 1)])
    layout = [[*range(host * size, (host + 1) * size)] for host in range(hosts)]
    job = {"layout": layout, "rails": 1, "max_missing": 0, "transactional": False}
    return job | {"tight": rng.randrange(hosts), "spare": rng.choice([600, 900, 1200])}


def rank_main(job: dict, note: Callable) -> None:
    comm = driftsum.init(patience=ROUND_SECONDS, timeout=ROUND_SECONDS)
    alone, ballast = comm.group([comm.rank]), comm.empty(2 << 20)
    array = comm.empty(8 << 20, np.float16)
    for number in itertools.count():
        rng = random.Random(f"{job['seed']} {number}")
        tight = job["layout"][job["tight"]]
        late = rng.choice([it for it in range(comm.world_size) if it not in tight])
        part = array[: rng.choice([1, 4, 8]) << 20]
        part[:] = comm.rank + number % 7
        comm.barrier()
        note("round", number=number)
        time.sleep(0 if comm.rank in tight else 5 if comm.rank == late else 1.5)
        calls = (rng.choice([128, 256, 384]) << 20) // part.nbytes if number else 1
        handles = [comm.all_reduce_async(part, borrow=True) for _ in range(calls)]
        kept = []
        with contextlib.suppress(driftsum.OutOfMemory):
            while number and comm.rank == tight[0] and len(kept) < 200:
                kept.append(alone.all_gather_async(None, ballast).wait())
        due = sum(rank + number % 7 for rank in range(comm.world_size))
        while handles:
            try:
                outcome = "right" if (handles.pop(0).wait().result == due).all() else "wrong"
            except driftsum.OutOfMemory:
                outcome = "refused"
            note("call", key=f"{number} {len(handles)}", name=outcome)
        kept.clear()


class LateSums(trial.Trial):
    def run(self, seconds: float) -> None:
        for host, ranks in enumerate(self.layout):
            self.start(host, ranks)
        end, rounds = time.time() + seconds, itertools.count(1)
        if self.reaches(0):
            (agent,) = self.machines[self.job["tight"]].agents()
            limit = mib(agent, "status", "VmSize") + self.job["spare"] << 20
            resource.prlimit(agent, resource.RLIMIT_AS, (limit, resource.RLIM_INFINITY))
            self.harm("squeeze_addresses", [self.job["tight"]])
            while self.reaches(next(rounds)) and time.time() < end:
                pass
        self.log("end")

    def reaches(self, number: int) -> bool:
        deadline = time.time() + ROUND_SECONDS
        while time.time() < deadline:
            events = trial.read(self.folder)
            if any(it["event"] == "crashed" for it in events):
                return False
            if any(it.get("number") == number for it in events):
                return True
            time.sleep(0.2)
        self.log("stuck")
        return False


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    outcomes = defaultdict(set)
    for it in events:
        if it["event"] == "call":
            outcomes[it["key"]].add(it["name"])
    for key, names in outcomes.items():
        if names not in ({"right"}, {"refused"}):
            yield f"call {key} ended as {sorted(names)}"


JOB = LateSums
FORGERIES = [("call", "name", lambda _: "wrong"), ("call", "name", lambda _: "refused")]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.late_sums"))

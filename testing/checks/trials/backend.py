"""Short `torch.distributed` jobs with one mishap each, whose ranks carry on after errors.

    python -m testing.checks.trials.backend FOLDER SEED

Ranks start batches of asynchronous operations, and wait for them in any order. After an error they
wait again, call again, or go on to the next batch. Whatever they do, an operation that reports
success must have the result of that very operation, with every rank in it. All operations of a job
have one size, so that one which is paired wrongly gives wrong bits and no `Mismatch`.
"""

from __future__ import annotations

import datetime
import hashlib
import itertools
import random
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from signal import SIGCONT, SIGSTOP

import numpy as np
import torch
import torch.distributed as dist

import driftsum.torch
from testing.checks.faults.cluster import send
from testing.checks.trials import trial

WORLD, BATCHES, MISHAP_BATCH = 4, 24, 8
TIMEOUT, ALLOWANCE, JOB_SECONDS = 4, 3, 90
KINDS = ["all_reduce", "transposed", "all_gather", "reduce_scatter", "broadcast", "gather"]
KINDS += ["all_to_all", "sparse", "message", "own"]
HARMLESS = ["none", "short_pause", "resets"]
MISHAPS = [*HARMLESS, "bad_argument", "late", "long_pause", "cut", "kill", "kill_agent"]


def draw(seed: int) -> dict:
    return {"layout": [[0], [1, 2], [3]], "rails": 2, "max_missing": seed % 2}


def plan(job: dict, number: int) -> dict:
    """What the `number`th short job does."""
    rng = random.Random(f"{job['seed']} {number}")
    mishap, is_world = MISHAPS[number % len(MISHAPS)], rng.random() < 0.5
    # The communicator's own calls share only the default group's steps.
    kinds = KINDS if is_world else KINDS[:-1]
    batches = [rng.choices(kinds, k=rng.choice([1, 1, 3, 5])) for _ in range(BATCHES)]
    if mishap == "bad_argument":
        batches[MISHAP_BATCH] = ["gather", *["all_reduce"] * 4]
    return {
        "mishap": mishap,
        "victim": 0 if mishap == "bad_argument" else rng.choice([0, 3]),
        "is_world": is_world,
        "rows": WORLD * rng.choice([1, 50, 3000]),
        "batches": batches,
    }


def input_of(key: list[int], rank: int, rows: int) -> np.ndarray:
    """Whole numbers, so that the order of additions doesn't matter."""
    return np.random.default_rng([*key, rank]).integers(1, 2**40, (rows, 3)).astype(np.float64)


def digest(parts) -> str:
    return hashlib.sha256(b"".join(np.asarray(part).tobytes() for part in parts)).hexdigest()[:16]


def expected(kind: str, key: list[int], rank: int, rows: int) -> str:
    inputs = [input_of(key, other, rows) for other in range(WORLD)]
    if kind in ("all_gather", "gather"):
        return digest(inputs if kind == "all_gather" or rank == 0 else [])
    if kind == "all_to_all":
        return digest(np.split(array, WORLD)[rank] for array in inputs)
    if kind in ("broadcast", "message"):
        return digest([inputs[0 if kind == "broadcast" else rank - 1]])
    return digest([np.split(sum(inputs), WORLD)[rank] if kind == "reduce_scatter" else sum(inputs)])


class Operation:
    def __init__(self, rank: Rank, kind: str, key: list[int], is_bad: bool = False):
        self.kind, self.key, me, group = kind, key, rank.comm.rank, rank.group
        own = torch.from_numpy(input_of(key, me, rank.plan["rows"]))
        on = {"group": group, "async_op": True}
        if kind in ("transposed", "message"):
            own = own.t().contiguous().t()
        self.outputs = [own.to_sparse() if kind == "sparse" else own]
        if kind in ("all_reduce", "transposed", "sparse"):
            self.works = [dist.all_reduce(self.outputs[0], **on)]
        elif kind == "own":
            self.works = [rank.comm.all_reduce_async(own.numpy())]
        elif kind == "broadcast":
            self.works = [dist.broadcast(own, 0, **on)]
        elif kind == "all_gather":
            self.outputs = [torch.zeros_like(own) for _ in range(WORLD)]
            self.works = [dist.all_gather(self.outputs, own, **on)]
        elif kind == "gather":
            self.outputs = [torch.zeros_like(own) for _ in range(WORLD * (me == 0))]
            parts = (
                [*self.outputs[:-1], torch.zeros(5, dtype=own.dtype)] if is_bad else self.outputs
            )
            self.works = [dist.gather(own, parts or None, 0, **on)]
        elif kind == "reduce_scatter":
            self.outputs = [torch.zeros_like(own.chunk(WORLD)[0])]
            self.works = [dist.reduce_scatter(self.outputs[0], list(own.chunk(WORLD)), **on)]
        elif kind == "all_to_all":
            self.outputs = [torch.zeros_like(own)]
            self.works = [dist.all_to_all_single(self.outputs[0], own, **on)]
        else:
            self.outputs = [torch.zeros_like(own)]
            self.works = [dist.irecv(self.outputs[0], (me - 1) % WORLD, group)]
            self.works.append(dist.isend(own, (me + 1) % WORLD, group))

    def digest(self) -> str:
        return digest(output.to_dense() for output in self.outputs)

    def wait(self, polls: bool) -> None:
        for work in self.works:
            if self.kind == "own":
                if missing := work.wait().missing:
                    raise RuntimeError(f"the report says that {missing} are missing")
            elif polls and self.kind != "message":
                while not work.is_completed():
                    time.sleep(0.001)
                if not work.is_success():
                    work.wait()
            else:
                work.wait()


class Rank:
    def __init__(self, job: dict, note: Callable):
        self.number, self.plan, self.rng = job["number"], plan(job, job["number"]), random.Random()
        self.note = lambda event, **fields: note(event, number=self.number, **fields)
        seconds = JOB_SECONDS if self.plan["mishap"] == "none" else TIMEOUT
        timeout = seconds if self.plan["is_world"] else JOB_SECONDS
        self.comm, self.group = driftsum.torch.init_process_group(timeout=timeout), None
        if not self.plan["is_world"]:
            self.group = dist.new_group(timeout=datetime.timedelta(seconds=seconds))
            dist.barrier()
        self.failures, self.given_back = 0, []

    def tries(self, key: list[int], action: Callable) -> Exception | None:
        began = time.time()
        try:
            action()
        except (RuntimeError, ValueError) as error:
            self.failures += 1
            fields = {"name": type(error).__name__, "text": str(error)[:300]}
            self.note("error", key=key, seconds=time.time() - began, **fields)
            return error
        return None

    def finish(self, it: Operation, is_alone: bool, early: str | None = None) -> bool:
        """Says whether the first wait succeeded."""
        error = first_error = self.tries(it.key, lambda: it.wait(polls=self.rng.random() < 0.2))
        if isinstance(error, driftsum.Timeout) and it.kind not in ("message", "own"):
            early, way = None, self.rng.choice(["handle", "wait", "call", "go on"])
            if way == "handle" and error.handle:
                error = self.tries(it.key, error.handle.wait)
            elif way == "wait":
                error = self.tries(it.key, lambda: it.wait(polls=False))
            elif way == "call" and is_alone and not error.handle:
                again = []
                error = self.tries(it.key, lambda: again.append(Operation(self, it.kind, it.key)))
                it = again[0] if again else it
                error = error or self.tries(it.key, lambda: it.wait(polls=False))
            elif it.kind != "sparse":
                for output in it.outputs:
                    output.fill_(-1)
                self.given_back.append((it, it.digest()))
        if not error:
            fields = {"early": early} if early else {}
            self.note("result", key=it.key, kind=it.kind, digest=it.digest(), **fields)
        return not first_error

    def run_batch(self, batch: int) -> bool:
        """Says whether every operation was started. If not, going on would be our own mistake."""
        kinds, started = self.plan["batches"][batch], []
        is_victim = batch == MISHAP_BATCH and self.comm.rank == self.plan["victim"]
        if is_victim:
            self.note("due")
            time.sleep(TIMEOUT + 1 if self.plan["mishap"] == "late" else 0)
        for at, kind in enumerate(kinds):
            key = [self.number, batch, at]

            def start(is_bad: bool = False, kind: str = kind, key: list[int] = key) -> None:
                started.append(Operation(self, kind, key, is_bad))

            # A bad call that is refused at once has used no step, so it is made again, properly.
            is_bad = is_victim and at == 0 and self.plan["mishap"] == "bad_argument"
            if (not is_bad or self.tries(key, lambda: start(True))) and self.tries(key, start):
                break
        is_started, early = len(started) == len(kinds), {}
        if len(started) > 1 and self.rng.random() < 0.5:
            # Once the last is done, the earlier results must be in place. Messages may pass them.
            last = started.pop()
            if self.finish(last, False) and last.kind not in ("message", "own"):
                early = {it: it.digest() for it in started if it.kind != "message"}
        for it in started:
            self.finish(it, len(kinds) == 1, early.get(it))
        return is_started


def rank_main(job: dict, note: Callable) -> None:
    torch.set_num_threads(1)
    rank = Rank(job, note)
    for batch in range(BATCHES):
        if not rank.run_batch(batch) or rank.failures > 6:
            break
        time.sleep(0.02)
    time.sleep(1 if rank.given_back else 0)
    for it, before in rank.given_back:
        rank.note("given back", key=it.key, digests=[before, it.digest()])
    rank.tries([], dist.destroy_process_group)
    rank.note("left")


class ShortJobs(trial.Trial):
    def run(self, seconds: float) -> None:
        end, self.env["DRIFTSUM_REPLACEMENTS"] = time.time() + seconds, "off"
        for number in itertools.count():
            self.job["number"], self.env["DRIFTSUM_JOB"] = number, f"job {number}"
            self.run_one(number, plan(self.job, number))
            if time.time() > end:
                return self.log("end")

    def run_one(self, number: int, plan: dict) -> None:
        for host, ranks in enumerate(self.layout):
            self.start(host, ranks)
        deadline, victim = time.time() + JOB_SECONDS, plan["victim"]
        host = next(host for host, ranks in enumerate(self.layout) if victim in ranks)
        process = self.machines[host].ranks[victim]
        while process.is_alive() and time.time() < deadline and not self.is_due(victim, number):
            time.sleep(0.005)
        self.harm(plan["mishap"], [host], name=plan["mishap"], number=number)
        self.strike(plan["mishap"], host)
        for machine in self.machines:
            for rank, process in machine.ranks.items():
                process.join(max(0, deadline - time.time()))
                self.log("exited", number=number, rank=rank, code=process.exitcode)
        for machine in self.machines:
            machine.kill_all()

    def is_due(self, rank: int, number: int) -> bool:
        texts = [path.read_text() for path in sorted(self.folder.glob(f"rank-{rank}-*"))[-1:]]
        lines = (line for text in texts for line in text.splitlines())
        return any('"due"' in line and f'"number": {number}}}' in line for line in lines)

    def strike(self, mishap: str, host: int) -> None:
        machine = self.machines[host]
        if mishap.endswith("pause"):
            send(pids := self.rng.choice([machine.processes(), machine.agents()]), SIGSTOP)
            time.sleep(TIMEOUT + 1 if mishap == "long_pause" else 0.3)
            send(pids, SIGCONT)
        elif mishap in ("cut", "resets"):
            resets = "tcp flags & (syn | rst) == 0 numgen random mod 100 < 2 reject with tcp reset"
            machine.filter("link", "drop" if mishap == "cut" else resets)
            time.sleep(TIMEOUT + 1 if mishap == "cut" else 0.3)
            machine.filter("link", None)
        elif mishap.startswith("kill"):
            send(machine.agents() if mishap == "kill_agent" else machine.processes(), 9)


JOB = ShortJobs


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    plans = [plan(job, it["number"]) for it in events if it["event"] == "fault"]
    results = Counter((it["number"], it["rank"]) for it in events if it["event"] == "result")
    for it in (it for it in events if "number" in it and it["event"] != "fault"):
        its = plans[it["number"]]
        mishap, is_victim = its["mishap"], it["rank"] == its["victim"]
        if it["event"] == "result":
            owed = expected(it["kind"], it["key"], it["rank"], its["rows"])
            if it["digest"] != owed:
                yield f"{mishap}: a wrong result passed for a success: {it}"
            elif it.get("early", owed) != owed:
                yield f"{mishap}: a later operation ended before this result was in place: {it}"
        elif it["event"] == "error":
            if mishap in HARMLESS:
                yield f"{mishap} explains no error: {it}"
            if it["seconds"] > TIMEOUT + ALLOWANCE and not (is_victim and mishap == "long_pause"):
                yield f"{mishap}: a wait outlasted its timeout: {it}"
        elif it["event"] == "given back" and len(set(it["digests"])) > 1:
            yield f"{mishap}: a tensor was written to after its operation had raised: {it}"
        elif it["event"] == "exited":
            if it["code"] != 0 and not (is_victim and mishap == "kill"):
                yield f"{mishap}: a rank hung or crashed: {it}"
            owed = sum(map(len, its["batches"][: BATCHES if mishap in HARMLESS else 1]))
            if results[it["number"], it["rank"]] < owed:
                yield f"{mishap}: results are lacking: {it}"


FORGERIES = [
    ("result", "digest", lambda _: "0"),
    ("result", "early", lambda _: "0"),
    ("result", "key", lambda key: [*key[:-1], key[-1] + 1]),
    ("error", "number", lambda _: 0),
    ("error", "seconds", lambda _: 100),
    ("given back", "digests", lambda digests: [digests[0], "0"]),
    ("exited", "code", lambda _: None),
]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.backend"))

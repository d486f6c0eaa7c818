"""Hosts that run out of memory or addresses, while ranks keep their results or are late.

    python -m testing.checks.trials.out_of_memory FOLDER SEED

The job is plain, and its sizes never repeat. A control group needs root, so each host is shown a
/proc/meminfo of its own, which has a budget less what the host's processes really hold. Going over
that is where a kernel would kill. Between such squeezes come the faults of faults.py. From seed 100
the job ends with two idle minutes, after which its agents must have given their memory back.
"""

from __future__ import annotations

import contextlib
import ctypes
import itertools
import json
import os
import random
import re
import resource
import secrets
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np

import driftsum
from testing.checks.faults.cluster import Machine
from testing.checks.faults.job import PATIENCE, TIMEOUT
from testing.checks.trials import callers, trial
from testing.checks.trials.stepper import Stepper

HOSTS, RANKS, BATCH, MOST_WORDS = 5, 10, 4, 2 << 20
PLENTY_MIB, HOARD_MIB = 16 << 10, 1024
# The pretended /proc/meminfo lags. A host may go over by one batch, or by more if the lag is long.
LAG_MIB, LAG_SECONDS = BATCH * MOST_WORDS * 8 >> 20, 0.25
IDLE_SECONDS, IDLE_MIB = 130, 32
CLONE_NEWNS, MS_BIND = 0x20000, 0x1000


def draw(seed: int) -> dict:
    return {
        "layout": [[2 * host, 2 * host + 1] for host in range(HOSTS)],
        "rails": 1,
        "max_missing": 2 * (seed % 2),
        "transactional": False,
        "is_long": seed >= 100,
    }


class Hoarder(Stepper):
    def __init__(self, note: Callable):
        super().__init__(note, MOST_WORDS, timeout=TIMEOUT)
        # All of the program's own memory is taken now, so that a squeeze meets only the library's.
        self.arrays = np.ones((BATCH, RANKS + MOST_WORDS), np.uint64)
        self.scratch, self.hoard = np.ones(MOST_WORDS, np.uint64), []

    def is_told(self, what: str) -> bool:
        return Path(os.environ["FLAGS"], f"{what}-{self.comm.rank}").exists()

    def tickets_in(self, array: np.ndarray) -> list[int] | None:
        tickets, rest = array[:RANKS], array[RANKS:]
        wanted = np.multiply(
            self.pattern[: len(rest)], tickets.sum(), out=self.scratch[: len(rest)]
        )
        return None if np.subtract(wanted, rest, out=wanted).any() else tickets.tolist()

    def call(self, key: int) -> tuple:
        length, ticket = random.Random(key).randrange(MOST_WORDS), secrets.randbits(56) + 1
        self.note("drew", key=key, ticket=ticket)
        array = self.arrays[key % BATCH, : RANKS + length]
        array[:RANKS] = 0
        array[self.comm.rank] = ticket
        np.multiply(self.pattern[:length], np.uint64(ticket), out=array[RANKS:])
        return key, ticket, array, self.comm.all_reduce_async(array, borrow=self.is_told("hoard"))

    def finish(self, key: int, ticket: int, array: np.ndarray, handle: driftsum.Handle) -> None:
        try:
            report = self.persist_wait(handle)
        except driftsum.OutOfMemory as error:
            own = [ticket * (rank == self.comm.rank) for rank in range(RANKS)]
            return self.refused(error, key, is_intact=self.tickets_in(array) == own)
        tickets = self.tickets_in(array if report.result is None else report.result)
        fields = {"members": list(report.members), "whole": not report.missing}
        self.note("result", key=key, ticket=ticket, tickets=tickets, **fields)
        if report.result is not None:
            self.hoard.append((report.result, tickets))

    def refused(self, error: driftsum.OutOfMemory, key: int, is_intact: bool = True) -> None:
        self.note("refused", key=key, step=error.step, is_intact=is_intact, text=str(error))
        self.let_go()

    def let_go(self) -> None:
        if any(self.tickets_in(result) != tickets for result, tickets in self.hoard):
            self.note("wrong", text="a borrowed result has changed")
        self.hoard.clear()

    def batch(self) -> None:
        if not self.is_told("hoard") or sum(it.nbytes for it, _ in self.hoard) >> 20 > HOARD_MIB:
            self.let_go()
        time.sleep(PATIENCE / 4 if self.is_told("late") else 0.05)
        first, calls = self.comm.step, []
        with contextlib.suppress(FileNotFoundError), open(f"{os.environ['FLAGS']}/idle") as file:
            step, until = json.load(file)
            time.sleep(max(0, until - time.time()) if first >= step else 0)
        try:
            for key in range(first, first // BATCH * BATCH + BATCH):
                calls.append(self.call(key))
        except driftsum.OutOfMemory as error:
            self.refused(error, key)
        for call in calls:
            self.finish(*call)


def rank_main(job: dict, note: Callable) -> None:
    host, libc = int(os.environ["DRIFTSUM_RANK"]) // 2, ctypes.CDLL(None)
    pretended = f"{os.environ['FLAGS']}/meminfo-{host}".encode()
    if libc.unshare(CLONE_NEWNS) or libc.mount(pretended, b"/proc/meminfo", None, MS_BIND, None):
        raise OSError("cannot mount /proc/meminfo")
    it = Hoarder(note)
    while True:
        try:
            it.batch()
        except callers.LOSSES as error:
            note("error", name=type(error).__name__)
            it.persist(it.comm.rejoin)


def mib(pid: int, file: str, *names: str) -> int:
    with contextlib.suppress(OSError, IndexError):
        text = Path(f"/proc/{pid}/{file}").read_text()
        return sum(int(text.partition(f"{name}:")[2].split()[0]) for name in names) >> 10
    return 0


def held_mib(pids: list[int]) -> int:
    return sum(mib(pid, "smaps_rollup", "Pss_Anon", "Pss_Shmem") for pid in pids)


def shared_mib(pid: int, mode: str) -> int:
    mappings = re.findall(
        rf" {mode}s .*memfd:(?s:.*?)Pss: +(\d+)", Path(f"/proc/{pid}/smaps").read_text()
    )
    return sum(map(int, mappings)) >> 10


def agents_mib(machine: Machine) -> dict[str, int]:
    """The agent's heap and its results, wherever those are mapped. Inputs belong to the ranks."""
    (agent,) = machine.agents()
    results = sum(shared_mib(rank.pid, "r--") for rank in machine.ranks.values())
    heap = mib(agent, "status", "RssAnon")
    return {"heap": heap, "results": shared_mib(agent, "rw-"), "results in ranks": results}


class Hoarders(trial.Trial):
    def run(self, seconds: float) -> None:
        self.env["FLAGS"], self.end = str(self.folder), time.time() + seconds
        self.files = [
            os.open(self.folder / f"meminfo-{it}", os.O_WRONLY | os.O_CREAT) for it in range(HOSTS)
        ]
        for host in range(HOSTS):
            self.show(host, PLENTY_MIB)
        self.kinds = itertools.cycle([self.squeeze_memory, self.squeeze_addresses, super().episode])
        super().run(seconds)

    def episode(self) -> None:
        next(self.kinds)()
        if self.job["is_long"] and time.time() > self.end - 15:
            self.recovers()
            self.idle()

    def show(self, host: int, available_mib: int) -> None:
        os.pwrite(self.files[host], b"MemAvailable: %12d kB\n" % (max(0, available_mib) << 10), 0)

    @contextlib.contextmanager
    def squeeze(self, name: str) -> Iterator[tuple[int, int, float]]:
        """Gives a host, what it may take besides, and the time to stop. Its first rank hoards."""
        host, late = self.rng.randrange(HOSTS), self.rng.randrange(RANKS)
        spare, agents = self.rng.choice([100, 200, 400]), self.machines[host].agents()
        flags = [self.folder / f"hoard-{2 * host}", self.folder / f"late-{late}"][
            : self.rng.randint(1, 2)
        ]
        began = self.harm(name, [host], name=name, spare=spare)
        for flag in flags:
            flag.touch()
        yield host, spare, began + 12
        for flag in flags:
            flag.unlink()
        self.log("squeezed", died=sorted(set(agents) - set(self.machines[host].agents())))

    def squeeze_memory(self) -> None:
        with self.squeeze("squeeze_memory") as (host, spare, end):
            pids, before, excess = self.machines[host].processes(), time.time(), -spare
            budget, lagged = held_mib(pids) + spare, 0.0
            while (now := time.time()) < end:
                self.show(host, left := budget - held_mib(pids))
                lagged, before = now if now - before > LAG_SECONDS else lagged, now
                # What was promised during a lag may be written up to a few seconds later.
                excess = excess if now < lagged + 3 else max(excess, -left)
                time.sleep(0.005)
            self.show(host, PLENTY_MIB)
            self.log("budget", excess=excess, spare=spare)

    def squeeze_addresses(self) -> None:
        with self.squeeze("squeeze_addresses") as (host, spare, end):
            (agent,) = self.machines[host].agents()
            limit, none = mib(agent, "status", "VmSize") + spare << 20, resource.RLIM_INFINITY
            resource.prlimit(agent, resource.RLIMIT_AS, (limit, none))
            time.sleep(end - time.time())
            with contextlib.suppress(ProcessLookupError):
                resource.prlimit(agent, resource.RLIMIT_AS, (none, none))

    def idle(self) -> None:
        def measure() -> list[dict[str, int]]:
            return [agents_mib(machine) for machine in self.machines]

        last = max(it["key"] for it in trial.read(self.folder) if it["event"] == "drew")
        before, draft = measure(), self.folder / "draft"
        draft.write_text(json.dumps([last + 3 * BATCH, time.time() + IDLE_SECONDS + 2]))
        draft.rename(self.folder / "idle")
        time.sleep(IDLE_SECONDS)
        self.log("idled", before=before, after=measure())


JOB = Hoarders


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    yield from callers.violations(job, events, counts)
    completed = {it["key"] for it in events if it["event"] == "result"}
    for it in events:
        if it["event"] == "refused" and it["step"] is not None:
            if it["step"] != it["key"] or it["step"] in completed or not it["is_intact"]:
                yield f"step {it['key']} did not fail alike on all ranks, or changed an array: {it}"
        elif it["event"] == "squeezed" and it["died"]:
            yield f"at {it['at']:.1f}, an agent had died of a squeeze"
        elif it["event"] == "budget" and it["excess"] > LAG_MIB:
            yield f"at {it['at']:.1f}, a host had taken {it['excess']} MiB more than it had"
        elif it["event"] == "idled" and max(sum(held.values()) for held in it["after"]) > IDLE_MIB:
            yield f"idle agents still hold {it['after']} MiB, of {it['before']}"


FORGERIES = [
    *callers.FORGERIES,
    ("refused", "step", lambda _: 0),
    ("squeezed", "died", lambda _: [1]),
    ("budget", "excess", lambda _: 1000),
    ("idled", "after", lambda _: [{"heap": 1000}]),
]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.out_of_memory"))

"""Data that compresses, and attempts that outlast a replica, under frequent kills.

    python -m testing.checks.trials.gradients FOLDER SEED

With an odd seed the job is transactional. Its bodies compute between calls inside a replica, wait
late for the sums across replicas, and seldom read the members. So a loss often aborts nothing.
With an even seed it is plain, its waits time out, and it overwrites an array that an error returns.
By the seed's remainder by 3, links are slow, fast, or unshaped with arrays of up to 24 MB.
Seeds 1xx are encrypted too. Seeds 2xx have the default `patience`, and any number of their hosts
pause, for longer than `silence` and once for 30 s. Seeds 3xx are unshaped and uncompressed, with
three hosts of one rank, so that agents are fast enough to lend inputs to their sockets.
"""

from __future__ import annotations

import contextlib
import functools
import http.client
import itertools
import random
import re
import secrets
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from signal import SIGCONT, SIGSTOP

import numpy as np

import driftsum
from testing.checks.faults.cluster import send
from testing.checks.faults.job import Fault, Job
from testing.checks.trials import trial
from testing.checks.trials.callers import LOSSES, WAITS
from testing.checks.verify.arithmetic import _narrow, expected
from testing.checks.workloads.workload import (
    FLOATS,
    INTEGERS,
    PERIOD,
    Call,
    digest,
    repeat,
    storage,
)

METRICS_PORT = 9400
KINDS = ["all_reduce"] * 4 + ["reduce_scatter", "all_gather", "broadcast"]


def draw(seed: int) -> dict:
    rng, mbit = random.Random(seed), [300, 2000, None][seed % 3]
    size, per_host = rng.choice([(1, 1), (2, 1), (2, 2), (2, 2)])
    ranks = list(range(8 if size > per_host else 5 * size))
    if per_host > 1 and rng.random() < 0.5:  # Then each replica lies on two hosts.
        ranks = ranks[1:] + ranks[:1]
    job = {
        "layout": [sorted(ranks[at : at + per_host]) for at in range(0, len(ranks), per_host)],
        "size": size if seed % 2 else None,
        "rails": rng.choice([1, 2]),
        "max_missing": 2 * size,
        "mbit": mbit,
        "lends": False,
        "pauses": seed // 100 == 2,
        "most_bytes": {300: 1 << 19, 2000: 2 << 20, None: 24 << 20}[mbit],
    }
    if seed // 100 == 3:
        job |= {"layout": [[0], [1], [2]], "size": seed % 2 or None, "rails": 2, "max_missing": 1}
        job |= {"mbit": None, "lends": True, "most_bytes": 64 << 20}
    return job


def plan(job: dict, key: int) -> list[Call]:
    """The calls of an iteration, or the one call of a plain job's step."""
    rng, calls = random.Random(f"{job['seed']} {key}"), []
    world, names = sum(map(len, job["layout"])), ["world"]
    if job["size"]:
        names = ["inside"] * rng.randint(0, 3) + rng.choices(["inside", "peers", "world"], k=2)
        names.append("peers")
    for step, name in enumerate(names):
        kind = rng.choice(KINDS) if name == "inside" or not job["size"] else "all_reduce"
        dtype, ranks = rng.choice(INTEGERS + FLOATS * 3), job["size"] or world
        most = job["most_bytes"] // storage(dtype).itemsize // len(names)
        size = rng.choice([7, rng.randint(1, most), most]) // ranks + 1
        size *= 1 if kind == "all_gather" else ranks
        op = rng.choice(["sum", "sum", "avg", "avg", "min", "max"])
        calls.append(Call(name, step, kind, dtype, op, size, rng.randrange(ranks), False))
    return calls


@functools.lru_cache(256)
def period(call: Call, ticket: int) -> np.ndarray:
    """Normal numbers, which by the call's size are sparse, have short mantissas or outliers."""
    rng = np.random.default_rng([ticket, call.step])
    values, dice, style = rng.normal(size=PERIOD), rng.random(PERIOD), call.size % 7
    if style in (1, 2):
        values[dice < 0.9 if style == 1 else slice(300, None)] *= 0
    elif style == 3:
        values = np.round(values * 16) / 16
    elif style == 4:
        values *= np.select([dice < 0.01, dice > 0.99], [1e-41, 500], 1)
    if call.dtype in INTEGERS:
        values = np.abs(values) if style % 2 else values
        return (values * 40).astype(np.int64).astype(call.dtype)[: call.size]
    wide = values.astype(np.float32) if call.dtype == "bfloat16" else values
    return _narrow(wide, call.dtype)[: call.size]


class Rank:
    def __init__(self, job: dict, note: Callable):
        self.job, self.note, self.rng = job, note, random.Random(secrets.randbits(64))
        settings = {
            "replica_size": job["size"],
            "timeout": 60,
            "metrics_port": METRICS_PORT,
            "encrypt": job["seed"] // 100 == 1,
            "patience": 10 if job["pauses"] else None,
            "compress": "off" if job["lends"] else self.rng.choice(["auto"] * 5 + ["off"]),
            "threads": self.rng.choice([1, 4]) if job["mbit"] else 4,
        }
        self.comm = self.persist(lambda: driftsum.init(**settings))
        self.shared: dict[int, np.ndarray] = {}

    def persist(self, action: Callable):
        while True:
            try:
                return action()
            except (*WAITS, driftsum.AgentLost) as error:
                self.note("error", name=type(error).__name__)
                time.sleep(0.05)

    def start(self, group, call: Call, ticket: int, slot: int) -> Callable[[], dict]:
        """Makes the call, and returns a function that waits for it."""
        array = own = repeat(period(call, ticket), call.size)
        if self.rng.random() < 0.7:
            if slot not in self.shared or not self.comm.is_shared(self.shared[slot]):
                self.shared[slot] = self.comm.empty(self.job["most_bytes"] + 4096, np.uint8)
            array = self.shared[slot][: own.nbytes].view(own.dtype)
            array[:] = own
        how = {"op": call.op} | ({"dtype": "bfloat16"} if call.dtype == "bfloat16" else {})
        out, borrows = array, self.rng.random() < 0.2
        if call.kind == "all_reduce":
            handle = group.all_reduce_async(array, borrow=borrows, **how)
        elif call.kind == "broadcast":
            handle = group.broadcast_async(array, call.root, borrow=borrows)
        elif call.kind == "all_gather":
            out = None if borrows else np.empty(call.size * group.world_size, own.dtype)
            handle = group.all_gather_async(out, array)
        else:
            out = None if borrows else np.split(array, group.world_size)[group.rank]
            handle = group.reduce_scatter_async(out, array, **how)

        def finish() -> dict:
            report = handle.wait() if self.job["size"] else self.wait(handle, array, call, ticket)
            bits = digest(report.result if borrows else out)
            array[:] = 7
            members = [group.ranks[member] for member in report.members]
            return {
                "bits": bits,
                "members": members,
                "ranks": list(group.ranks),
                "hosts": group.layout,
            }

        return finish

    def wait(self, handle, array: np.ndarray, call: Call, ticket: int) -> driftsum.Report:
        timeout, is_scribbled = self.rng.choice([None] * 3 + [self.rng.uniform(0, 0.05)]), False
        while True:
            try:
                return handle.wait(timeout)
            except driftsum.Error as error:
                seen, array[:] = array.copy(), 7
                owed = array if is_scribbled else repeat(period(call, ticket), call.size)
                if seen.tobytes() != owed.tobytes():
                    self.note("wrong", text=f"the array of {call} changed, and then {error!r}")
                self.note("error", name=type(error).__name__)
                if not isinstance(error, WAITS):
                    raise
                timeout, is_scribbled = None, True

    def draw_ticket(self, key: int, **fields) -> int:
        self.note("drew", key=key, ticket=(ticket := secrets.randbits(56)), **fields)
        if key % 16 == 15:
            agent = http.client.HTTPConnection("127.0.0.1", METRICS_PORT, timeout=0.2)
            with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(agent):
                agent.request("GET", "/metrics")
                text = agent.getresponse().read().decode()
                saved = re.findall(r"(?m)^driftsum_compression_saved_bytes_total\S* (\d+)", text)
                self.note("saved", bytes=sum(map(int, saved)))
        return ticket

    def run_plain(self) -> None:
        while True:
            first, calls = self.comm.step, []
            try:
                # Every batch ends at a multiple of three, wherever this rank has come in.
                for key in range(first, first // 3 * 3 + 3):
                    ticket, (call,) = self.draw_ticket(key), plan(self.job, key)
                    calls.append((key, ticket, self.start(self.comm, call, ticket, key % 3)))
                for key, ticket, finish in calls:
                    with contextlib.suppress(driftsum.Incomplete):
                        self.note_result(key, ticket, [got := finish()], got["members"])
            except LOSSES:
                self.shared.clear()
                self.persist(self.comm.rejoin)

    def note_result(self, key: int, ticket: int, got: list, members: list, **fields) -> None:
        fields["whole"] = len(members) == self.comm.world_size
        self.note("result", key=key, ticket=ticket, got=got, members=members, **fields)

    def run_transactional(self) -> None:
        comm, size, state = self.comm, self.job["size"], {"chain": ""}
        comm.share_state(lambda: state, state.update)
        groups = {
            "world": comm,
            "inside": comm.group(range(comm.replica * size, comm.replica * size + size)),
            "peers": comm.group(range(comm.shard, comm.world_size, size)),
        }
        while True:
            self.persist(lambda: self.attempt(groups, state))

    def attempt(self, groups: dict, state: dict) -> None:
        def update() -> None:
            across = [got[call]["bits"] for call in calls if call.group != "inside"]
            state["chain"] = digest(np.frombuffer(f"{state}{across}".encode(), np.uint8))
            results = [got[call] for call in calls]
            self.note_result(it.number, ticket, results, list(it.members), read=read, **state)

        got, read, waits = {}, [], {}
        with self.comm.iteration(update) as it:
            ticket, calls = self.draw_ticket(it.number, **state), plan(self.job, it.number)
            for call in calls:
                time.sleep(self.rng.uniform(0, 0.02))
                if self.rng.random() < 0.01:
                    read.append(list(it.members))
                waits[call] = self.start(groups[call.group], call, ticket, call.step)
                if call.group == "inside" and self.rng.random() < 0.7:
                    got[call] = waits.pop(call)()
            got |= {call: finish() for call, finish in waits.items()}


def rank_main(job: dict, note: Callable) -> None:
    rank = Rank(job, note)
    rank.run_transactional() if job["size"] else rank.run_plain()


class Kills(trial.Trial):
    """Two episodes in three are brief kills, so that a run has many."""

    is_brief, frozen = False, 0

    def start(self, host: int, ranks: list[int]) -> None:
        if self.job["mbit"] and not self.machines[host].ranks:
            for rail in range(self.rails):
                self.machines[host].shape(rail, self.job["mbit"])
        super().start(host, ranks)

    def slow(self, host: int) -> Fault:
        rail = self.rng.randrange(self.rails)
        self.harm("slow", [host], [], rail=rail, mbit=50)
        self.machines[host].shape(rail, 50)
        yield self.duration()
        self.machines[host].shape(rail, self.job["mbit"])

    def victims(self) -> list[int]:
        hosts = range(len(self.layout))
        return super().victims() if len(hosts) > 4 else [self.rng.choice(hosts)]

    def duration(self) -> float:
        return self.rng.uniform(0, 0.3) if self.is_brief else self.rng.uniform(0.5, 3.5)

    def note_sendfile(self) -> None:
        """The kernel's count of written bytes has those of `sendfile`, but not of `sendmsg`."""
        for pid in (pid for machine in self.machines for pid in machine.agents()):
            with contextlib.suppress(OSError), open(f"/proc/{pid}/io") as file:
                self.log("lent", bytes=int(file.read().split()[3]))

    def freeze(self, host: int, seconds: float) -> Fault:
        pids, began = self.machines[host].processes(), self.harm("freeze", [host], seconds=seconds)
        send(pids, SIGSTOP)
        yield seconds
        send(pids, SIGCONT)
        self.log("over", began=began)

    def freezes(self) -> None:
        self.frozen += 1
        hosts = range(len(self.layout))
        hosts = self.rng.sample(hosts, self.rng.choice([1, self.rng.randint(2, len(hosts))]))
        seconds = 30 if self.frozen == 2 else self.rng.choice([1.9, 2.3, 3, 7])
        self.play([self.freeze(it, seconds) for it in hosts], [self.moment() for _ in hosts])

    def episode(self) -> None:
        if self.job.get("pauses"):
            return self.freezes()
        kinds = [self.kill_ranks] * 3 + [self.kill_host, self.kill_agent]
        self.is_brief = self.rng.random() < 2 / 3
        self.note_sendfile()
        if not self.is_brief or self.job.get("lends"):
            kinds = [self.pause, self.partial, self.bad_link] * 2 + [self.isolate, self.slow]
            kinds += [self.kill_ranks] * 2
        faults = [self.rng.choice(kinds)(host) for host in self.victims()]
        return self.play(faults, [0.0] + [self.moment() / 3 for _ in faults[1:]])


def owed_bits(call: Call, rank: int, got: dict, tickets: dict[int, int], cache: dict) -> str:
    ranks = got["ranks"]
    if (place := (call, *ranks)) not in cache:
        own = {at: tickets[member] for at, member in enumerate(ranks) if member in tickets}
        whole = expected(call, own, got["hosts"], period)
        parts = np.split(whole, len(ranks) if call.kind == "reduce_scatter" else 1)
        cache[place] = [digest(part) for part in parts]
    return cache[place][ranks.index(rank) % len(cache[place])]


def has_right_bits(calls: list[Call], results: list[dict], draws: list[dict]) -> bool:
    """A member that died before it could write its result down is in with any one of its draws."""
    known, members = {it["rank"]: [it["ticket"]] for it in results}, results[0]["members"]
    choices = [known.get(r) or [it["ticket"] for it in draws if it["rank"] == r] for r in members]
    for choice in itertools.product(*choices):
        tickets, cache = dict(zip(members, choice, strict=True)), {}
        if all(
            got["bits"] == owed_bits(call, it["rank"], got, tickets, cache)
            for it in results
            for call, got in zip(calls, it["got"], strict=True)
        ):
            return True
    return False


def wrong_members(job: dict, results: list[dict]) -> Iterator[str]:
    members, size = results[0]["members"], job["size"] or 1
    if sum(map(len, job["layout"])) - len(members) > job["max_missing"]:
        yield f"too few members: {results[0]}"
    if len({rank // size for rank in members}) * size != len(members):
        yield f"a part of a replica: {results[0]}"
    if len({it["rank"] for it in results}) < len(results):
        yield f"a rank has two results for {results[0]['key']}"
    for it in results:
        if it["rank"] not in members or any(
            m != members for m in [it["members"], *it.get("read", [])]
        ):
            yield f"the members are {members}, but {it}"
        elif any(got["members"] != [r for r in members if r in got["ranks"]] for got in it["got"]):
            yield f"a sum has other members than its commit: {it}"


def late_evictions(events: list[dict], counts: Counter) -> Iterator[str]:
    """A transactional job commits without a host that pauses alone, well before `patience`."""
    marks = [it for it in events if it["event"] in ("fault", "whole", "repaired")]
    for before, pause, after in zip(marks, marks[1:], marks[2:], strict=False):
        if (before["event"], after["event"]) == ("whole", "repaired") and pause["seconds"] >= 7:
            results = (it for it in events if it["event"] == "result" and not it["whole"])
            waits = [it["at"] - pause["at"] for it in results if it["at"] > pause["at"]]
            counts[f"went on after {min(waits, default=7):.1f} s"] += 1
            if min(waits, default=7) >= 7:
                yield f"nothing committed during {pause}"


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    if job["pauses"] and job["size"]:
        yield from late_evictions(events, counts)
    results, draws, last, chains = defaultdict(list), defaultdict(list), {}, {}
    for it in events:
        if it["event"] in ("saved", "lent"):
            name = f"most {it['event']} MB"
            counts[name] = max(counts[name], it["bytes"] >> 20)
        if it["event"] not in ("drew", "result"):
            continue
        is_result = it["event"] == "result"
        (results if is_result else draws)[it["key"]].append(it)
        if is_result:
            if it["key"] <= last.get(it["process"], -1):
                yield f"{it['process']} went back to {it['key']}"
            last[it["process"]] = it["key"]
        if job["size"]:
            place = (it["key"] + is_result, it["rank"] % job["size"])
            if chains.setdefault(place, it["chain"]) != it["chain"]:
                yield f"a wrong state: {it}"
    if job["size"] and sorted(results) != list(range(len(results))):
        yield "an iteration was skipped"
    for key, got in sorted(results.items()):
        if found := list(wrong_members(job, got)):
            yield from found
        elif not has_right_bits(plan(job, key), got, draws[key]):
            yield f"{key}: wrong bits in {plan(job, key)}"
        # Some rank that entered is no member, and yet no member has entered twice.
        entries, members = Counter(it["rank"] for it in draws[key]), got[0]["members"]
        went_on = len(entries) > len(members) and all(entries[rank] == 1 for rank in members)
        counts.update(
            steps=1, short=int(not got[0]["whole"]), went_on=int(went_on and bool(job["size"]))
        )


JOB: type[Job] = Kills
FORGERIES = [
    ("result", "got", lambda got: [got[0] | {"bits": "0"}, *got[1:]]),
    ("result", "got", lambda got: [got[0] | {"members": []}, *got[1:]]),
    ("result", "members", lambda members: members[1:]),
    ("result", "read", lambda _: [[]]),
    ("result", "chain", lambda _: "0"),
]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.gradients"))

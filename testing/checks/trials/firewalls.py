"""Networks that refuse connections, lose large packets or swallow frames, and long absences.

    python -m testing.checks.trials.firewalls FOLDER SEED

Six hosts have a rank each. With an even seed they are two replicas, so each shard has only two
holders; with an odd one the job is plain. From seed 100 the job begins with two idle minutes and
a pause of 31 s. Faults come one at a time, so each can say whom the job may drop, and how long
steps may stop.
"""

from __future__ import annotations

import contextlib
import ctypes
import itertools
import json
import os
import socket
import struct
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from signal import SIGCONT, SIGSTOP

from testing.checks.faults.cluster import Machine, address, batch, send
from testing.checks.faults.job import PATIENCE, TIMEOUT
from testing.checks.trials import callers, trial
from testing.checks.trials.stepper import Stepper

HOSTS, IDLE_SECONDS = 6, 130
# The documented waits: for a lane to break, for one that makes no progress, and for a silent host.
LANE, NO_PROGRESS, SILENCE = 2, 5, PATIENCE + 1.5
ALLOWANCE = 3  # For a busy machine.
PROXIED = (1, 2)  # All connections between these hosts go through a proxy.
PROXY_PORT, PROXY_MARK, SO_ORIGINAL_DST = 9999, 7, 80


def draw(seed: int) -> dict:
    return {
        "layout": [[rank] for rank in range(HOSTS)],
        "rails": 2,
        "max_missing": 3,
        "transactional": seed % 2 == 0,
        "is_long": seed >= 100,
    }


def rank_main(job: dict, note: Callable) -> None:
    size = 3 if job["transactional"] else None
    it = Stepper(note, 200_003, replica_size=size, timeout=TIMEOUT, threads=2)
    while True:
        time.sleep(0.03)
        key = it.comm.committed if size else it.comm.step
        with contextlib.suppress(FileNotFoundError), open(os.environ["IDLE_FILE"]) as file:
            first, until = json.load(file)
            time.sleep(max(0, until - time.time()) if key >= first else 0)
        it.persist(it.attempt) if size else it.step(it.comm, key)


class Proxy:
    """Carries one host's connections to another, and keeps their TCP healthy whatever it loses."""

    def __init__(self, machine: Machine, peer: int, rails: int):
        self.plans: list[dict] = []
        peers = ",".join(address(peer, rail) for rail in range(rails))
        rule = f"ip daddr {{ {peers} }} meta l4proto tcp meta mark != {PROXY_MARK}"
        chain = f"type nat hook output priority -100; {rule} redirect to :{PROXY_PORT};"
        batch([*machine._enter, "nft", "-f-"], [f"table ip proxy {{ chain out {{ {chain} }}; }}"])
        threading.Thread(target=self.serve, args=(machine,), daemon=True).start()

    def spoil(self, how: str) -> None:
        """Applies to the connections that are open now."""
        for plan in list(self.plans):
            plan["how"] = how

    def serve(self, machine: Machine) -> None:
        # Only this thread enters the namespace, so faults don't take it for a process of the host.
        ctypes.CDLL(None).setns(os.open(f"/proc/{machine._holder.pid}/ns/net", os.O_RDONLY), 0)
        listener = socket.create_server(("", PROXY_PORT))
        while True:
            threading.Thread(target=self.carry, args=listener.accept()[:1], daemon=True).start()

    def carry(self, near: socket.socket) -> None:
        with near, socket.socket() as far, contextlib.suppress(OSError):
            port, host = struct.unpack_from(
                "!H4s", near.getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16), 2
            )
            far.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, PROXY_MARK)
            far.connect((socket.inet_ntoa(host), port))
            for end in (near, far):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            back = threading.Thread(target=self.pump, args=(far, near), daemon=True)
            back.start()
            self.pump(near, far)
            back.join()

    def pump(self, source: socket.socket, sink: socket.socket) -> None:
        self.plans.append(plan := {"how": ""})
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if plan["how"] == "swallow":
                    continue
                how, plan["how"] = plan["how"], ""
                spoilt = {
                    "lose": b"",
                    "repeat": data * 2,
                    "flip": data[:-1] + bytes([data[-1] ^ 1]),
                }
                sink.sendall(spoilt.get(how, data))
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


class Firewalls(trial.Trial):
    def run(self, seconds: float) -> None:
        self.env["IDLE_FILE"] = str(self.folder / "idle")
        a, b = PROXIED
        self.proxies = [Proxy(self.machines[x], y, self.rails) for x, y in [(a, b), (b, a)]]
        kinds = [self.reject_path, self.reject_host, self.reject_rail, self.vacate]
        kinds += [self.large_packets, self.large_packets_on_path, self.swallow, self.damage]
        self.rng.shuffle(kinds)
        first = [self.idle, self.long_pause] if self.job["is_long"] else []
        # A rank's restart after each fault shows any false belief that it has left behind.
        self.kinds = itertools.chain(first, *([kind, self.restart] for kind in kinds * 100))
        super().run(seconds)

    def episode(self) -> None:
        next(self.kinds)()

    @contextlib.contextmanager
    def fault(self, name: str, droppable: list[int], gap: float | None) -> Iterator[None]:
        began = self.harm(name, droppable, name=name)
        yield
        self.log("over", began=began, kind=name, ranks=droppable, gap=gap)

    def filter_for(self, seconds: float, rules: dict[int, str]) -> None:
        for host, rule in rules.items():
            self.machines[host].filter("firewall", rule)
        time.sleep(seconds)
        for host in rules:
            self.machines[host].filter("firewall", None)

    def sent_by(self, host: int) -> str:
        return f"ip saddr {{ {','.join(address(host, rail) for rail in range(self.rails))} }}"

    def on_path(self, rule: str) -> dict[int, str]:
        """Between the two holders of a shard."""
        host = self.rng.randrange(3)
        return {a: f"{self.sent_by(b)} {rule}" for a, b in [(host, host + 3), (host + 3, host)]}

    def rejection(self) -> str:
        return "tcp flags & rst == 0 " + self.rng.choice(["reject", "reject with tcp reset"])

    def reject_path(self) -> None:
        with self.fault("reject_path", [], LANE + 1):
            self.filter_for(self.rng.choice([1.5, 8]), self.on_path(self.rejection()))

    def reject_host(self) -> None:
        host, rule = self.rng.randrange(HOSTS), self.rejection()
        rules = {other: f"{self.sent_by(host)} {rule}" for other in range(HOSTS)} | {host: rule}
        with self.fault("reject_host", [host], SILENCE):
            self.filter_for(self.rng.choice([1, 4, 8]), rules)

    def reject_rail(self) -> None:
        rule = f"iifname rail{self.rng.randrange(self.rails)} {self.rejection()}"
        with self.fault("reject_rail", [], LANE + 1):
            self.filter_for(8, {self.rng.randrange(HOSTS): rule})

    def large_packets(self) -> None:
        host = self.rng.randrange(HOSTS)
        with self.fault("large_packets", [host], LANE + SILENCE):
            self.filter_for(12, {host: "meta length > 1200 drop"})

    def large_packets_on_path(self) -> None:
        with self.fault("large_packets_on_path", [], LANE + 1):
            self.filter_for(10, self.on_path("meta length > 1200 drop"))

    def swallow(self) -> None:
        with self.fault("swallow", [], NO_PROGRESS + 1):
            for proxy in self.proxies:
                proxy.spoil("swallow")
            time.sleep(12)

    def damage(self) -> None:
        with self.fault("damage", [], NO_PROGRESS + 1):
            for _ in range(10):
                self.rng.choice(self.proxies).spoil(self.rng.choice(["lose", "repeat", "flip"]))
                time.sleep(0.5)

    def be_without(self, name: str, hosts: list[int], seconds: float) -> None:
        with self.fault(name, hosts, 1):
            for host in hosts:
                self.machines[host].ranks[host].kill()
            time.sleep(seconds)
            for host in hosts:
                self.start(host, [host])

    def restart(self) -> None:
        self.be_without("restart", [self.rng.randrange(HOSTS)], 0.3)

    def vacate(self) -> None:
        """Half of the agents have no rank for longer than `timeout`."""
        self.be_without("vacate", self.rng.choice([[0, 1, 2], [3, 4, 5]]), TIMEOUT + 6)

    def long_pause(self) -> None:
        host = self.rng.randrange(HOSTS)
        with self.fault("long_pause", [host], SILENCE):
            send(pids := self.machines[host].processes(), SIGSTOP)
            time.sleep(31)
            send(pids, SIGCONT)

    def idle(self) -> None:
        last = max(it["key"] for it in trial.read(self.folder) if it["event"] == "result")
        with self.fault("idle", [], None):
            draft = self.folder / "draft"
            draft.write_text(json.dumps([last + 50, time.time() + IDLE_SECONDS]))
            draft.rename(self.env["IDLE_FILE"])
            time.sleep(IDLE_SECONDS + 2)


JOB = Firewalls


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    yield from callers.violations(job, events, counts)
    results = [it for it in events if it["event"] == "result"]
    size = 3 if job["transactional"] else 1
    for fault in (it for it in events if it["event"] == "over"):
        during = [it for it in results if fault["began"] < it["at"] < fault["at"]]
        replicas = {rank // size for rank in fault["ranks"]}
        kept = {rank for rank in range(HOSTS) if rank // size not in replicas}
        if dropped := {rank for it in during for rank in kept - set(it["members"])}:
            yield f"{fault['kind']} at {fault['began']:.1f} dropped ranks {sorted(dropped)}"
        times = sorted([fault["began"], fault["at"], *(it["at"] for it in during)])
        gap = max(after - before for before, after in itertools.pairwise(times))
        if fault["gap"] and gap > fault["gap"] + ALLOWANCE:
            yield f"{fault['kind']} at {fault['began']:.1f} stopped all steps for {gap:.1f} s"


FORGERIES = [
    *(forgery for forgery in callers.FORGERIES if forgery[1] != "received"),
    ("over", "gap", lambda _: -ALLOWANCE),
]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.firewalls"))

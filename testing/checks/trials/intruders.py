"""Attackers on the path, strangers without the token, and a rank that breaks the rules.

    python -m testing.checks.trials.intruders FOLDER SEED

The job is that of firewalls.py, and every host talks to one other through a tap. It is encrypted
unless the seed has a remainder of 3 by 4. The taps must then find its data, to show that they can.
"""

from __future__ import annotations

import contextlib
import ctypes
import itertools
import mmap
import os
import random
import resource
import secrets
import socket
import struct
import subprocess
import sys
import time
from collections import Counter, deque
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGKILL

import numpy as np

import driftsum
from testing.checks.faults.cluster import Machine, address, send
from testing.checks.faults.job import TIMEOUT
from testing.checks.trials import firewalls, trial
from testing.checks.trials.firewalls import HOSTS, NO_PROGRESS, SILENCE
from testing.checks.trials.stepper import Stepper

PORT, METRICS_PORT, IDLERS = 14600, 9100, 5000
# 4,096 unproved callers of 16 KiB each, and as much again for the job's own buffers.
GROWTH_MIB = 128
# Adding CRC-32C's polynomial to a message leaves its checksum as it is.
POLYNOMIAL = 0x105EC76F1
IMPOSTOR = """
import driftsum
try:
    driftsum.init(timeout=4)
    print("joined")
except driftsum.Error as error:
    print(type(error).__name__)
"""


def draw(seed: int) -> dict:
    return firewalls.draw(seed % 2) | {"is_encrypted": seed % 4 != 3}


def break_the_rules(comm: driftsum.Communicator, note: Callable) -> None:
    """Tries to change a result and to shrink shared memory, and then sends the agent nonsense."""
    result = comm.group([comm.rank]).all_reduce(comm.empty(1 << 20), borrow=True).result
    page = ctypes.c_void_p(result.ctypes.data // mmap.PAGESIZE * mmap.PAGESIZE)
    is_writable = not ctypes.CDLL(None).mprotect(page, mmap.PAGESIZE, mmap.PROT_WRITE)
    successes, sockets = ["mprotect"] * is_writable, []
    with contextlib.suppress(OSError), open("/proc/self/mem", "r+b", 0) as memory:
        os.pwrite(memory.fileno(), b"x", page.value)
        successes.append("/proc/self/mem")
    for path in list(Path("/proc/self/fd").iterdir()):
        with contextlib.suppress(OSError):
            if "memfd:" in os.readlink(path):
                os.truncate(path, 0)
                successes.append("truncate")
            elif (it := socket.socket(fileno=os.dup(int(path.name)))).type == socket.SOCK_SEQPACKET:
                sockets.append(it)
    note("broke rules", successes=successes, sockets=len(sockets))
    for it in sockets:
        with contextlib.suppress(OSError):
            for length in random.choices(range(1, 200), k=50):
                socket.send_fds(it, [struct.pack("<I", length) + os.urandom(length)], [0] * 20)
    time.sleep(1)


def rank_main(job: dict, note: Callable) -> None:
    size = 3 if job["transactional"] else None
    it = Stepper(note, 100_000, replica_size=size, timeout=TIMEOUT, encrypt=job["is_encrypted"])
    it.pattern = it.pattern[::8].repeat(8)  # Runs of equal words, which a tap can recognise.
    flag = Path(os.environ["FLAGS"], f"rogue-{it.comm.rank}")
    while not flag.exists():
        time.sleep(0.03)
        it.persist(it.attempt) if size else it.step(it.comm, it.comm.step)
    with contextlib.suppress(driftsum.Error):
        break_the_rules(it.comm, note)
    flag.unlink()
    os._exit(0)


def crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (crc & 1) * (POLYNOMIAL >> 1)
    return crc ^ 0xFFFFFFFF


def as_handshake(body: bytes) -> bytes:
    return (
        struct.pack("<HH", len(body), len(body) ^ 0xFFFF) + body + struct.pack("<I", crc32c(body))
    )


class Tap(firewalls.Proxy):
    """Reads all that passes, keeps the diallers' handshakes, and alters what `attacks` names."""

    def __init__(self, machine: Machine, peer: int, rails: int, token: str):
        self.secrets = [token.encode(), bytes.fromhex(token)]
        self.seen, self.attacks, self.handshakes = Counter(), deque(), deque(maxlen=20)
        self.earlier = b""
        super().__init__(machine, peer, rails)

    def pump(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            data = source.recv(1 << 20)
            if data and b"driftsum" not in data:
                self.handshakes.append(data)
            while data:
                self.read(data)
                sink.sendall(self.altered(data, source) if len(data) > 4096 else data)
                data = source.recv(1 << 20)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def read(self, data: bytes) -> None:
        sample = np.frombuffer(data[:4096], np.uint8)
        self.seen["bytes"] += len(data)
        self.seen["readable"] += int((sample[8:] == sample[:-8]).sum() > 2048)
        self.seen["token"] += any(secret in data for secret in self.secrets)

    def altered(self, data: bytes, source: socket.socket) -> bytes:
        earlier, self.earlier, at = self.earlier, data, random.randrange(len(data) - 8)
        try:
            attack = self.attacks.popleft()
        except IndexError:
            return data
        self.seen["altered"] += 1
        if attack == "reflect":
            source.sendall(data)
        bits = int.from_bytes(data[at : at + 8], "little") ^ (
            POLYNOMIAL if attack == "forge" else 1
        )
        changed = data[:at] + bits.to_bytes(8, "little") + data[at + 8 :]
        return {"reflect": data, "splice": earlier + data, "cut": data[at + 1 :]}.get(
            attack, changed
        )


def anonymous_mib(pid: int) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition("RssAnon:")[2].split()[0]) >> 10


class Intruders(firewalls.Firewalls):
    def run(self, seconds: float) -> None:
        resource.setrlimit(
            resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2
        )
        self.env["FLAGS"], self.token = str(self.folder), self.env["DRIFTSUM_TOKEN"]
        self.taps = [Tap(it, it.number ^ 1, self.rails, self.token) for it in self.machines]
        self.den = Machine(240, self.rails)
        self.stranger = ThreadPoolExecutor(1, initializer=self.den.enter)
        self.env["DRIFTSUM_METRICS_PORT"] = str(METRICS_PORT)
        with ThreadPoolExecutor(1, initializer=self.machines[0].enter) as thread:
            self.squatter = thread.submit(socket.create_server, ("", METRICS_PORT)).result()
        kinds = [
            self.scrapers,
            self.tamper,
            self.babble,
            self.idlers,
            self.impostors,
            self.neighbour,
            self.rogue,
        ]
        self.rng.shuffle(kinds)
        self.kinds = itertools.cycle(kinds)
        trial.Trial.run(self, seconds)

    def agents(self) -> dict[int, int]:
        return {pid: host for host, machine in enumerate(self.machines) for pid in machine.agents()}

    @contextlib.contextmanager
    def attack(
        self, name: str, droppable: list[int], gap: float, killed: int = -1
    ) -> Iterator[None]:
        before = {pid: anonymous_mib(pid) for pid, host in self.agents().items() if host != killed}
        with self.fault(name, droppable, gap):
            yield
        after = self.agents()
        shown = [
            Path(f"/proc/{pid}/{it}").read_bytes() for pid in after for it in ("cmdline", "environ")
        ]
        self.log(
            "inspected",
            kind=name,
            died=[pid for pid in before if pid not in after],
            growth=max(anonymous_mib(pid) - mib for pid, mib in before.items() if pid in after),
            shows_token=any(self.token.encode() in text for text in shown),
            tapped=dict(sum((tap.seen for tap in self.taps), Counter())),
        )

    def tamper(self) -> None:
        attacks = ["flip", "reflect", "splice", "cut"] + ["forge"] * 3 * self.job["is_encrypted"]
        with self.attack("tamper", [], NO_PROGRESS + 1):
            for _ in range(60):
                self.rng.choice(self.taps).attacks.append(self.rng.choice(attacks))
                time.sleep(0.1)
        for tap in self.taps:
            tap.attacks.clear()

    def say(self, host: int, message: bytes) -> int:
        """How many bytes an agent answers, after its greeting."""
        answer = b""
        with contextlib.suppress(OSError), socket.create_connection((address(host), PORT), 1) as it:
            it.recv(4096)
            it.sendall(message)
            it.shutdown(socket.SHUT_WR)
            while data := it.recv(4096):
                answer += data
        return len(answer)

    def babble(self) -> None:
        """Replays recorded handshakes, alters them with a right checksum, and sends noise."""
        recorded = [
            (host ^ 1, it) for host, tap in enumerate(self.taps) for it in list(tap.handshakes)
        ]
        with self.attack("babble", [], 1):
            for host, message in self.rng.choices(recorded, k=150):
                noise = os.urandom(self.rng.choice([0, 1, 31, 32, 48, 500, 9264]))
                body = message[4:-4]
                said = [message, as_handshake(body[:-1]), as_handshake(noise), noise * 100]
                answers = [self.stranger.submit(self.say, host, it).result() for it in said]
                self.log("stranger", answered=max(answers))

    def idlers(self) -> None:
        """An agent is replaced while strangers hold all of the places that another has for them."""

        def idle() -> Iterator[socket.socket]:
            for _ in range(IDLERS):
                with contextlib.suppress(OSError):
                    yield (it := socket.create_connection((address(host), PORT), 5))
                    it.send(as_handshake(bytes(100))[:50])

        host, victim = self.rng.sample(range(HOSTS), 2)
        with contextlib.ExitStack() as stack, self.attack("idlers", [victim], SILENCE, victim):
            for it in self.stranger.submit(list, idle()).result():
                stack.enter_context(it)
            send(self.machines[victim].agents(), SIGKILL)
            time.sleep(0.5)
            self.recovers()

    def scrapers(self) -> None:
        """The metrics need no token. Host 0 has none, since their port was taken there."""

        def request(*parts: bytes) -> bytes:
            with socket.create_connection((address(host), METRICS_PORT), 10) as it:
                with contextlib.suppress(OSError):
                    for part in parts:
                        it.sendall(part)
                    return it.makefile("rb").read()
                return b""

        host, get = self.rng.randrange(1, HOSTS), b"GET /metrics/job HTTP/1.1\r\n"
        endless_line, endless_list = [b"x" * 2**20] * 500, [b"a: b\r\n" * 2**17] * 500
        with self.attack("scrapers", [], 1):
            for parts in [[get, *endless_line], [get, *endless_list], [os.urandom(9000)]] * 20:
                self.stranger.submit(request, *parts).result()
            pages = [self.stranger.submit(request, get, b"\r\n").result() for _ in range(200)]
            is_shown = any(self.token.encode() in page for page in pages)
            self.log("scraped", is_served=b"driftsum_epoch" in pages[-1], shows_token=is_shown)

    def impostors(self) -> None:
        """While a rank's host is down, its place is claimed with one wrong setting each."""
        victim, is_encrypted = self.rng.randrange(HOSTS), self.job["is_encrypted"]
        env = self.env | {"DRIFTSUM_RANK": str(victim), "DRIFTSUM_ENCRYPT": str(int(is_encrypted))}
        env |= {"DRIFTSUM_REPLICA_SIZE": "3"} if self.job["transactional"] else {}
        changes = {
            "TOKEN": secrets.token_hex(16),
            "ENCRYPT": str(int(not is_encrypted)),
            "JOB": "other",
        }
        with self.attack("impostors", [victim], SILENCE, victim):
            self.machines[victim].kill_all()
            for name, value in changes.items():
                command = [*self.den._enter, sys.executable, "-c", IMPOSTOR]
                said = subprocess.check_output(
                    command, env=env | {f"DRIFTSUM_{name}": value}, text=True
                )
                self.log("impostor", wrong=name, got=said.strip())
                self.den.kill_all()
            command = [
                *self.den._enter,
                "driftsum",
                "status",
                address(victim ^ 2 if victim < 4 else 0),
            ]
            done = subprocess.run(
                command, env=env | {"DRIFTSUM_TOKEN": "guess"}, capture_output=True
            )
            self.log("asked", code=done.returncode, printed=len(done.stdout))
            self.start(victim, [victim])
            self.recovers()

    def neighbour(self) -> None:
        """A process of the job's own user, but without the token, calls the ranks' socket."""

        def pester() -> int:
            machine.enter()
            words = Path("/proc/thread-self/net/unix").read_text().split()
            name, descriptors = next(it for it in words if it.startswith("@driftsum-")), 0
            for _ in range(500):
                with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as it:
                    it.settimeout(0.02)
                    it.connect("\0" + name[1:])
                    body = os.urandom(self.rng.randrange(200))
                    with contextlib.suppress(OSError):
                        socket.send_fds(it, [struct.pack("<I", len(body)) + body], [0] * 20)
                        while (got := socket.recv_fds(it, 4096, 10))[0]:
                            descriptors += len(got[1])
            return descriptors

        machine = self.rng.choice(self.machines)
        with self.attack("neighbour", [], 1), ThreadPoolExecutor(1) as thread:
            self.log("neighbour", descriptors=thread.submit(pester).result())

    def rogue(self) -> None:
        host = self.rng.randrange(HOSTS)
        with self.attack("rogue", [host], SILENCE):
            (self.folder / f"rogue-{host}").touch()
            self.machines[host].ranks[host].join(30)
            self.recovers()


JOB = Intruders
REFUSALS = {"TOKEN": "AuthError", "ENCRYPT": "ConfigError", "JOB": "Timeout"}


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    yield from firewalls.violations(job, events, counts)
    for it in events:
        if it["event"] == "inspected":
            tapped = Counter(it["tapped"])
            counts["altered"], counts["tapped MB"] = tapped["altered"], tapped["bytes"] // 10**6
            is_wrong = it["died"] or it["shows_token"] or it["growth"] > GROWTH_MIB
            is_wrong = (
                is_wrong or tapped["token"] or bool(tapped["readable"]) == job["is_encrypted"]
            )
        else:
            is_wrong = {
                # A refusal is a handshake with an empty body.
                "stranger": lambda it: it["answered"] > len(as_handshake(b"")),
                "impostor": lambda it: it["got"] != REFUSALS[it["wrong"]],
                "asked": lambda it: it["code"] != 1 or it["printed"],
                "scraped": lambda it: it["shows_token"] or not it["is_served"],
                "neighbour": lambda it: it["descriptors"],
                "broke rules": lambda it: it["successes"] or not it["sockets"],
            }.get(it["event"], lambda _: False)(it)
        if is_wrong:
            yield str(it)


FORGERIES = [
    *firewalls.FORGERIES,
    ("inspected", "died", lambda _: [1]),
    ("inspected", "growth", lambda _: 1000),
    ("inspected", "shows_token", lambda _: True),
    ("inspected", "tapped", lambda tapped: tapped | {"token": 1}),
    ("inspected", "tapped", lambda tapped: tapped | {"readable": int("readable" not in tapped)}),
    ("stranger", "answered", lambda _: 56),
    ("impostor", "got", lambda _: "joined"),
    ("asked", "code", lambda _: 0),
    ("scraped", "shows_token", lambda _: True),
    ("neighbour", "descriptors", lambda _: 1),
    ("broke rules", "successes", lambda _: ["mprotect"]),
]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.intruders"))

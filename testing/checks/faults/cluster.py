"""Hosts as network namespaces, with a bridge for each rail.

This runs as the first process of its own user, network and PID namespaces. So it can neither reach
nor see anything but what it started, and all of that ends with it.
"""

from __future__ import annotations

import contextlib
import ctypes
import os
import subprocess
import time
from pathlib import Path

ISOLATE = ["unshare", "-Urnpf", "--mount-proc", "--kill-child"]


def batch(command: list[str], lines: list[str]) -> None:
    subprocess.run(command, input="\n".join(lines) + "\n", text=True, check=True)


def make_switches(rails: int) -> None:
    lines = [f"link add switch{rail} up type bridge" for rail in range(rails)]
    batch(["ip", "-batch", "-"], lines)


def address(number: int, rail: int = 0) -> str:
    return f"10.{77 + rail}.{number // 250}.{number % 250 + 1}"


def network_of(pid: int | str) -> str | None:
    try:
        return os.readlink(f"/proc/{pid}/ns/net")
    except OSError:
        return None


class Machine:
    def __init__(self, number: int, rails: int):
        self.number, self.scrapped = number, False
        self.ranks: dict[int, subprocess.Popen] = {}
        self._holder = subprocess.Popen(["unshare", "-n", "sleep", "infinity"])
        pid = self._holder.pid
        while network_of(pid) == network_of("self"):
            time.sleep(0.002)
        self._network, self._enter = network_of(pid), ["nsenter", "-t", str(pid), "-n"]
        self._ports = [f"p{pid}r{rail}" for rail in range(rails)]
        outside, inside = [], ["link set lo up"]
        for rail, port in enumerate(self._ports):
            # A successor at the same address keeps the MAC, or the neighbours' ARP would be stale.
            mac = f"02:00:00:{rail:02x}:{number // 256:02x}:{number % 256:02x}"
            outside += [
                f"link add {port} type veth peer name rail{rail} address {mac} netns {pid}",
                f"link set {port} master switch{rail} up",
            ]
            inside += [
                f"addr add {address(number, rail)}/16 dev rail{rail}",
                f"link set rail{rail} up",
            ]
        batch(["ip", "-batch", "-"], outside)
        batch([*self._enter, "ip", "-batch", "-"], inside)

    def start(self, rank: int, command: list[str], env: dict[str, str]) -> None:
        env = env | {"DRIFTSUM_RANK": str(rank)}
        self.ranks[rank] = subprocess.Popen([*self._enter, *command], env=env)

    def enter(self) -> None:
        """Moves the calling thread, and whatever it starts from now on, into this network."""
        with open(f"/proc/{self._holder.pid}/ns/net") as network:
            if ctypes.CDLL(None).setns(network.fileno(), 0):
                raise OSError(f"cannot enter {network.name}")

    def processes(self) -> list[int]:
        pids = [int(path.name) for path in Path("/proc").glob("[0-9]*")]
        return [p for p in pids if p != self._holder.pid and network_of(p) == self._network]

    def agents(self) -> list[int]:
        ranks = {process.pid for process in self.ranks.values()}
        return [pid for pid in self.processes() if pid not in ranks]

    def agent_threads(self) -> int:
        with contextlib.suppress(OSError):
            return sum(len(os.listdir(f"/proc/{pid}/task")) for pid in self.agents())
        return 0

    def kill_all(self) -> None:
        # A rank may be starting an agent at this very moment.
        while pids := self.processes():
            send(pids, 9)
            time.sleep(0.002)

    def unplug(self) -> None:
        batch(["ip", "-batch", "-"], [f"link set {port} nomaster" for port in self._ports])

    def scrap(self) -> None:
        self.unplug()
        self.kill_all()
        self._holder.kill()
        self.scrapped = True

    def filter(self, table: str, rule: str | None) -> None:
        """Applies an nftables rule to incoming packets, or with None removes it."""
        if self.scrapped:
            return
        hook = "type filter hook input priority 0;"
        text = f"table ip {table} {{ chain incoming {{ {hook} iif != lo {rule}; }}; }}"
        batch([*self._enter, "nft", "-f", "-"], [text if rule else f"delete table ip {table}"])

    def shape(self, rail: int, mbit: int | None) -> None:
        for prefix, device in [([], self._ports[rail]), (self._enter, f"rail{rail}")]:
            add = f"qdisc replace dev {device} root tbf rate {mbit}mbit burst 128k latency 50ms"
            batch([*prefix, "tc", "-batch", "-"], [add if mbit else f"qdisc del dev {device} root"])


def send(pids: list[int], signal: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal)


def run_queue_seconds() -> dict[str, float]:
    """For each thread in this PID namespace, how long it has waited for a processor so far."""
    waits = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError):
            for thread in os.listdir(f"/proc/{pid}/task"):
                with open(f"/proc/{pid}/task/{thread}/schedstat", "rb", buffering=0) as file:
                    waits[thread] = int(file.read().split()[1]) / 1e9
    return waits

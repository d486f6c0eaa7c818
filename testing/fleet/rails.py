"""Gives a machine several NICs, each shaped in both directions, over the machines' one network.

Each rail is a VXLAN. The host lives in one network namespace, and the rails' switch ports in
another. Neither has a name, so both end with this process.
"""

from __future__ import annotations

import socket
import subprocess
from pathlib import Path

from .plan import Plan

FIRST_UDP_PORT = 4789


def address(host: int, rail: int) -> str:
    return f"10.{200 + rail}.{host // 250}.{host % 250 + 1}"


def _mac(host: int, rail: int) -> str:
    return f"02:00:00:{rail:02x}:{host >> 8:02x}:{host & 255:02x}"


def _batch(tool: list[str], lines: list[str]) -> None:
    subprocess.run([*tool, "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


class Namespace:
    def __init__(self) -> None:
        command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
        self._holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if not (self._holder.stdout and self._holder.stdout.readline()):
            raise OSError("cannot make a network namespace: --rails needs root")
        self.pid = self._holder.pid
        # Put this before a command to run it there.
        self.enter = ["nsenter", f"--net=/proc/{self.pid}/ns/net"]

    def batch(self, tool: str, lines: list[str]) -> None:
        _batch([*self.enter, tool], lines)


class Rails:
    def __init__(self, plan: Plan):
        self._mbit, self._rails = plan.mbit, range(plan.rails or 0)
        self.host, self._switch = Namespace(), Namespace()
        self.names = [f"rail{rail}" for rail in self._rails]
        machines = enumerate(map(socket.gethostbyname, plan.machines))
        others = {host: there for host, there in machines if host != plan.index}
        for rail in self._rails:
            self._wire(rail, plan.index, others, plan.mtu)
            self.shape(rail, 1)

    def _wire(self, rail: int, me: int, others: dict[int, str], mtu: int) -> None:
        tunnel, bridge, port, nic = (f"{kind}{rail}" for kind in ("vx", "sw", "port", "rail"))
        # A tunnel keeps its socket in the namespace from which it was made.
        vxlan = f"type vxlan id {rail + 1} dstport {FIRST_UDP_PORT + rail} nolearning"
        _batch(["ip"], [f"link add {tunnel} mtu {mtu} netns {self._switch.pid} {vxlan}"])
        other_end = f"name {nic} mtu {mtu} address {_mac(me, rail)} netns {self.host.pid}"
        self._switch.batch(
            "ip",
            [
                f"link add {bridge} mtu {mtu} type bridge",
                f"link add {port} mtu {mtu} type veth peer {other_end}",
                *(f"link set {it} master {bridge} addrgenmode none up" for it in (tunnel, port)),
                f"link set {bridge} addrgenmode none up",
            ],
        )
        # The machines' network may carry no broadcast, so every address is entered beforehand.
        entry = "fdb append {} dev {} dst {} self permanent"
        entries = [entry.format(_mac(host, rail), tunnel, there) for host, there in others.items()]
        self._switch.batch("bridge", entries)
        # A quicker host may already have sent a packet, which leaves an unanswered entry.
        neighbour = "neigh replace {} lladdr {} dev {} nud permanent"
        self.host.batch(
            "ip",
            [
                "link set lo up",
                f"addr add {address(me, rail)}/16 dev {nic}",
                f"link set {nic} addrgenmode none up",
                *(neighbour.format(address(host, rail), _mac(host, rail), nic) for host in others),
            ],
        )

    def shape(self, rail: int, share: float) -> None:
        burst, limit = max(128 << 10, self._mbit * 500), max(1 << 20, self._mbit * 2500)
        queue = f"tbf rate {int(self._mbit * share * 1000)}kbit burst {burst} limit {limit}"
        self.host.batch("tc", [f"qdisc replace dev rail{rail} root {queue}"])
        self._switch.batch("tc", [f"qdisc replace dev port{rail} root {queue}"])

    def moved(self) -> tuple[int, int]:
        """The bytes that the host has sent and received so far, with their headers."""
        lines = Path(f"/proc/{self.host.pid}/net/dev").read_text().splitlines()
        counts = [line.split(":")[1].split() for line in lines if line.lstrip().startswith("rail")]
        return sum(int(it[8]) for it in counts), sum(int(it[0]) for it in counts)

    def close(self) -> None:
        """The kernel would delete the tunnels by itself, but too late for the next run's."""
        self._switch.batch("ip", [f"link del vx{rail}" for rail in self._rails])

"""Hosts as network namespaces, all inside a sandbox that ends with this process."""

import os
import random
import subprocess
from typing import Literal

State = Literal["well", "slow", "slow outward", "dead"]

SANDBOX = ["unshare", "--map-root-user", "--net", "--mount"]
PREFIX = "host"


class Network:
    """Host H has NICs `railR` with a switch each, and with `front` an unshaped NIC of that name."""

    def __init__(
        self,
        hosts: int,
        nics: int,
        mbit: int,
        queue: str = "4m",
        front: bool = True,
        ipv6: bool = False,
    ) -> None:
        self.hosts, self.nics, self.mbit, self.queue, self.ipv6 = hosts, nics, mbit, queue, ipv6
        self.rails = [f"rail{rail}" for rail in range(nics)]
        self.faults: set[tuple[int, int]] = set()
        holder = [*SANDBOX, "sh", "-ec", "mount -n -t tmpfs none /run; echo; exec cat"]
        self.holder = subprocess.Popen(holder, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.holder.stdout
        if not self.holder.stdout.readline():
            raise PermissionError("cannot make namespaces")
        self.inside = ["nsenter", "--user", "--net", "--mount", "--preserve-credentials"]
        self.inside += [f"--target={self.holder.pid}", f"--wd={os.getcwd()}"]

        script = [
            f"ip netns add {PREFIX}{it}; ip -n {PREFIX}{it} link set lo up" for it in range(hosts)
        ]
        for subnet, nic in enumerate(self.rails + ["front"] * front):
            script.append(f"ip link add {nic} mtu 9000 up type bridge mcast_snooping 0")
            for host in range(hosts):
                name, port = f"{PREFIX}{host}", f"{nic}h{host}"
                address = self.address(host, subnet) + ("/64 nodad" if ipv6 else "/24")
                script += [
                    f"ip link add {port} mtu 9000 type veth peer name {nic} mtu 9000 netns {name}",
                    f"ip link set {port} master {nic} up",
                    f"ip -n {name} address add {address} dev {nic}",
                    f"ip -n {name} link set {nic} up",
                    *(self.shapers(host, subnet, "well") if subnet < nics else []),
                ]
        self.run(script)

    def __enter__(self) -> "Network":
        return self

    def __exit__(self, *_: object) -> None:
        self.holder.communicate()

    def address(self, host: int, subnet: int) -> str:
        """`front` has the subnet after the rails'."""
        return f"fd87:{subnet}::{host + 1}" if self.ipv6 else f"10.87.{subnet}.{host + 1}"

    def on(self, host: int) -> list[str]:
        """The prefix of a command that runs on that host."""
        return [*self.inside, "nsenter", f"--net=/run/netns/{PREFIX}{host}"]

    def run(self, script: list[str]) -> None:
        subprocess.run([*self.inside, "sh", "-e"], input="\n".join(script), text=True, check=True)

    def shapers(self, host: int, rail: int, state: State) -> list[str]:
        def bucket(is_slow: bool) -> str:
            kbit = self.mbit * (100 if is_slow else 1000)
            return f"root tbf rate {kbit}kbit burst 160k limit {self.queue}"

        outward = f"tc -n {PREFIX}{host} qdisc replace dev rail{rail} {bucket('slow' in state)}"
        inward = f"tc qdisc replace dev rail{rail}h{host} {bucket(state == 'slow')}"
        return [outward, inward] if self.mbit else []

    def change(self, host: int, rail: int, state: State) -> None:
        """A slow NIC has a tenth of its rate. A dead one drops all, and keeps its carrier."""
        plug = "nomaster" if state == "dead" else f"master rail{rail}"
        self.run([*self.shapers(host, rail, state), f"ip link set rail{rail}h{host} {plug}"])
        (self.faults.discard if state == "well" else self.faults.add)((host, rail))

    def mend(self) -> None:
        for fault in sorted(self.faults):
            self.change(*fault, "well")

    def change_at_random(self, rng: random.Random) -> None:
        """Leaves at least one rail well."""
        if len(self.faults) >= min(3, self.nics - 1):
            self.change(*rng.choice(sorted(self.faults)), "well")
        states: list[State] = ["slow", "slow outward", "dead", "dead"]
        self.change(rng.randrange(self.hosts), rng.randrange(self.nics), rng.choice(states))

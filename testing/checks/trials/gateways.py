"""The jobs and faults of lenders.py, behind NAT or with two NICs on one subnet.

    python -m testing.checks.trials.gateways FOLDER SEED

The seed's remainder by 3 picks one of `NETWORKS`. Behind NAT all hosts have one private address.
"""

from __future__ import annotations

import json
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from testing.checks.faults.cluster import Machine, address, batch, network_of
from testing.checks.trials import lenders, trial

NETWORKS = ["NAT", "one subnet", "one subnet, with the remedy"]
REMEDY = {"arp_ignore": 1, "arp_announce": 2, "rp_filter": 2}
NAT = """table ip nat {
    chain inward { type nat hook prerouting priority -100;
        iifname rail0 tcp dport 14600 dnat to 172.17.0.2; }
    chain outward { type nat hook postrouting priority 100; oifname rail0 masquerade; }
}"""
LEAST_SHARE = 0.2  # Of two equal NICs, one that carries less is not at work.


def draw(seed: int) -> dict:
    network = NETWORKS[seed % 3]
    return lenders.draw(seed % 100) | {"network": network, "rails": 1 if network == "NAT" else 2}


def set_ipv4(enter: list[str], name: str, value: int) -> None:
    batch([*enter, "sh"], [f"echo {value} >/proc/sys/net/ipv4/{name}"])


def put_behind_nat(machine: Machine) -> None:
    """A gateway takes the machine's NIC and address, and publishes the agent's port."""
    gateway = subprocess.Popen(["unshare", "-n", "sleep", "infinity"]).pid
    while network_of(gateway) == network_of("self"):
        time.sleep(0.002)
    inside = [f"link set rail0 netns {gateway}"]
    inside += [f"link add rail0 up type veth peer name docker0 netns {gateway}"]
    inside += ["addr add 172.17.0.2/16 dev rail0", "route add default via 172.17.0.1"]
    batch([*machine._enter, "ip", "-batch", "-"], inside)
    enter = ["nsenter", "-t", str(gateway), "-n"]
    outside = [f"addr add {address(machine.number)}/16 dev rail0", "link set rail0 up"]
    outside += ["addr add 172.17.0.1/16 dev docker0", "link set docker0 up", "link set lo up"]
    batch([*enter, "ip", "-batch", "-"], outside)
    batch([*enter, "nft", "-f", "-"], [NAT])
    set_ipv4(enter, "ip_forward", 1)


def join_subnets(machine: Machine, has_remedy: bool) -> None:
    for name, value in REMEDY.items() if has_remedy else []:
        set_ipv4(machine._enter, f"conf/all/{name}", value)
    for rail, port in enumerate(machine._ports):
        lines = [f"addr flush dev rail{rail}"]
        lines += [f"addr add {address(machine.number, rail)}/8 dev rail{rail}"]
        batch([*machine._enter, "ip", "-batch", "-"], lines)
        batch(["ip", "-batch", "-"], [f"link set {port} master switch0"])


def least_share(machine: Machine) -> float:
    """Of what the host has sent or received, on any NIC."""
    links = json.loads(subprocess.check_output([*machine._enter, "ip", "-json", "-s", "link"]))
    nics = [link["stats64"] for link in links if link["ifname"].startswith("rail")]
    counts = [[nic[way]["bytes"] for nic in nics] for way in ("tx", "rx")]
    return min(min(it) / sum(it) for it in counts)


class JOB(lenders.JOB):
    def __init__(self, folder: Path, job: dict, name: str):
        super().__init__(folder, job, name)
        self.env["DRIFTSUM_SEEDS"] = ",".join(map(address, self.anchors))
        self.wired: set[Machine] = set()
        self.is_healthy = True

    def start(self, host: int, ranks: list[int]) -> None:
        if (machine := self.machines[host]) not in self.wired:
            self.wired.add(machine)
            if self.job["network"] == "NAT":
                put_behind_nat(machine)
            else:
                join_subnets(machine, "remedy" in self.job["network"])
        super().start(host, ranks)

    def episode(self) -> None:
        if self.is_healthy:
            self.is_healthy = False
            time.sleep(8)
            is_named = "arp_ignore" in (self.folder / "output.txt").read_text()
            self.log("carried", nics=[min(map(least_share, self.machines)), is_named])
        super().episode()


def violations(job: dict, events: list[dict], counts: Counter) -> Iterator[str]:
    yield from lenders.violations(job, events, counts)
    for share, is_named in (it["nics"] for it in events if it["event"] == "carried"):
        counts["least share, per cent"] = round(100 * share)
        if is_named and job["network"] != "one subnet":
            yield "the log gives a remedy that is not needed"
        if share < LEAST_SHARE and not is_named:
            yield f"a NIC carried only {share:.0%}, and the log gives no remedy"


rank_main = lenders.rank_main
FORGERIES = [*lenders.FORGERIES, ("carried", "nics", lambda _: [0, False])]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.gateways"))

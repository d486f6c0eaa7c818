"""Runs jobs on hosts whose NICs are wired in any way, unlike the lab's regular ones."""

import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

import pytest
from launching import run_together

SANDBOX = ["unshare", "--map-root-user", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"]

HOSTFILE, NUMBER = "{hostfile}", "{number}"


class Nic(NamedTuple):
    name: str
    address: str
    """With its prefix length."""
    switch: str
    mbit: int = 200
    mtu: int = 1500
    port_mtu: int = 0
    """That of its switch's port, if it is another."""


class Host(NamedTuple):
    nics: list[Nic]
    """The first one's address goes in the hostfile."""
    script: str = ""
    """Shell commands that run on the host before its launcher, and in the same shell."""


def run_wired(hosts, *command, **settings):
    """Runs the command as one rank a host, and returns the output of all."""
    launcher = ["env", "DRIFTSUM_JOB=wired", "driftsum", "run", "--hostfile", HOSTFILE, "--"]
    codes, output = run_on_each(hosts, *launcher, *command, **settings)
    assert codes == [0] * len(hosts), output
    return output


def run_on_each(hosts, *command, **settings):
    """Runs the command on every host, with no launcher. Returns the exit codes and the output.

    In it, `HOSTFILE` stands for the path of one, and `NUMBER` for the host's number.
    """
    if subprocess.run([*SANDBOX, "true"], capture_output=True).returncode:
        pytest.skip("cannot make namespaces")
    job = json.dumps([hosts, command])
    output = run_together([*SANDBOX, sys.executable, __file__, job], **settings)
    return json.loads(re.search(r"exit codes: (\[.*?\])", output)[1]), output


def firewall(rule):
    """A line for a host's script, which applies a rule of nftables to all that comes in."""
    chain = f"chain in {{ type filter hook input priority 0; {rule}; }}"
    return f"nft 'table inet wall {{ {chain}; }}'\n"


def shell(script, *inside):
    subprocess.run([*inside, "sh", "-ec", script], check=True)


def build(number, nics):
    """Makes a host and plugs it in. Returns the prefix of a command that runs there."""
    holder = ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"]
    process = subprocess.Popen(holder, stdout=subprocess.PIPE)
    process.stdout.readline()
    inside = ["nsenter", "--net", "--target", str(process.pid)]
    shell("ip link set lo up", *inside)
    for name, address, switch, mbit, mtu, port_mtu in nics:
        port, shaper = f"h{number}{name}", f"root tbf rate {mbit}mbit burst 32kb latency 50ms"
        shell(f"""
            ip link add {port} type veth peer name {name} netns {process.pid}
            ip link set {port} mtu {port_mtu or mtu} master {switch} up
            tc qdisc add dev {port} {shaper}
        """)
        script = f"ip address add {address} dev {name}; ip link set {name} mtu {mtu} up"
        shell(f"{script}; tc qdisc add dev {name} {shaper}", *inside)
    return inside


def main(hosts, command):
    for switch in {nic[2] for nics, _ in hosts for nic in nics}:
        shell(f"ip link add {switch} up type bridge")
    insides = [build(number, nics) for number, (nics, _) in enumerate(hosts)]
    with tempfile.TemporaryDirectory() as folder:
        hostfile = Path(folder, "hosts")
        hostfile.write_text("".join(nics[0][1].split("/")[0] + "\n" for nics, _ in hosts))
        processes = []
        for number, (inside, (_, script)) in enumerate(zip(insides, hosts, strict=True)):
            words = [it.replace(HOSTFILE, str(hostfile)) for it in command]
            words = [it.replace(NUMBER, str(number)) for it in words]
            script = f'{script}\nexec "$@"'
            processes.append(subprocess.Popen([*inside, "sh", "-ec", script, "-", *words]))
        print(f"exit codes: {[process.wait() for process in processes]}")


if __name__ == "__main__":
    main(*json.loads(sys.argv[1]))

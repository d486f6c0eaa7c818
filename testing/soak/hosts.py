"""Hosts in network namespaces, and what can happen to them. This runs inside the soak's sandbox."""

import contextlib
import os
import subprocess
import time
from pathlib import Path

RAILS = 2


def shell(script, *inside):
    subprocess.run([*inside, "sh", "-ec", script], check=True)


def make_switches():
    shell("; ".join(f"ip link add rail{rail} up type bridge" for rail in range(RAILS)))


class Host:
    def __init__(self, number, command, folder):
        self.number, self.address = number, f"10.0.0.{number + 1}"
        self.launcher = None
        self._command, self._log = command, folder / f"host-{number}.log"
        holder = ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"]
        self._holder = subprocess.Popen(holder, stdout=subprocess.PIPE)
        self._holder.stdout.readline()
        self._inside = ["nsenter", "--net", "--target", str(self._holder.pid)]
        shell("ip link set lo up", *self._inside)
        for rail in range(RAILS):
            port, nic = f"h{number}r{rail}", f"eth{rail}"
            shell(f"ip link add {port} type veth peer name {nic} netns {self._holder.pid}")
            shell(f"ip address add 10.{rail}.0.{number + 1}/24 dev {nic}", *self._inside)
            shell(f"ip link set {nic} up", *self._inside)
        self.plug(True)

    def boot(self, stdout=None):
        """Starts the launcher, as a service of the host would."""
        with self._log.open("a") as log:
            self.launcher = subprocess.Popen(
                [*self._inside, *self._command], stdout=stdout or log, stderr=log
            )

    def reboot(self, has_news):
        """Returns once the new launcher has learned from its agent which places have moved.

        If every place is with the host that the hostfile names, it has nothing to learn or print.
        """
        self.launcher.wait()
        self.plug(True)
        known = self._log.stat().st_size
        self.boot()
        while has_news and b" takes " not in self._log.read_bytes()[known:]:
            assert self.launcher.poll() is None
            time.sleep(0.1)

    def run(self, script):
        shell(script, *self._inside)

    def ask(self, *command):
        return subprocess.run([*self._inside, *command], capture_output=True, text=True)

    def plug(self, is_in):
        """The fault is in the switch, so the host's own NICs stay up."""
        for rail in range(RAILS):
            master = f"master rail{rail}" if is_in else "nomaster"
            shell(f"ip link set h{self.number}r{rail} {master} up")

    def slow_a_nic(self, is_slow):
        shaper = "add dev eth0 root tbf rate 1mbit burst 32kb latency 50ms"
        self.run(f"tc qdisc {shaper if is_slow else 'del dev eth0 root'}")

    def processes(self):
        network, found = Path(f"/proc/{self._holder.pid}/ns/net").readlink(), []
        for path in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if (path / "ns/net").readlink() == network and int(path.name) != self._holder.pid:
                    found.append(int(path.name))
        return found

    def ranks(self):
        """Each rank's process. An agent may have a rank's variables too, but never its lifeline."""
        found = {}
        for pid in self.processes():
            with contextlib.suppress(OSError):
                variables = Path(f"/proc/{pid}/environ").read_text().split("\0")
                if any(it.startswith("DRIFTSUM_LIFELINE=") for it in variables):
                    found |= {int(it[5:]): pid for it in variables if it.startswith("RANK=")}
        return found

    def agents(self):
        found = []
        for pid in self.processes():
            with contextlib.suppress(OSError):
                found += [pid] * Path(f"/proc/{pid}/cmdline").read_text().endswith("\0agent\0")
        return found


def send(pids, signal):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal)

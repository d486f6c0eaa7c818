"""Launchers on hosts that are network namespaces, the faults that those can suffer, and the verdict
on what their ranks have logged. Each test has a network and process ids of its own."""

import collections
import importlib
import inspect
import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import pytest
from launching import LIMIT_S, ROOT, environment

sys.path.insert(0, str(ROOT))

from testing.soak.hosts import RAILS, Host, make_switches, send, shell
from wiring import SANDBOX

HERE = Path(__file__).parent
PRIME = 2**31 - 1
WAIT_S = 90


def on_a_network(story: Callable[..., None]) -> Callable[..., None]:
    """Makes a test of a function that takes a `Network`, and perhaps parameters."""

    def test(tmp_path: Path, **parameters: Any) -> None:
        if subprocess.run([*SANDBOX, "true"], capture_output=True).returncode:
            pytest.skip("cannot make namespaces")
        command = [*SANDBOX, sys.executable, __file__, story.__module__, story.__name__]
        command.append(json.dumps(parameters))
        env = environment() | {"TMPDIR": str(tmp_path)}
        del env["DRIFTSUM_TIMEOUT"]
        how = {"cwd": tmp_path, "stderr": subprocess.PIPE, "text": True, "timeout": LIMIT_S}
        done = subprocess.run(command, env=env, **how)
        logs = [f"{it.name}:\n{news(it)}" for it in sorted(tmp_path.glob("*.log"))]
        assert done.returncode == 0, "\n".join([*logs, done.stderr])

    net, *others = inspect.signature(story).parameters.values()
    test.story, test.__signature__ = (
        story,
        inspect.Signature([net.replace(name="tmp_path"), *others]),
    )
    return test


def news(log: Path) -> str:
    return "".join(it for it in log.open() if "....." not in it)[-2500:]


def until(condition: Callable[[], Any], seconds: float = WAIT_S) -> Any:
    end = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < end:
        time.sleep(0.02)
    return value


class Network:
    """Hosts of one rank and two NICs each, which run `counting_rank.py`."""

    def build(
        self, count: int, *options: str, iterations: int = 60, program: str = "", **settings: Any
    ) -> None:
        """`options` are the launcher's, and `settings` become DRIFTSUM_ variables."""
        settings = {"job": "first", **settings}
        os.environ.update({f"DRIFTSUM_{name.upper()}": str(it) for name, it in settings.items()})
        self.iterations = iterations
        self.end_after(iterations)
        make_switches()
        shell("; ".join(f"ip link add other{rail} up type bridge" for rail in range(RAILS)))
        command = ["driftsum", "run", "--hostfile=hosts", *options, "--"]
        command += [
            sys.executable,
            *(["-c", program] if program else [str(HERE / "counting_rank.py")]),
        ]
        self.hosts = [Host(number, command, Path()) for number in range(count)]
        Path("hosts").write_text("".join(f"{host.address}\n" for host in self.hosts))

    def launch(self, *hosts: int) -> None:
        for host in self._chosen(hosts):
            host.boot()

    def signal(self, number: int, *hosts: int) -> None:
        send([pid for host in self._chosen(hosts) for pid in host.processes()], number)

    def signal_rank(self, number: int, host: int) -> None:
        (pid,) = self.hosts[host].ranks().values()
        os.kill(pid, number)

    def cut_power(self, *hosts: int) -> None:
        for host in self._chosen(hosts):
            host.plug(False)
        for number in (signal.SIGSTOP, signal.SIGKILL):  # So that none sees another die.
            self.signal(number, *hosts)
        for host in self._chosen(hosts):
            host.launcher.wait()
            host.launcher = None

    def split_off(self, *hosts: int) -> None:
        ports = [(host, rail) for host in hosts for rail in range(RAILS)]
        shell(";".join(f"ip link set h{host}r{rail} master other{rail}" for host, rail in ports))

    def connect(self, *hosts: int) -> None:
        for host in self._chosen(hosts):
            host.plug(True)

    def reset_connections(self, seconds: float, *hosts: int) -> None:
        """A firewall answers for these hosts with TCP resets."""
        hook = "type filter hook input priority 0"
        rule = "iifname != lo meta l4proto tcp reject with tcp reset"
        for host in self._chosen(hosts):
            host.run(f"echo 'table inet wall {{ chain in {{ {hook}; {rule}; }}; }}' | nft -f -")
        time.sleep(seconds)
        for host in self._chosen(hosts):
            host.run("nft delete table inet wall")

    def log(self, host: int) -> str:
        return Path(f"host-{host}.log").read_text()

    def events(self, kind: str) -> list[dict[str, Any]]:
        lines = Path("events").read_text().split("\n")[:-1] if Path("events").exists() else []
        return [event for event in map(json.loads, lines) if event["kind"] == kind]

    def reach(self, iteration: int) -> None:
        has_reached = lambda: any(it["number"] >= iteration for it in self.events("commit"))  # noqa: E731
        assert until(has_reached), f"never reached iteration {iteration}"

    def train(self, seconds: float = WAIT_S) -> dict[str, Any]:
        """The first commit from now on that lacks no rank."""
        since = time.time() + 0.3
        whole = lambda: [it for it in self.events("commit") if it["at"] > since and it["whole"]]  # noqa: E731
        found = until(whole, seconds)
        assert found, f"the job was not whole within {seconds} s; exit codes {self.wait(seconds=0)}"
        return found[0]

    def end_after(self, iterations: int) -> None:
        Path("next").write_text(str(iterations))
        Path("next").rename("iterations")
        self.iterations = iterations

    def end_soon(self) -> None:
        self.end_after(max(it["number"] for it in self.events("commit")) + 20)

    def wait(self, *hosts: int, seconds: float = WAIT_S) -> dict[int, int | None]:
        """The launchers' exit codes, with None for one that still runs."""
        waited = {host.number: host.launcher for host in self._chosen(hosts) if host.launcher}
        until(lambda: all(it.poll() is not None for it in waited.values()), seconds)
        return {host: it.poll() for host, it in waited.items()}

    def judge(self, *hosts: int, may_repeat: int = 0) -> None:
        """The job ends well, every state follows from one before it, and no more than `may_repeat`
        iterations are lost."""
        codes, commits = self.wait(*hosts), self.events("commit")
        states = collections.defaultdict(lambda: {0})
        for it in sorted(commits, key=lambda it: it["number"]):
            shard, number = it["shard"], it["number"]
            total = sum((number + 1) * (rank + 1) for rank in it["peers"])
            is_right = it["after"] == (31 * it["before"] + total) % PRIME
            assert is_right and it["before"] in states[shard, number], f"a wrong state: {it}"
            states[shard, number + 1].add(it["after"])
        furthest = max((it["number"] + 1 for it in commits), default=0)
        assert furthest == self.iterations, f"stopped after {furthest}; exit codes {codes}"
        counts = collections.Counter((it["rank"], it["number"]) for it in commits)
        repeats = len({number for (_, number), count in counts.items() if count > 1})
        assert repeats <= may_repeat, f"{repeats} iterations were lost and trained again"
        assert set(codes.values()) == {0}, f"exit codes {codes}"

    def _chosen(self, hosts: Iterable[int]) -> list[Host]:
        return [self.hosts[host] for host in hosts] or self.hosts


if __name__ == "__main__":
    getattr(importlib.import_module(sys.argv[1]), sys.argv[2]).story(
        Network(), **json.loads(sys.argv[3])
    )

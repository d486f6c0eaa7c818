"""Jobs under `driftsum run`, on this machine alone or on several loopback addresses."""

import contextlib
import json
import os
import signal
import subprocess
import textwrap
import time
from pathlib import Path

import pytest
from launching import LIMIT_S, environment, free_ports

# The test steers it through files in the working directory.
RANK = """
import os, pathlib, sys, time, numpy, driftsum
run = os.environ["DRIFTSUM_RUN"]
comm = driftsum.init()
stop = numpy.zeros(1)
while not stop[0]:
    with comm.iteration(lambda: None) as it:
        counts = numpy.array([os.path.exists("stop"), int(run), 1.0])
        comm.all_reduce(counts)
        time.sleep(0.05)
    if it.committed:
        assert list(counts[1:]) == [int(run) * len(it.members), len(it.members)], "WRONG SUM"
        print(f"run {run} has {len(it.members)} ranks")
        stop[0] = counts[0]
comm.close()
"""

PRELUDE = """
import os, pathlib, signal, sys, time, driftsum
life = int(os.environ["DRIFTSUM_RESTARTS"])

def train(comm, count, body=lambda it: None):
    while comm.committed < count:
        with comm.iteration(lambda: None) as it:
            comm.barrier()
            body(it)
        if it.committed and it.number == 0 and comm.rank == 0:
            print("began at", 0)

def wait_for(condition):
    while not condition():
        time.sleep(0.02)

def wait_for_exit(pid):
    def is_gone():
        try:
            return ") Z " in pathlib.Path(f"/proc/{pid}/stat").read_text()
        except OSError:
            return True
    wait_for(is_gone)

def die():
    os.kill(os.getpid(), signal.SIGKILL)
"""


def program(*parts):
    return PRELUDE + "".join(map(textwrap.dedent, parts))


def start(folder, options, *command, prefix=(), **variables):
    words = [*prefix, "driftsum", "run", *options.split(), "--", *command]
    with (folder / "log").open("w") as log:
        env = environment() | variables
        return subprocess.Popen(words, env=env, cwd=folder, stdout=log, stderr=log)


def finish(folder, launcher):
    """Returns the exit code and the output."""
    try:
        return launcher.wait(LIMIT_S), (folder / "log").read_text()
    finally:
        launcher.kill()


def run(folder, options, *parts, **variables):
    return finish(folder, start(folder, options, "python", "-c", program(*parts), **variables))


class Hosts:
    """A launcher of one rank for each of some loopback addresses."""

    def __init__(self, folder, count, options, program, down, settings):
        self.folder, self.launchers = folder, {}
        *ports, store_port = free_ports(count + 1)
        lines = [f"127.0.0.{2 + host}:{port}\n" for host, port in enumerate(ports)]
        (folder / "hosts").write_text("".join(lines))
        self.env = environment(**{"job": "lasting"} | settings)
        self.env |= {"TMPDIR": str(folder), "MASTER_PORT": str(store_port)}
        self.options = ["--hostfile=hosts", *options]
        if not any(it.startswith("--host-timeout") for it in options):
            self.options.append("--host-timeout=8s")
        self.program = ["python", "-c", program]
        for host in sorted(set(range(count)) - set(down)):
            self.boot(host)

    def boot(self, host):
        command = ["driftsum", "run", f"--host-index={host}", *self.options, "--", *self.program]
        with (self.folder / f"{host}.log").open("a") as log:
            env = self.env | {"LAUNCHED_ON": f"{self.folder}/{host}"}
            options = {"env": env, "cwd": self.folder, "stdout": log, "stderr": log}
            self.launchers[host] = subprocess.Popen(command, **options)

    def line(self, host: int) -> str:
        return (self.folder / "hosts").read_text().split()[host]

    def command(self, *words: str) -> tuple[int, str]:
        """Runs `driftsum evict` or the like on this job. Returns its exit code and its output."""
        live = [self.line(host) for host, it in self.launchers.items() if it.poll() is None]
        env = self.env | {"DRIFTSUM_SEEDS": ",".join(live)}
        how = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "timeout": LIMIT_S}
        done = subprocess.run(["driftsum", *words], env=env, text=True, **how)
        return done.returncode, done.stdout

    def count_spares(self) -> int | None:
        code, text = self.command("status", "--json")
        return None if code else len(json.loads(text)["spares"])

    def log(self, host):
        return (self.folder / f"{host}.log").read_text()

    def logs(self):
        lines = [f"{host}: {it}" for host in self.launchers for it in self.log(host).splitlines()]
        return "\n".join(dict.fromkeys(lines))

    def until(self, host, words, times=1):
        deadline = time.monotonic() + LIMIT_S
        while self.log(host).count(words) < times:
            is_running = self.launchers[host].poll() is None or words in self.log(host)
            assert is_running and time.monotonic() < deadline, self.logs()
            time.sleep(0.1)

    def first_to_say(self, words, *hosts):
        """Waits for one of these hosts, and returns it and the others."""
        deadline = time.monotonic() + LIMIT_S
        while not any(words in self.log(host) for host in hosts):
            assert time.monotonic() < deadline, self.logs()
            time.sleep(0.1)
        return sorted(hosts, key=lambda host: words not in self.log(host))

    def until_voted(self, host, ranks=1):
        """Each rank prints `votes PID` just before its vote, and next sleeps in that."""
        self.until(host, "votes ", ranks)
        for line in self.log(host).splitlines():
            while "votes " in line and not is_asleep(line.split()[-1]):
                time.sleep(0.01)
        # Once the agent has answered this, it has passed the vote on.
        self.command("status", self.line(host))

    def until_again(self, host, words):
        self.until(host, words, self.log(host).count(words) + 3)

    def ranks(self, host):
        marks = [f"TMPDIR={self.folder}\0", f"DRIFTSUM_HOST=127.0.0.{2 + host}:", "_LIFELINE="]
        return having("environ", *map(str.encode, marks))

    def processes(self, host):
        """The launcher, its ranks, and their agent."""
        return having("environ", f"LAUNCHED_ON={self.folder}/{host}\0".encode())

    def exit_codes(self, *hosts):
        codes = [self.launchers[host].wait(LIMIT_S) for host in hosts or self.launchers]
        assert "WRONG SUM" not in self.logs()
        return codes

    def finish(self, *hosts):
        (self.folder / "stop").touch()
        assert not any(self.exit_codes(*hosts)), self.logs()

    def destroy(self):
        for host, launcher in self.launchers.items():
            launcher.kill()
            launcher.wait()
            send(self.processes(host), signal.SIGKILL)


def is_asleep(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "S"


def having(file, *marks):
    """The processes whose file of that name in /proc holds all the marks."""
    found = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            text = (path / file).read_bytes()
            found += [int(path.name)] * all(mark in text for mark in marks)
    return found


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


@pytest.fixture
def hosts(tmp_path):
    made = []

    def hosts(count, *options, program=RANK, down=(), **settings):
        made.append(Hosts(tmp_path, count, options, program, down, {"replica_size": 2} | settings))
        return made[-1]

    yield hosts
    for it in made:
        it.destroy()

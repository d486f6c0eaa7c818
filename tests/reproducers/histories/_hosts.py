"""Hosts of a `driftsum run` job, each in its own network namespace, on one switch. Needs root."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

IS_CONTROL = "--control" in sys.argv
TRAIN = str(Path(__file__).resolve().with_name("_train.py"))

if "HAS_OWN_NETWORK" not in os.environ:
    if subprocess.run(["unshare", "--net", "true"]).returncode:
        print("could not run: it needs network namespaces")
        sys.exit(2)
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        os.environ | {"HAS_OWN_NETWORK": "1"},
    )
sys.excepthook = lambda *error: (
    traceback.print_exception(*error),
    print(f"could not run: {error[1]!r}", flush=True),
    os._exit(2),
)


def sh(line):
    subprocess.run(line, shell=True, check=True)


def until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return value


def end(is_right, text):
    print(("right: " if is_right else "BUG: ") + text)
    sys.exit(0 if is_right else 1)


class Hosts:
    """`options` are those of `driftsum run`, `plan` is for _train.py, and `settings` become
    DRIFTSUM_ variables.
    """

    def __init__(self, count, options, plan=None, **settings):
        if plan is None:
            plan = {}
        self.temporary = tempfile.TemporaryDirectory()
        self.folder, self.options, self.launchers, self.holders = (
            Path(self.temporary.name),
            options,
            {},
            [],
        )
        self.program = ["python", TRAIN, str(self.folder), json.dumps(plan)]
        self.settings = dict(job="run1", token=os.urandom(16).hex(), replica_size=1) | settings
        self.read, self.notes = {}, []
        self.write_hostfile(count)
        sh(
            "ip link set lo up; for s in 0 1; do ip link add switch$s type bridge; ip link set "
            "switch$s up; done"
        )
        for host in range(count):
            (self.folder / str(host)).mkdir()
            holder = subprocess.Popen(
                ["unshare", "--net", "sh", "-c", "echo; exec cat"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
            holder.stdout.readline()
            self.holders.append(holder)
            sh(
                f"ip link add port{host} type veth peer name eth0 netns {holder.pid} && ip link "
                f"set port{host} master switch0 up"
            )
            sh(
                f"nsenter -n -t {holder.pid} sh -c 'ip link set lo up; ip addr add "
                f"{self.address(host)}/24 dev eth0; ip link set eth0 up'"
            )

    def address(self, host):
        return f"10.77.0.{host + 1}"

    def write_hostfile(self, count):
        (self.folder / "hosts").write_text("".join(f"{self.address(it)}\n" for it in range(count)))

    def spawn(self, host, words, settings=None, **more):
        if settings is None:
            settings = {}
        env = os.environ | {
            f"DRIFTSUM_{name.upper()}": str(it)
            for name, it in (self.settings | settings).items()
            if it is not None
        }
        env |= dict.fromkeys(["HOME", "TMPDIR", "MACHINE"], str(self.folder / str(host))) | {
            "OMP_NUM_THREADS": "1"
        }
        return subprocess.Popen(
            ["nsenter", "-n", "-t", str(self.holders[host].pid), *words],
            env=env,
            cwd=self.folder,
            stdin=subprocess.DEVNULL,
            **more,
        )

    def launch(self, *hosts, more="", **settings):
        for host in hosts:
            words = [
                "driftsum",
                "run",
                "--hostfile",
                "hosts",
                *f"{self.options} {more}".split(),
                "--",
                *self.program,
            ]
            with open(self.folder / f"log{host}", "a") as log:
                self.launchers[host] = self.spawn(host, words, settings, stdout=log, stderr=log)

    def type(self, host, line, seconds=60):
        """An operator's command on that host. Gives its exit code and its output."""
        child = self.spawn(
            host,
            ["timeout", str(seconds), *line.split()],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        said = child.communicate()[0].strip()
        return child.returncode, said

    def processes(self, host, having=""):
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                is_here = f"MACHINE={self.folder}/{host}".encode() in (
                    process / "environ"
                ).read_bytes().split(b"\0")
                if is_here and having.encode() in (process / "cmdline").read_bytes().replace(
                    b"\0", b" "
                ):
                    yield int(process.name)

    def signal(self, host, number, having="", but=None):
        for pid in set(self.processes(host, having)) - {but}:
            with contextlib.suppress(OSError):
                os.kill(pid, number)

    def plug(self, switch, *hosts):
        """Hosts on different switches can't reach each other."""
        sh("; ".join(f"ip link set port{it} master switch{switch}" for it in hosts))

    def power_off(self, *hosts):
        sh("; ".join(f"ip link set port{it} nomaster" for it in hosts))
        for number in (signal.SIGSTOP, signal.SIGKILL, signal.SIGKILL):
            for host in hosts:
                self.signal(host, number)

    def commits(self, since=0, hosts=None):
        for path in self.folder.glob("commits.*"):
            lines = path.read_text().split("\n")[:-1]
            self.notes += map(json.loads, lines[self.read.get(path, 0) :])
            self.read[path] = len(lines)
        return sorted(
            (
                it
                for it in self.notes
                if it["at"] > since and (hosts is None or it["host"] in hosts)
            ),
            key=lambda it: it["at"],
        )

    def trains(self, seconds, ranks=1, hosts=None):
        """The first commit from now on that has so many ranks, or None."""
        since = time.time() + 0.3
        return until(
            lambda: next(
                (it for it in self.commits(since, hosts) if len(it["members"]) >= ranks), None
            ),
            seconds,
        )

    def committed_twice(self, since, one_side, other_side):
        """The pairs of commits that the two sides have made of one iteration, with different
        results.
        """
        ours, theirs = (
            {it["number"]: it for it in self.commits(since, side)}
            for side in (one_side, other_side)
        )
        return [
            (it, theirs[number])
            for number, it in ours.items()
            if theirs.get(number, it)["digest"] != it["digest"]
        ]

    def write_ssh(self):
        """Makes `./ssh`, for --via. Like the real one, it passes no variables on."""
        lines = ["#!/bin/sh", "case $1 in"]
        for host, holder in enumerate(self.holders):
            own = " ".join(f"{name}={self.folder}/{host}" for name in ("HOME", "TMPDIR", "MACHINE"))
            lines.append(
                f'{self.address(host)}) exec env -i PATH="$PATH" {own} nsenter -n -t '
                f'{holder.pid} sh -c "$2";;'
            )
        (self.folder / "ssh").write_text("\n".join([*lines, "esac\n"]))
        (self.folder / "ssh").chmod(0o755)

    def log(self, host):
        return (self.folder / f"log{host}").read_text()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.power_off(*range(len(self.holders)))
        for child in [*self.launchers.values(), *self.holders]:
            child.kill(), child.wait()
        for log in sorted(self.folder.glob("log*")) * ("-v" in sys.argv):
            print(f"--- {log.name}\n{log.read_text()[-3500:]}", file=sys.stderr)
        self.temporary.cleanup()

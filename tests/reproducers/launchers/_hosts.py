"""Hosts of a `driftsum run` job, each in a network namespace of its own, on one switch."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from _common import until

TRAIN = str(Path(__file__).resolve().with_name("_train.py"))


def sh(line):
    subprocess.run(line, shell=True, check=True)


def note(**facts):
    """For a rank: tells `Hosts.notes` of something."""
    with open(f"notes.{os.getpid()}", "a") as file:
        print(json.dumps({"at": time.time(), "rank": int(os.environ["RANK"])} | facts), file=file)


class Hosts:
    """`options` are those of `driftsum run`, and `settings` become DRIFTSUM_ variables.

    All share the working directory. Each has a disk of its own, at $MACHINE.
    """

    def __init__(self, count, options, program=(TRAIN,), **settings):
        self.folder, self.options, self.launchers, self.holders = Path.cwd(), options, {}, []
        self.program = ["python", *program, "--rank"]
        self.settings = {"job": "run1", "token": os.urandom(16).hex(), "replica_size": 1} | settings
        Path("hosts").write_text("".join(f"{self.address(it)}\n" for it in range(count)))
        sh("ip link set lo up; ip link add switch type bridge; ip link set switch up")
        for host in range(count):
            Path(str(host)).mkdir()
            words, pipe = ["unshare", "--net", "sh", "-c", "echo; exec cat"], subprocess.PIPE
            self.holders.append(holder := subprocess.Popen(words, stdin=pipe, stdout=pipe))
            holder.stdout.readline()
            sh(f"ip link add port{host} type veth peer name eth0 netns {holder.pid}")
            sh(f"ip link set port{host} master switch up")
            for it in (
                "link set lo up",
                f"addr add {self.address(host)}/24 dev eth0",
                "link set eth0 up",
            ):
                sh(f"nsenter -n -t {holder.pid} ip {it}")

    def address(self, host):
        return f"10.77.0.{host + 1}"

    def spawn(self, host, words, **more):
        settings = {name: it for name, it in self.settings.items() if it is not None}
        env = os.environ | {f"DRIFTSUM_{name.upper()}": str(it) for name, it in settings.items()}
        env |= dict.fromkeys(["HOME", "TMPDIR", "MACHINE"], str(self.folder / str(host)))
        words = ["nsenter", "-n", "-t", str(self.holders[host].pid), *words]
        return subprocess.Popen(
            words, env=env | {"OMP_NUM_THREADS": "1"}, stdin=subprocess.DEVNULL, **more
        )

    def launch(self, *hosts):
        for host in hosts:
            words = [
                "driftsum",
                "run",
                "--hostfile",
                "hosts",
                *self.options.split(),
                "--",
                *self.program,
            ]
            with open(f"log{host}", "a") as log:
                self.launchers[host] = self.spawn(host, words, stdout=log, stderr=log)

    def type(self, host, line, seconds=90):
        """An operator's command on that host. Gives its exit code and its output."""
        words = ["timeout", str(seconds), *line.split()]
        child = self.spawn(host, words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        said = child.communicate()[0].strip()
        return child.returncode, said

    def wait(self, seconds):
        """The launchers' exit codes."""
        until(lambda: None not in [it.poll() for it in self.launchers.values()], seconds)
        return [it.poll() for it in self.launchers.values()]

    def power_off(self, *hosts):
        sh("; ".join(f"ip link set port{it} nomaster" for it in hosts))
        marks = {f"MACHINE={self.folder}/{it}".encode() for it in hosts}
        for number in (signal.SIGSTOP, signal.SIGKILL, signal.SIGKILL):
            for process in Path("/proc").glob("[0-9]*"):
                with contextlib.suppress(OSError):
                    if marks.intersection((process / "environ").read_bytes().split(b"\0")):
                        os.kill(int(process.name), number)

    def notes(self, having):
        lines = (it for path in Path().glob("notes.*") for it in path.read_text().split("\n")[:-1])
        return sorted(
            (it for it in map(json.loads, lines) if having in it), key=lambda it: it["at"]
        )

    def trains(self, seconds, count=0):
        """The count of the first commit from now on that reaches `count`, or None."""
        since = time.time()

        def first():
            counts = (it["count"] for it in self.notes("count") if it["at"] > since)
            return next((it for it in counts if it >= count), None)

        return until(first, seconds)

    def has_spares(self, count):
        def free():
            code, said = self.type(0, "driftsum status --json")
            return code == 0 and len(json.loads(said).get("spares") or ()) == count

        return until(free, 60)

    def write_ssh(self):
        """Makes `./ssh`, for --via. Like the real one, it passes no variables on."""
        lines = ["#!/bin/sh", "case $1 in"]
        for host, holder in enumerate(self.holders):
            own = " ".join(f"{name}={self.folder}/{host}" for name in ("HOME", "TMPDIR", "MACHINE"))
            there = f'nsenter -n -t {holder.pid} sh -c "$2"'
            lines.append(f'{self.address(host)}) exec env -i PATH="$PATH" {own} {there};;')
        Path("ssh").write_text("\n".join([*lines, "esac\n"]))
        Path("ssh").chmod(0o755)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.power_off(*range(len(self.holders)))
        for child in [*self.launchers.values(), *self.holders]:
            child.kill()
            child.wait()
        for log in sorted(Path().glob("log*")):
            print(f"--- {log}\n{log.read_text()[-2000:]}", file=sys.stderr)

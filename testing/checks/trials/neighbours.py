"""Another user of the machine, who looks for a job's memory and its token.

    sudo python -m testing.checks.trials.neighbours FOLDER SEED

A user namespace has only one user, so this workload needs root, and any user must be able to run
the `driftsum` executable. Each search is also made by the job's own user, to show that it can
succeed.
"""

from __future__ import annotations

import contextlib
import ctypes
import functools
import json
import os
import re
import secrets
import select
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from signal import SIGKILL, SIGSTOP

import driftsum
from testing.checks.faults import cluster
from testing.checks.faults.cluster import Machine, send
from testing.checks.trials import callers, stories, trial
from testing.checks.trials.stepper import Stepper
from testing.checks.trials.stories import DRIFTSUM

RANKS, OWNER, STRANGER = 3, 61001, 61002
PTRACE_SEIZE, PR_SET_DUMPABLE = 0x4206, 4


def draw(seed: int) -> dict:
    return {"layout": [list(range(RANKS))], "rails": 1, "max_missing": 1, "transactional": False}


def prepare(folder: Path) -> None:
    cluster.ISOLATE[cluster.ISOLATE.index("-Urnpf")] = "-npf"
    folder.chmod(0o777)
    (folder / "tmp").mkdir()
    (folder / "tmp").chmod(0o1777)


def become(user: int) -> None:
    os.setgroups([])
    os.setresgid(user, user, user)
    os.setresuid(user, user, user)
    # A change of user closes a process to everyone, which an ordinary rank is not.
    ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 1, 0, 0, 0)


def rank_main(job: dict, note: Callable) -> None:
    note = stories.in_story(note)
    become(OWNER)
    it = Stepper(note, 200_003)
    shared = it.comm.empty(1 << 20)
    shared[:] = 1
    note("joined", pid=os.getpid(), agent=it.comm.agent_pid)
    while True:
        try:
            it.step(it.comm, it.comm.step)
        except driftsum.Error as error:
            note("ended", name=type(error).__name__)
            time.sleep(stories.LIMIT_SECONDS)
        time.sleep(0.02)


def as_user(machine: Machine, user: int, search: Callable) -> list[str]:
    """Runs `search` in a child process of that user on `machine`."""
    reading, writing = os.pipe()
    if not (child := os.fork()):
        try:
            machine.enter()
            become(user)
            os.write(writing, json.dumps(sorted(set(search()))).encode())
        finally:
            os._exit(0)
    os.close(writing)
    with open(reading) as pipe:
        found = json.load(pipe)
    os.waitpid(child, 0)
    return found


def pry(pids: list[int], descriptors: list[str]):
    """Yields each way into these processes that is open."""
    for pid in pids:
        for name in ("mem", "environ"):
            with contextlib.suppress(OSError), open(f"/proc/{pid}/{name}", "rb"):
                yield name
        if not ctypes.CDLL(None).ptrace(PTRACE_SEIZE, pid, 0, 0):
            yield "ptrace"
    for path in descriptors:
        with contextlib.suppress(OSError), open(path, "rb"):
            yield "shared memory"


def knock(names: list[str]):
    for name in names:
        with (
            contextlib.suppress(OSError),
            socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as it,
        ):
            it.settimeout(2)
            it.connect(name)
            if any(socket.recv_fds(it, 1 << 16, 100)[:2]):
                yield "the agent's socket"


def squat(names: list[str], seconds: float):
    """Listens wherever the agent did, and yields what ranks hand over."""
    listeners = [socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) for _ in names]
    for listener, name in zip(listeners, names, strict=True):
        listener.bind(name)
        listener.listen()
    while ready := select.select(listeners, [], [], seconds)[0]:
        with ready[0].accept()[0] as rank, contextlib.suppress(OSError):
            yield "a visit"
            rank.settimeout(1)
            rank.send(bytes(64))
            if any(socket.recv_fds(rank, 1 << 16, 100)[:2]):
                yield "a rank's message"


def holding(token: bytes, paths: list[str]):
    for path in paths:
        with contextlib.suppress(OSError):
            if token in Path(path).read_bytes():
                yield "command line" if path.startswith("/proc") else "file"


class Neighbours(stories.Stories):
    def plan(self) -> list[tuple]:
        return [(self.memory,), (self.token, False), (self.token, True)]

    def owned_files(self) -> list[str]:
        places = [self.folder, "/tmp", "/var/tmp", "/dev/shm", "/run"]
        command = ["find", *places, "-maxdepth", "4", "-type", "f", "-uid", str(OWNER)]
        return subprocess.run(command, capture_output=True, text=True).stdout.splitlines()

    def memory(self) -> None:
        os.umask(0)  # So that only the library's own care keeps files private.
        self.start(0, self.layout[0])
        joined = self.await_notes("joined", RANKS)
        ranks, agent = [it["pid"] for it in joined], joined[0]["agent"]
        self.await_notes("result", 10)
        descriptors = []
        for path in (it for pid in [*ranks, agent] for it in Path(f"/proc/{pid}/fd").iterdir()):
            with contextlib.suppress(OSError):
                descriptors += [str(path)] * ("memfd:" in os.readlink(path))
        sockets = Path(f"/proc/{agent}/net/unix").read_text().split()
        names = sorted({"\0" + it[1:] for it in sockets if it.startswith("@")})

        def search() -> list[str]:
            return [*pry([*ranks, agent], descriptors), *knock(names)]

        self.saw("stranger found", as_user(self.machines[0], STRANGER, search))
        self.saw("owner found", as_user(self.machines[0], OWNER, search))
        self.saw("files", self.owned_files())
        self.await_notes("result", len(self.notes("result")) + 10)

        # The ranks stand still until the stranger has taken their dead agent's socket.
        self.harm("kill_agent", [0])
        send(ranks, SIGSTOP)
        send([agent], SIGKILL)
        self.wait_until(lambda: agent not in self.machines[0].processes())
        waker = subprocess.Popen(["sh", "-c", f"sleep 2; kill -CONT {' '.join(map(str, ranks))}"])
        self.saw("squatter got", as_user(self.machines[0], STRANGER, lambda: squat(names, 8)))
        waker.wait()
        self.saw("squatted", [it["name"] for it in self.await_notes("ended", RANKS)])

    def token(self, is_made_up: bool) -> None:
        env = {"TMPDIR": str(self.folder / "tmp"), "HOME": str(self.folder / "tmp")}
        env |= {} if is_made_up else {"DRIFTSUM_TOKEN": secrets.token_hex(16)}
        command = ["setpriv", f"--reuid={OWNER}", f"--regid={OWNER}", "--clear-groups", DRIFTSUM]
        command += ["run", f"-n{RANKS}", "--restart", "--", DRIFTSUM, "bench", "--steps=10000"]
        command += ["--bytes=1MiB", "--compute=100ms"]
        launcher = subprocess.Popen(
            [*self.machines[0]._enter, *command],
            env=env | {"PATH": os.environ["PATH"]},
            stdout=subprocess.PIPE,
        )
        launcher.stdout.readline()
        pids = self.machines[0].processes()
        environments = b"".join(Path(f"/proc/{pid}/environ").read_bytes() for pid in pids)
        token = re.search(rb"DRIFTSUM_TOKEN=(\w+)", environments)[1]
        paths = [*self.owned_files(), *(f"/proc/{pid}/cmdline" for pid in pids)]
        self.saw(
            "stranger found", as_user(self.machines[0], STRANGER, lambda: holding(token, paths))
        )
        self.saw(
            "token", [is_made_up, as_user(self.machines[0], OWNER, lambda: holding(token, paths))]
        )
        launcher.terminate()
        launcher.communicate()
        self.saw("left behind", [*holding(token, self.owned_files())])


JOB = Neighbours
EXPECTED = {
    "stranger found": lambda ways: not ways,
    # Some kernels keep even the owner from `ptrace` and `mem`.
    "owner found": lambda ways: {"environ", "shared memory", "the agent's socket"} <= set(ways),
    "files": lambda paths: not paths,
    "squatter got": lambda got: got == ["a visit"],
    "squatted": lambda names: names == ["AuthError"] * RANKS,
    "token": lambda it: it in ([False, []], [True, ["file"]]),
    "left behind": lambda found: not found,
}
violations = functools.partial(stories.violations, EXPECTED)
FORGERIES = [
    *callers.FORGERIES,
    ("stranger found", "value", lambda _: ["shared memory"]),
    ("owner found", "value", lambda _: []),
    ("files", "value", lambda _: ["/dev/shm/segment"]),
    ("squatter got", "value", lambda got: [*got, "a rank's message"]),
    ("squatted", "value", lambda names: ["Timeout"] * len(names)),
    ("token", "value", lambda _: [False, ["file"]]),
    ("left behind", "value", lambda _: ["file"]),
]

if __name__ == "__main__":
    sys.exit(trial.main("testing.checks.trials.neighbours"))

"""A rank's next process, which the launcher starts ahead of time."""

import ast
import itertools
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from harness import until
from launched import finish, having, send, start
from launching import LIMIT_S

UNSHARE = ["unshare", "--map-root-user", "--mount"]

# Each process describes itself. The test steers it through files in the working directory.
SCRIPT = """
"A docstring."
import os
os.environ["SET_FIRST"] = "1"
import signal, subprocess, sys, time
import own.helper
import driftsum

def read(name):
    with open(f"/proc/self/{name}") as file:
        return file.read()

def steady(lines):
    return sorted(it for it in lines if not it.startswith("DRIFTSUM_LIFELINE="))

life = os.environ["DRIFTSUM_RESTARTS"]
facts = {
    "names": sorted(globals()),
    "main": [__name__, __doc__, __file__, __package__, __cached__, type(__loader__).__name__],
    "is_main": vars(sys.modules["__main__"]) is globals() and type(__builtins__).__name__,
    "python": [sys.argv, sys.orig_argv, sys.path, sys.executable, sys.prefix, repr(sys.flags)],
    "hooks": [getattr(it, "__name__", type(it).__name__) for it in sys.meta_path],
    "for_children": subprocess._args_from_interpreter_flags(),
    "variables": steady(f"{name}={value}" for name, value in os.environ.items()),
    "inherited": steady(subprocess.check_output(["env", "-0"], text=True).split("\\0")),
    "shown": [steady(read("environ").split("\\0")), read("cmdline"), read("comm")],
    "score": read("oom_score_adj"),
    "signals": [it for it in read("status").split("\\n") if it[:4] in ("SigB", "SigI", "SigC")],
    "files": [len(os.listdir("/proc/self/fd")), sys.stdin.read(), sys.stdout.write_through],
    "group": os.getpgid(0) == os.getpid(),
    "at_start": os.environ.get("SEEN_AT_START"),
}
rank = os.environ["RANK"]
with open(f"life-{rank}-{life}.part", "w") as file:
    file.write(repr([os.getpid(), time.monotonic(), facts]))
os.rename(file.name, f"life-{rank}-{life}")
if os.path.exists(f"fail-{rank}-{life}"):
    raise KeyError("on purpose")
with driftsum.init(replica_size=1) as comm:
    stop = own.helper.numpy.zeros(1)
    while not stop[0]:
        with comm.iteration(lambda: None) as it:
            votes = own.helper.numpy.array([os.path.exists("stop")], float)
            comm.all_reduce(votes)
            time.sleep(0.05)
        stop[0] = it.committed and votes[0]
"""

HELPER = """
import numpy
from . import constants
print("the helper runs")
import wave
"""

# It runs as Python starts, and must see the rank's variables even so.
SITE = """
import os
if "RANK" in os.environ:
    os.environ["SEEN_AT_START"] = os.environ["RANK"]
    print("the site runs")
"""

TORCH = """
import os, sys, time
import torch
had = "torch._dynamo" in sys.modules
if sys.argv[1:]:
    os.environ[sys.argv[1]] = "1"
import driftsum.torch

model = torch.nn.Linear(4, 4)
optimizer = torch.optim.AdamW(model.parameters())
driftsum.torch.init_process_group(replica_size=1)
replica = driftsum.torch.Replica(model, optimizer)
rank, life = os.environ["RANK"], os.environ["DRIFTSUM_RESTARTS"]
with open(f"life-{rank}-{life}.part", "w") as file:
    file.write(repr([os.getpid(), had, torch._dynamo.config.verbose]))
os.rename(file.name, f"life-{rank}-{life}")

def body(number):
    time.sleep(0.05)
    model(torch.ones(4)).sum().backward()

replica.run(10**6, body)
"""


class Job:
    def __init__(self, folder, *words, script=SCRIPT, python="python", prefix=()):
        self.folder = folder
        files = {"train.py": script, "own/helper.py": HELPER, "own/constants.py": "SIZE = 1"}
        for name, text in (files | {"site/sitecustomize.py": SITE}).items():
            (folder / name).parent.mkdir(exist_ok=True)
            (folder / name).write_text(text)
        self.mark = f"LAUNCHED_IN={folder}\0".encode()
        variables = {"LAUNCHED_IN": str(folder), "PYTHONPATH": "site", "TMPDIR": str(folder)}
        self.launcher = start(folder, "-n 2 --restart", python, *words, prefix=prefix, **variables)

    def log(self):
        return (self.folder / "log").read_text()

    def until(self, condition):
        deadline = time.monotonic() + LIMIT_S
        while not (found := condition()):
            assert self.launcher.poll() is None and time.monotonic() < deadline, self.log()
            time.sleep(0.05)
        return found

    def life(self, rank, number):
        """What that process has said of itself, beginning with its id."""
        self.until((path := self.folder / f"life-{rank}-{number}").exists)
        return ast.literal_eval(path.read_text())

    def standbys(self):
        return having("environ", self.mark, b"DRIFTSUM_STANDBY=")

    def first_standby(self):
        """Rank 0's, once that is ready: the launcher starts the next one only then."""
        self.until(lambda: len(self.standbys()) == 2)
        return min(self.standbys(), key=lambda it: int(read(it, "stat").split()[21]))

    def kill(self, rank, life):
        send([self.life(rank, life)[0]], signal.SIGKILL)

    def finish(self):
        (self.folder / "stop").touch()
        code, log = finish(self.folder, self.launcher)
        assert code == 0, log
        until(lambda: not self.standbys())
        return log


def read(pid, name):
    return Path(f"/proc/{pid}/{name}").read_text()


@pytest.fixture
def job(tmp_path):
    made = []
    yield lambda *words, **options: made.append(Job(tmp_path, *words, **options)) or made[-1]
    for it in made:
        it.launcher.kill()
        it.launcher.wait()
        send(having("environ", it.mark), signal.SIGKILL)


@pytest.mark.parametrize("words", [["train.py", "", "é '\"\\"], ["-O", "-m", "train", "--x"]])
def test_a_standby_is_no_rank_until_it_takes_over_and_then_is_like_a_cold_one(job, words):
    job = job(*words)
    standby, ranks = job.first_standby(), {job.life(rank, 0)[0] for rank in (0, 1)}
    assert "numpy" in read(standby, "maps") and read(standby, "oom_score_adj") == "1000\n"
    for mark in (b"DRIFTSUM_RANK=", b"\0RANK=", b"DRIFTSUM_LIFELINE="):
        found = set(having("environ", job.mark, mark))
        assert ranks <= found and found.isdisjoint(job.standbys())
    assert set(having("cmdline", b"train")).isdisjoint(job.standbys())
    job.until(lambda: min(map(job.log().count, ["the helper runs", "the site runs"])) >= 2)
    assert job.log().count("the helper runs") == job.log().count("the site runs") == 2

    job.kill(0, 0)
    (pid, _, warm), cold = job.life(0, 1), job.life(0, 0)[2]
    assert pid == standby
    assert warm == ast.literal_eval(re.sub("(RESTARTS|RESTART_COUNT)=0", r"\1=1", repr(cold)))
    log = job.finish()
    assert log.count("[0] the helper runs") == log.count("[0] the site runs") == 2
    assert "rank 0: died of SIGKILL, then finished" in log


def test_a_rank_that_keeps_failing_backs_off_and_its_tracebacks_are_alike(job):
    job = job("train.py")
    standby = job.first_standby()
    for life in (1, 2, 3):
        (job.folder / f"fail-0-{life}").touch()
    job.kill(0, 0)
    pids, times, _ = zip(*(job.life(0, life) for life in (1, 2, 3, 4)), strict=True)
    assert pids[0] == standby
    assert all(later - earlier >= 1 for earlier, later in itertools.pairwise(times))
    lines = "\n".join(it for it in job.finish().splitlines() if it.startswith("[0]"))
    if sys.version_info < (3, 11):  # It has no way to leave the standby's own frame out.
        lines = re.sub(r'.*File "<stdin>".*\n', "", lines)
    tracebacks = re.findall(r"(?s)Traceback.*?KeyError: 'on purpose'", lines)
    assert len(tracebacks) == 3 and len(set(tracebacks)) == 1


@pytest.mark.parametrize("fault", ["edit", "new module", "kill"])
def test_a_rank_starts_cold_if_its_standby_is_outdated_or_dead(job, fault):
    job = job("train.py")
    standby = job.first_standby()
    if fault == "kill":
        send([standby], signal.SIGKILL)
    elif fault == "edit":
        (job.folder / "own/constants.py").write_text("import os; os.environ['LATER'] = '1'")
    else:
        (job.folder / "signal.py").write_text(Path(signal.__file__).read_text())
    job.kill(0, 0)
    assert job.life(0, 1)[0] != standby
    assert "rank 0: died of SIGKILL, then finished" in job.finish()


def test_standbys_end_with_a_launcher_that_is_killed(job):
    job = job("train.py")
    job.first_standby()
    job.launcher.kill()
    until(lambda: not having("environ", job.mark))
    assert not list(job.folder.glob("life-?-1"))


def test_a_wrapper_has_no_standby_since_it_may_read_the_rank(job, tmp_path):
    (wrapper := tmp_path / "python").write_text(
        f'#!/bin/sh\necho "wraps $RANK"\nexec {sys.executable} "$@"\n'
    )
    wrapper.chmod(0o755)
    job = job("train.py", python=wrapper)
    job.life(0, 0), job.life(1, 0)
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        assert not job.standbys()
        time.sleep(0.1)
    job.finish()


def test_a_standby_never_runs_a_file_of_the_programs_that_a_package_imports(job, tmp_path):
    # The standard library's `fractions` imports `decimal`.
    (tmp_path / "decimal.py").write_text("open('ran', 'a').write('x')\nfrom _decimal import *")
    job = job("train.py", script="import fractions\n" + SCRIPT)
    job.until(lambda: "a standby can't be kept" in job.log())
    assert "a package imports decimal" in job.finish()
    assert (tmp_path / "ran").read_text() == "xx"


@pytest.mark.skipif(
    subprocess.run([*UNSHARE, "true"], capture_output=True).returncode != 0,
    reason="cannot make namespaces",
)
def test_standbys_give_way_when_memory_is_short(job, tmp_path):
    (memory := tmp_path / "meminfo").write_text("MemAvailable: 99000000 kB\n")
    prefix = [*UNSHARE, "sh", "-c", 'mount --bind meminfo /proc/meminfo && exec "$@"', "sh"]
    job = job("train.py", prefix=prefix)
    job.first_standby()
    with memory.open("r+") as file:
        file.write("MemAvailable: 00040000 kB\n")
    job.until(lambda: not job.standbys())
    with memory.open("r+") as file:
        file.write("MemAvailable: 99000000 kB\n")
    job.kill(0, 0)
    job.life(0, 1)
    assert "memory is short, so rank 1 does without its standby" in job.finish()


@pytest.mark.parametrize("variable", [[], ["TORCHDYNAMO_VERBOSE"]])
def test_later_imports_are_done_ahead_unless_the_script_sets_a_variable_first(job, variable):
    job = job("train.py", *variable, script=TORCH)
    standby = job.first_standby()
    job.kill(0, 0)
    assert job.life(0, 1) == [standby, not variable, bool(variable)]
    job.until(lambda: "rank 0 joined" in job.log())

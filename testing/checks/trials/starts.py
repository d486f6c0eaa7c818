"""Starts with rival settings, with mistakes, and under other launchers.

    python -m testing.checks.trials.starts FOLDER SEED

It needs torchrun and Open MPI's mpirun. Slurm and MPICH are only imitated, by their variables.
"""

from __future__ import annotations

import functools
import os
import re
import shutil
import sys
import time
from collections.abc import Callable
from datetime import datetime
from pathlib import Path
from signal import SIGKILL

import driftsum
from testing.checks.faults.cluster import send
from testing.checks.trials import callers, stories, trial
from testing.checks.trials.stepper import Stepper
from testing.checks.trials.stories import ALLOWANCE, DRIFTSUM

HOSTS, STEPS = 4, 20
LAUNCHERS = {
    "torchrun": ("RANK", "WORLD_SIZE"),
    "Open MPI": ("OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE"),
    "Slurm": ("SLURM_PROCID", "SLURM_STEP_NUM_TASKS"),
    "MPICH": ("PMI_RANK", "PMI_SIZE"),
}
# Variables, and what the error must name.
MISTAKES = [
    ({"DRIFTSUM_PATIENCE": "soon"}, "patience"),
    ({"DRIFTSUM_TIMEOUT": "-1s"}, "timeout"),
    ({"DRIFTSUM_MAX_MISSING": "-1"}, "max_missing"),
    ({"DRIFTSUM_RANK": str(HOSTS)}, "rank"),
    ({"DRIFTSUM_WORLD_SIZE": "four"}, "world_size"),
    ({"DRIFTSUM_REPLICA_SIZE": "3"}, "replica"),
    ({"DRIFTSUM_PORT": "70000"}, "port"),
    ({"DRIFTSUM_SEEDS": "10.77.0.1:port"}, "seed"),
    ({"DRIFTSUM_NICS": "nosuch"}, "nosuch"),
    ({"DRIFTSUM_ENCRYPT": "perhaps"}, "encrypt"),
    ({"DRIFTSUM_TRANSPORT": "pigeon"}, "transport"),
    ({"DRIFTSUM_JOB": "\udcff"}, "job"),
    ({"DRIFTSUM_MAX_MISING": "1"}, "max_missing"),
    ({"DRIFTSUM_ENCRYPT": "1", "DRIFTSUM_TRANSPORT": "rdma"}, "encrypt"),
]


def draw(seed: int) -> dict:
    layout = [[rank] for rank in range(HOSTS)]
    return {"layout": layout, "rails": 1, "max_missing": 1, "transactional": False}


def note_the_error(note: Callable, **settings) -> None:
    began = time.time()
    try:
        driftsum.init(**settings)
        note("ended", name="none", text="", began=began)
    except driftsum.Error as error:
        note("ended", name=type(error).__name__, text=str(error), began=began)


def take_steps(note: Callable, is_done: Callable, **settings) -> None:
    it = Stepper(note, 1000, **settings)
    note("joined", place=[it.comm.rank, it.comm.world_size], step=it.comm.step, pid=os.getpid())
    while not is_done(it.comm.step):
        it.step(it.comm, it.comm.step)
        time.sleep(0.05)


def rank_main(job: dict, note: Callable) -> None:
    note, rank = stories.in_story(note), int(os.environ["DRIFTSUM_RANK"])
    if job["story"] == "mistake":
        os.environ.update({"DRIFTSUM_TIMEOUT": "5s"} | MISTAKES[job["mistake"]][0])
        return note_the_error(note)
    if job["story"] == "absence":
        os.dup2(os.open(f"{job['log']}-{rank}", os.O_WRONLY | os.O_CREAT), 2)
        return note_the_error(note, timeout=5 + ALLOWANCE + 1)
    # The layers that must lose say that this is another rank, of a larger job.
    true, false = (rank, HOSTS), ((rank + 1) % HOSTS, HOSTS + 1)
    own = ("DRIFTSUM_RANK", "DRIFTSUM_WORLD_SIZE")
    for name in own:
        del os.environ[name]
    layers = {"launcher": LAUNCHERS[job["launcher"]], "variable": own, "program": ()}
    for layer, names in layers.items():
        values = true if layer == job["winner"] else false
        os.environ.update(zip(names, map(str, values), strict=False))
        if layer == job["winner"]:
            break
    settings = {}
    if job["winner"] == "program":
        os.environ["DRIFTSUM_MAX_MISSING"] = "0"
        settings = {"rank": rank, "world_size": HOSTS, "max_missing": 1}
    take_steps(note, lambda step: False, **settings)


def be_launched(folder: str) -> None:
    note = functools.partial(stories.launched_note(folder), launch=os.environ.get("LAUNCH"))
    if "MUST_FAIL" in os.environ:
        return note_the_error(note, timeout=20)
    note("born")
    sign = os.environ.get("UNTIL")
    try:
        take_steps(note, lambda step: os.path.exists(sign) if sign else step >= STEPS)
    except driftsum.ConfigError as error:
        note("refused", text=str(error))
        time.sleep(stories.LIMIT_SECONDS)  # Otherwise torchrun ends the other worker too.


class Starts(stories.Stories):
    def plan(self) -> list[tuple]:
        plan = [(self.rivals, "launcher", launcher) for launcher in LAUNCHERS]
        plan += [(self.rivals, it, self.rng.choice([*LAUNCHERS])) for it in ("variable", "program")]
        plan += [(self.mistake, at) for at in range(len(MISTAKES))]
        plan += [(self.absence,), (self.other_counts,), (self.mpirun,)]
        return [*plan, (self.survivor, False), (self.survivor, True)]

    def rivals(self, winner: str, launcher: str) -> None:
        """Then a rank is killed, and the others must go on, as the winning `max_missing` allows."""
        self.job |= {"winner": winner, "launcher": launcher}
        self.env["DRIFTSUM_JOB"] = f"job {self.number}"
        for host, ranks in enumerate(self.layout):
            self.start(host, ranks)
        joined = self.await_notes("joined", HOSTS)
        self.saw("places", [[it["rank"], *it["place"]] for it in joined])
        self.await_notes("result", HOSTS)
        self.harm("kill_host", [victim := self.rng.randrange(HOSTS)])
        self.machines[victim].kill_all()
        self.await_notes("result", HOSTS, whole=False)

    def mistake(self, at: int) -> None:
        self.job["mistake"] = at
        self.start(0, [0])
        for it in self.await_notes("ended", 1):
            self.saw("mistake", [at, it["name"], it["text"]])

    def absence(self) -> None:
        """The last rank never comes."""
        self.job["log"] = str(self.folder / "log")
        for host in range(HOSTS - 1):
            self.start(host, [host])
        for it in self.await_notes("ended", HOSTS - 1):
            line = Path(f"{self.job['log']}-{it['rank']}").read_text().partition("\n")[0]
            stamp = line.partition(" ")[0].replace("Z", "+00:00") or "2000-01-01"
            self.saw("notice", [datetime.fromisoformat(stamp).timestamp() - it["began"], line])

    def other_counts(self) -> None:
        counts = self.rng.sample([2, 2, 3], 3)
        flags = [DRIFTSUM, "run", "--hostfile", self.hostfile(len(counts))]
        launchers = [
            self.launch(host, [*flags, f"-n{count}", "--"], MUST_FAIL="1", DRIFTSUM_JOB="counts")
            for host, count in enumerate(counts)
        ]
        stories.exit_codes(launchers)
        self.saw("other counts", [it["name"] for it in self.notes("ended")])

    def mpirun(self) -> None:
        flags = ["--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", str(HOSTS)]
        launcher = self.launch(0, ["mpirun", *flags], TMPDIR=str(self.folder))
        self.saw("codes", stories.exit_codes([launcher]))
        self.saw("places", [[it["rank"], *it["place"]] for it in self.notes("joined")])

    def survivor(self, is_named: bool) -> None:
        """All workers but the last outlive their torchrun, and the same command is run again."""
        torchrun = shutil.which("torchrun", path=Path(sys.executable).parent) or "torchrun"
        # Without a fixed port, each launch has a name of its own anyway.
        command = [torchrun, f"--nproc-per-node={HOSTS}", "--master-port=29500", "--no-python"]
        sign, name = (
            self.folder / f"sign-{self.number}",
            {"DRIFTSUM_JOB": "one"} if is_named else {},
        )
        first = self.launch(0, command, LAUNCH="first", UNTIL=str(sign), **name)
        joined = self.await_notes("joined", HOSTS)
        self.saw("places", [[it["rank"], *it["place"]] for it in joined])
        self.await_notes("result", HOSTS, key=STEPS // 2)
        self.harm("kill_ranks", [0], [HOSTS - 1])
        send([first.pid, *(it["pid"] for it in joined if it["rank"] == HOSTS - 1)], SIGKILL)
        self.await_notes("result", 1, whole=False)
        if is_named:
            self.launch(0, command, LAUNCH="first", UNTIL=str(sign), **name)
            late = [it for it in self.await_notes("joined", HOSTS + 1) if it not in joined]
            return self.saw("joined by name", [it["rank"] for it in late if it["step"]])
        second = self.launch(0, command, LAUNCH="second")
        self.await_notes("born", HOSTS, launch="second")
        time.sleep(3)
        early = self.notes("joined", launch="second")
        sign.touch()
        self.saw("codes", stories.exit_codes([second]))
        steps = [it["step"] for it in self.notes("joined", launch="second")]
        return self.saw("second torchrun", [len(early), steps])


JOB = Starts
EXPECTED = {
    "places": lambda places: sorted(places) == [[rank, rank, HOSTS] for rank in range(HOSTS)],
    "mistake": lambda it: it[1] == "ConfigError" and MISTAKES[it[0]][1] in it[2].lower(),
    "notice": lambda it: 5 <= it[0] <= 5 + ALLOWANCE and re.search(rf"ranks? {HOSTS - 1}\b", it[1]),
    "other counts": lambda names: names == ["Mismatch"] * 7,
    "codes": lambda codes: codes == [0],
    "second torchrun": lambda it: it == [0, [0] * HOSTS],
    "joined by name": lambda ranks: ranks == [HOSTS - 1],
}
violations = functools.partial(stories.violations, EXPECTED)
FORGERIES = [
    *callers.FORGERIES,
    ("drew", "launch", lambda _: "another"),
    ("places", "value", lambda places: [[0, 1, HOSTS], *places[1:]]),
    ("mistake", "value", lambda it: [it[0], "Timeout", it[2]]),
    ("mistake", "value", lambda it: [*it[:2], "something is wrong"]),
    ("notice", "value", lambda it: [60, it[1]]),
    ("notice", "value", lambda it: [it[0], "still starting"]),
    ("other counts", "value", lambda names: ["Timeout", *names[1:]]),
    ("codes", "value", lambda _: [1]),
    ("second torchrun", "value", lambda it: [1, it[1]]),
    ("second torchrun", "value", lambda it: [0, [*it[1][1:], 7]]),
    ("joined by name", "value", lambda _: []),
]

if __name__ == "__main__":
    if sys.argv[1:2] == ["rank"]:
        be_launched(sys.argv[2])
    else:
        sys.exit(trial.main("testing.checks.trials.starts"))

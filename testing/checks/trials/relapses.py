"""Ranks that fail more often than `--max-restarts`, and hosts that die.

    python -m testing.checks.trials.relapses FOLDER SEED

Four hosts run two replicas under `driftsum run --restart`. A fifth is a spare in the last story.
"""

from __future__ import annotations

import functools
import os
import sys
import threading
import time
from pathlib import Path
from signal import SIGKILL

from testing.checks.trials import callers, stories, trial
from testing.checks.trials.stepper import Stepper
from testing.checks.trials.stories import ALLOWANCE, DRIFTSUM

WORLD, MAX_RESTARTS, FAILURES = 4, 2, 5
DECAY, HOST_TIMEOUT, PORT = 3, 4, 14700


def draw(seed: int) -> dict:
    layout = [[host] for host in range(WORLD + 1)]
    return {"layout": layout, "rails": 1, "max_missing": 2, "transactional": True}


def be_launched(folder: str) -> None:
    """Trains until the sign to end. The victim fails a while after each start, once told to."""
    note, signs = stories.launched_note(folder), Path(folder, f"signs-{os.environ['STORY']}")
    note("born", host=int(os.environ["HOST"]))
    it = Stepper(note, 1000, replica_size=2, timeout=60)

    def relapse() -> None:
        while not (signs / "fail").exists():
            time.sleep(0.05)
        time.sleep(float(os.environ["LIFE"]))
        note("failing")
        os.kill(os.getpid(), SIGKILL)

    lives = int(os.environ.get("DRIFTSUM_RESTARTS", 0))
    if it.comm.rank == int(os.environ.get("VICTIM", -1)) and lives < FAILURES:
        threading.Thread(target=relapse, daemon=True).start()
    while not (signs / "end").exists() or it.comm.committed < int((signs / "end").read_text()):
        it.attempt()
        time.sleep(0.05)


class Relapses(stories.Stories):
    def plan(self) -> list[tuple]:
        kinds = [self.rare_failures, self.frequent_failures, self.lost_partner, self.takeover]
        return [(kind, self.rng.randrange(WORLD)) for kind in kinds]

    def begin(self, *flags: str, hosts: int = WORLD, **variables: str) -> list:
        self.signs = self.folder / f"signs-{self.number}"
        self.signs.mkdir()
        self.env |= {"TMPDIR": str(self.folder), "DRIFTSUM_PORT": str(PORT)} | variables
        self.env["DRIFTSUM_JOB"] = f"job {self.number}"
        self.command = [DRIFTSUM, "run", "-n1", "--hostfile", self.hostfile(hosts), "--restart"]
        self.command += [f"--max-restarts={MAX_RESTARTS}", f"--host-timeout={HOST_TIMEOUT}s"]
        self.command += [*flags, "--"]
        launchers = [self.launch_on(host) for host in range(hosts)]
        self.await_whole()
        return launchers

    def launch_on(self, host: int):
        return self.launch(host, self.command, HOST=str(host))

    def await_whole(self) -> None:
        since = time.time()
        self.wait_until(lambda: any(it["at"] > since for it in self.notes("result", whole=True)))

    def finish(self, launchers: list) -> list:
        last = max(it["key"] for it in self.notes("result")) + 40
        (self.signs / "next").write_text(str(last))
        (self.signs / "next").rename(self.signs / "end")
        return stories.exit_codes(launchers)

    def outlive_the_failures(self, victim: int) -> None:
        (self.signs / "fail").touch()
        self.await_notes("born", 1 + FAILURES, rank=victim)

    def rare_failures(self, victim: int) -> None:
        launchers = self.begin(f"--restart-decay={DECAY}s", VICTIM=str(victim), LIFE=str(DECAY))
        self.outlive_the_failures(victim)
        self.await_whole()
        self.saw("forgiven", [len(self.notes("failing")), self.finish(launchers)])

    def frequent_failures(self, victim: int) -> None:
        """Without a decay, and with all hosts there, the limit holds."""
        self.begin(VICTIM=str(victim), LIFE="0.5")
        (self.signs / "fail").touch()
        self.await_notes("failing", 1 + MAX_RESTARTS)
        time.sleep(1 + ALLOWANCE)
        self.saw("lives", len(self.notes("born", rank=victim)))

    def lost_partner(self, victim: int) -> None:
        launchers = self.begin(VICTIM=str(victim), LIFE="0.5")
        self.harm("kill_host", [partner := victim ^ 1])
        self.machines[partner].kill_all()
        time.sleep(HOST_TIMEOUT + 1)
        self.outlive_the_failures(victim)
        launchers[partner] = self.launch_on(partner)
        self.await_whole()
        self.saw("forgiven", [len(self.notes("failing")), self.finish(launchers)])

    def takeover(self, victim: int) -> None:
        """A spare leaves live hosts alone, and replaces a dead one."""
        launchers = self.begin("--spares=1", hosts=WORLD + 1)
        time.sleep(3 * HOST_TIMEOUT)
        self.saw("born beside a spare", sorted(it["host"] for it in self.notes("born")))
        killed = self.harm("kill_host", [victim])
        self.machines[victim].kill_all()
        del launchers[victim]
        for it in self.await_notes("born", 1, host=WORLD):
            self.saw("takeover", it["at"] - killed)
        self.await_whole()
        self.saw("codes beside a spare", self.finish(launchers))


JOB = Relapses
EXPECTED = {
    "forgiven": lambda it: it == [FAILURES, [0] * WORLD],
    "lives": lambda lives: lives == 1 + MAX_RESTARTS,
    "born beside a spare": lambda hosts: hosts == list(range(WORLD)),
    # The spare's rank must start.
    "takeover": lambda seconds: seconds <= HOST_TIMEOUT + 2 + ALLOWANCE,
    "codes beside a spare": lambda codes: codes == [0] * WORLD,
}
violations = functools.partial(stories.violations, EXPECTED)
FORGERIES = [
    *callers.FORGERIES,
    ("forgiven", "value", lambda it: [1 + MAX_RESTARTS, it[1]]),
    ("forgiven", "value", lambda it: [it[0], [1, *it[1][1:]]]),
    ("lives", "value", lambda lives: lives + 1),
    ("born beside a spare", "value", lambda hosts: [*hosts, WORLD]),
    ("takeover", "value", lambda _: 60),
    ("codes beside a spare", "value", lambda codes: [1, *codes[1:]]),
]

if __name__ == "__main__":
    if sys.argv[1:2] == ["rank"]:
        be_launched(sys.argv[2])
    else:
        sys.exit(trial.main("testing.checks.trials.relapses"))

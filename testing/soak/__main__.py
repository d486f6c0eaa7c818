"""Trains under `driftsum run` with a fault each minute, and checks the weights against a replay.

    python -m testing.soak FOLDER                                    # an hour
    python -m testing.soak FOLDER --faults 11 --gap 5 --host-timeout 4   # each kind once

Six hosts of two ranks hold three replicas, and two more are spares. Each is a network namespace.
Halfway through, every copy of a shard is killed. Nothing helps the job, except that a dead host
boots again once a spare has its place. It needs NumPy, `ip`, `tc` and user namespaces.
"""

import argparse
import itertools
import json
import os
import random
import secrets
import statistics
import sys
import time
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from . import model
from .hosts import Host, make_switches, send

SANDBOX = ["unshare", "--map-root-user", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"]
PLACES, SPARES, RANKS_A_HOST = 6, 2, 2
KINDS = [
    *("kill_rank", "kill_agent", "kill_host", "power_off", "drain"),
    *("short_pause", "long_pause", "short_cut", "long_cut", "slow_nic"),
]
LIMIT_S = 300


class Soak:
    def __init__(self, folder, gap, host_timeout, seed):
        self.folder, self.host_timeout, self.random = folder, host_timeout, random.Random(seed)
        self.rows, self._unread = [], ""
        (folder / "commits").touch()
        self._commits = (folder / "commits").open()
        os.environ.update(DRIFTSUM_TOKEN=secrets.token_hex(16), OMP_NUM_THREADS="1")
        os.environ.update(DRIFTSUM_JOB="soak")
        os.environ.update(DRIFTSUM_PATIENCE=str(host_timeout / 2), TMPDIR=str(folder))
        command = ["driftsum", "run", f"-n{RANKS_A_HOST}", "--hostfile", folder / "hosts"]
        command += [f"--spares={SPARES}", "--restart-job", f"--host-timeout={host_timeout}s", "--"]
        # A checkpoint for every five faults.
        command += [sys.executable, model.__file__, folder, str(int(5 * gap / model.ITERATION_S))]
        make_switches()
        self.hosts = [Host(number, command, folder) for number in range(PLACES + SPARES)]
        (folder / "hosts").write_text("".join(f"{host.address}\n" for host in self.hosts))
        for host in self.hosts:
            host.boot()

    def read(self):
        *lines, self._unread = (self._unread + self._commits.read()).split("\n")
        self.rows += map(json.loads, lines)

    def await_whole(self):
        """Waits until every rank has committed three more times, and returns the first time."""
        self.read()
        seen, deadline = len(self.rows), time.time() + LIMIT_S
        while time.time() < deadline:
            time.sleep(0.2)
            self.read()
            times = [[] for _ in range(PLACES * RANKS_A_HOST)]
            for row in self.rows[seen:]:
                if len(row.get("replicas", ())) == model.REPLICAS:
                    times[row["rank"]].append(row["time"])
            if all(len(it) >= 3 for it in times):
                return max(it[-3] for it in times)
        sys.exit(f"the job was not whole after {LIMIT_S} s. The hosts' logs are in {self.folder}")

    def has_a_place_moved(self):
        places = [{rank // RANKS_A_HOST for rank in host.ranks()} for host in self.hosts[:PLACES]]
        return places != [{place} for place in range(PLACES)]

    def inject(self, kind):
        """Returns the victim's number, and when the job was whole again."""
        host = self.random.choice([host for host in self.hosts if host.ranks()])
        began, pids, undo = time.time(), host.processes(), []
        if kind == "kill_rank":
            send([self.random.choice(sorted(host.ranks().values()))], SIGKILL)
        elif kind == "kill_agent":
            send(host.agents(), SIGKILL)
        elif kind == "lose_every_copy":
            ranks = [it for host in self.hosts for it in host.ranks().items()]
            send([pid for rank, pid in ranks if rank % model.SHARDS == 0], SIGKILL)
        elif kind in ("kill_host", "power_off", "drain"):
            host.plug(kind != "power_off")
            send(*([host.launcher.pid], SIGTERM) if kind == "drain" else (pids, SIGKILL))
            undo = [lambda: host.reboot(has_news=self.has_a_place_moved())]
        elif kind.endswith("pause"):
            send(pids, SIGSTOP)
            undo = [lambda: send(pids, SIGCONT)]
        elif kind.endswith("cut"):
            host.plug(False)
            undo = [lambda: host.plug(True)]
        else:
            host.slow_a_nic(True)
            undo = [lambda: host.slow_a_nic(False)]

        # A short fault only gets the host dropped. A long one lasts until a spare has its place.
        whole_at = None if kind.startswith("short") else self.await_whole()
        lasts = self.host_timeout * (1.5 if whole_at else 0.7) if undo else 0
        time.sleep(max(0, began + lasts - time.time()))
        for action in undo:
            action()
        # A host that returns must not disturb the job.
        whole_again_at = self.await_whole()
        return host.number, whole_at or whole_again_at

    def finish(self):
        (self.folder / "stop").touch()
        codes = [host.launcher.wait(LIMIT_S) for host in self.hosts]
        assert not any(codes), f"the launchers exited with {codes}"
        self.read()


def report(rows, waits):
    history = model.replay(rows)
    commits = [row for row in rows if "step" in row]
    times = sorted({(row["run"], row["step"]): row["time"] for row in commits}.values())
    gaps = [later - earlier for earlier, later in itertools.pairwise(times)]
    usual, seconds = statistics.median(gaps), times[-1] - times[0]
    share = (len(history) - 1) * usual / seconds
    present = statistics.mean(map(len, history)) / model.REPLICAS
    print(f"\n{'fault':16} count  seconds until every rank commits again: median, worst")
    for kind, its in sorted(waits.items()):
        print(f"{kind:16} {len(its):5}  {statistics.median(its):5.1f} {max(its):5.1f}")
    print(f"\n{len(commits)} commits by ranks, and the weights after each equal the replay's")
    print(f"{len(history)} iterations of {usual:.3f} s in {seconds:.0f} s")
    print(f"longest gap between commits: {max(gaps):.1f} s")
    print(f"whole restarts: {commits[-1]['run']}; iterations lost: {len(times) - len(history)}")
    print(
        f"time spent training: {share:.1%}; counting absent replicas as idle: {share * present:.1%}"
    )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("folder", type=Path, help="a new folder, for logs and checkpoints")
    parser.add_argument("--faults", type=int, default=60)
    parser.add_argument("--gap", type=float, default=60, help="seconds from one fault to the next")
    parser.add_argument("--host-timeout", type=int, default=20, help="seconds; twice the patience")
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    if os.getpid() != 1:
        os.execvp("unshare", [*SANDBOX, *sys.orig_argv])

    args.folder.mkdir()
    soak = Soak(args.folder.resolve(), args.gap, args.host_timeout, args.seed)
    rounds = (soak.random.sample(KINDS, len(KINDS)) for _ in range(args.faults))
    kinds = list(itertools.chain(*rounds))[: args.faults - 1]
    kinds.insert(len(kinds) // 2, "lose_every_copy")
    began, waits = soak.await_whole(), {}
    for number, kind in enumerate(kinds):
        time.sleep(max(0, began + (number + 0.25) * args.gap - time.time()))
        injected_at = time.time()
        victim, whole_at = soak.inject(kind)
        waits.setdefault(kind, []).append(wait := whole_at - injected_at)
        print(
            f"{injected_at - began:6.0f} s: {kind}, host {victim}; whole after {wait:.1f} s",
            flush=True,
        )
    time.sleep(max(0, began + args.faults * args.gap - time.time()))
    soak.finish()
    report(soak.rows, waits)


main()

"""Runs any seed of the check on a rougher network, and with the default choice of NICs.

    python -m testing.checks.trials.terrain FOLDER SEED [--rack-size 4] [--hosts 16]

Every host also has a bridge that it must not use, and a NIC that leads nowhere. Each rack hangs on
an uplink for each rail. Beside the seed's own faults, uplinks keep falling to a tenth of their
speed and connections keep being reset. Neither entitles the job to drop anybody.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import os
import random
import subprocess
import sys
import threading
import time
from pathlib import Path

from testing.checks.__main__ import JOBS, judge
from testing.checks.faults.cluster import ISOLATE, Machine, batch
from testing.checks.faults.job import Job, draw_job

UPLINK_MBIT = 1000
RESETS = "tcp flags & syn == 0 numgen random mod 100 < 5 reject with tcp reset"


class Terrain(Job):
    def __init__(self, folder: Path, job: dict):
        super().__init__(folder, job)
        del self.env["DRIFTSUM_NICS"]
        self.wired: set[Machine] = set()
        self.racks: list[int] = []
        self.weather = random.Random(f"weather {job['seed']}")
        threading.Thread(target=self.keep_harming, daemon=True).start()

    def start(self, host: int, ranks: list[int]) -> None:
        if (machine := self.machines[host]) not in self.wired:
            self.wired.add(machine)
            self.add_decoys(machine)
            if self.rack_size:
                self.plug_in(machine, machine.number // self.rack_size)
        super().start(host, ranks)

    def add_decoys(self, machine: Machine) -> None:
        lines = ["link add docker0 up type bridge", "addr add 172.17.0.1/16 dev docker0"]
        lines += ["link add eno1 up type veth peer name nowhere", "link set nowhere up"]
        lines += [
            f"addr add 192.168.{machine.number // 250}.{machine.number % 250 + 1}/16 dev eno1"
        ]
        batch([*machine._enter, "ip", "-batch", "-"], lines)

    def plug_in(self, machine: Machine, rack: int) -> None:
        lines = []
        for rail, port in enumerate(machine._ports):
            name = f"{rack}r{rail}"
            if rack not in self.racks:
                lines += [
                    f"link add rack{name} up type bridge",
                    f"link add up{name} type veth peer name down{name}",
                    f"link set up{name} master rack{name} up",
                    f"link set down{name} master switch{rail} up",
                ]
            lines.append(f"link set {port} master rack{name}")
        batch(["ip", "-batch", "-"], lines)
        if rack not in self.racks:
            self.racks.append(rack)

    def shape_uplink(self, rack: int, mbit: int) -> None:
        shape = f"root tbf rate {mbit}mbit burst 128k latency 50ms"
        ends = [f"{end}{rack}r{rail}" for end in ("up", "down") for rail in range(self.rails)]
        batch(["tc", "-batch", "-"], [f"qdisc replace dev {end} {shape}" for end in ends])

    def keep_harming(self) -> None:
        rng = self.weather
        while True:
            slow = rng.choice(self.racks or [None])
            for rack in list(self.racks):
                self.shape_uplink(rack, UPLINK_MBIT // (10 if rack == slow else 1))
            self.log("weather", slow_rack=slow)
            for _ in range(rng.randint(1, 4)):
                time.sleep(rng.uniform(0.3, 1.5))
                machine = rng.choice(self.machines)
                # The machine may be scrapped at any moment.
                with contextlib.suppress(subprocess.CalledProcessError):
                    machine.filter("weather", RESETS)
                    time.sleep(0.05)
                    machine.filter("weather", None)


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="python -m testing.checks.trials.terrain", description=__doc__
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("seed", type=int)
    parser.add_argument("--seconds", type=float, default=40)
    parser.add_argument("--rack-size", type=int, default=0)
    parser.add_argument("--hosts", type=int, help="for seeds 10xx and 11xx: so many, of one rank")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    folder = options.folder.resolve() / f"terrain-{options.seed}"
    draw, kind = JOBS.get(options.seed // 100, (lambda seed: draw_job(seed, 24), Job))
    job = draw(options.seed) | {"rack_size": options.rack_size}
    if hosts := options.hosts:
        job["layout"], job["mbit"] = [[rank] for rank in range(hosts)], [job["mbit"][0]] * hosts
        job["max_bytes"] = min(job["max_bytes"], 4 << 20)
    if options.inside and os.getpid() == 1:
        type("RoughJob", (Terrain, kind), {})(folder, job).run(options.seconds)
        return 0
    folder.mkdir(parents=True)
    (folder / "job.json").write_text(json.dumps(job))
    command = [
        *ISOLATE,
        sys.executable,
        "-m",
        "testing.checks.trials.terrain",
        *sys.argv[1:],
        "--inside",
    ]
    with (folder / "output.txt").open("w") as output:
        subprocess.run(command, stdout=output, stderr=output, check=True)
    return not judge(folder)


if __name__ == "__main__":
    sys.exit(main())

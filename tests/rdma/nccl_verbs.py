"""The plugin for NCCL, wrapping NCCL's own verbs transport, on two emulated hosts: `./x verbs`.

The ring checks every element. With -s, each call's milliseconds are shown. FAULTS=N makes more.
"""

import os
import random
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
from guests import MANAGEMENT, RAILS, ROOT, Guest, switch, until

sys.path.insert(0, str(ROOT))
from testing.nccl.ring import CALL, Log, build, part_of_nccl, shipped_plugin

MBIT = 10


@pytest.fixture(scope="module")
def guests(tmp_path_factory) -> Iterator[list[Guest]]:
    build(shared := tmp_path_factory.mktemp("guests"))
    guests = [Guest(host, shared) for host in range(2)]
    # A guest ends with the thread that has started it.
    with ThreadPoolExecutor(len(guests)) as threads:
        list(threads.map(Guest.boot, guests))
        yield guests


class Ring(Log):
    def __init__(self, guests: list[Guest], size: int) -> None:
        self.folder = guests[0].shared / str(size)
        self.folder.mkdir()
        variables = part_of_nccl("ncclNetIb") | {
            "DRIFTSUM_NCCL_INNER": "/run/shared/builtin.so",
            "NCCL_DEBUG": "WARN",
            "NCCL_IB_GID_INDEX": 1,
            "NCCL_IB_MERGE_NICS": 0,
            "NCCL_SOCKET_IFNAME": f"eth{MANAGEMENT}",
            "PLAINTCP_MBIT": MBIT,
        }
        folder = f"/run/shared/{size}"
        ring = " ".join(f"{name}={value}" for name, value in variables.items())
        ring += f" /run/shared/ring {shipped_plugin()} - 2 1 2 {size} {folder}"
        for guest in guests:
            guest.connect()
            for rail in RAILS:
                guest.shape(rail, MBIT)
            log = f"{folder}/log{guest.host}"
            guest.run(f"(set +e; RING_HOST={guest.host} {ring}; echo exit $?) >{log} 2>&1 &")

    def text(self) -> str:
        """Only the first host's calls are kept."""
        first, *others = [it.read_text() for it in sorted(self.folder.glob("log*"))] or [""]
        return first + "".join(CALL.sub("", it) for it in others)

    def is_running(self) -> bool:
        return "exit " not in self.text()

    def finish(self) -> None:
        # Both hosts must see the file before either makes the last call.
        (self.folder / "stop").write_text(f"{len(self.calls()) + 10:09}")
        until(lambda: self.text().count("exit ") == 2, "both hosts ended")
        assert self.text().count("exit 0") == 2, self.remarks()


@pytest.mark.parametrize("size", [4096, 400_000], ids=["copied", "large"])
def test_sums_are_right_while_nics_turn_slow_or_dead(guests, size):
    ring, rng = Ring(guests, size), random.Random(1)
    ring.make_calls(5)
    for fault in range(int(os.environ.get("FAULTS", 4))):
        guest, rail, is_dead = rng.choice(guests), rng.choice(RAILS), fault % 2
        before = len(ring.calls())
        if is_dead:
            switch(f"ip link set {guest.port(rail)} nomaster")
        else:
            guest.shape(rail, MBIT / 10)
        ring.make_calls(10)
        print("dead" if is_dead else "slow", *(round(it.ms) for it in ring.calls()[before - 2 :]))
        switch(f"ip link set {guest.port(rail)} master net{rail}")
        guest.shape(rail, MBIT)
        ring.until(lambda: not sum(-1 if it.is_well else 1 for it in ring.changes()))
        ring.make_calls(3)
    ring.finish()
    print(len(ring.calls()), "calls", ring.remarks())
    assert ring.changes()

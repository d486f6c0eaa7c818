"""Random faults that hit half of a job's hosts, or all agents, and leave a copy of each shard.

FAULT_SEEDS=200 runs that many, in place of the usual few.
"""

import os
import random
import signal
import time
from pathlib import Path

import pytest
from network import Network, on_a_network, send

FAULTS = 4
KINDS = ["power cut", "agents killed", "resets", "split", "pause", "hang", "ranks killed"]


def harm(net: Network, kind: str, rng: random.Random) -> None:
    hosts = {rank: host.number for host in net.hosts for rank in host.ranks()}
    # Ranks 0 and 2 hold one shard, and 1 and 3 the other.
    ranks = [rng.choice([0, 2]), rng.choice([1, 3])]
    victims, seconds = [hosts[rank] for rank in ranks], rng.uniform(0.2, 6)
    print(f"{time.time():.2f}: {kind}, hosts {victims} of {hosts}, for {seconds:.1f} s", flush=True)
    if kind == "power cut":
        net.cut_power(*victims)
        time.sleep(seconds)
        net.connect(*victims)
        net.launch(*victims)
    elif kind == "agents killed":
        chosen = rng.choice([net.hosts, [net.hosts[it] for it in victims]])
        send([pid for host in chosen for pid in host.agents()], signal.SIGKILL)
    elif kind == "resets":
        net.reset_connections(seconds, *victims)
    elif kind == "split":
        spares = [it.number for it in net.hosts if it.number not in hosts.values()]
        side = victims + rng.sample(spares, rng.randint(0, len(spares)))
        net.split_off(*side)
        time.sleep(seconds)
        net.connect(*side)
    elif kind == "pause":
        net.signal(signal.SIGSTOP, *victims)
        time.sleep(seconds)
        net.signal(signal.SIGCONT, *victims)
    elif kind == "hang":
        Path(f"hang {ranks[0]}").touch()
        time.sleep(1)
    else:
        for host in victims:
            net.signal_rank(signal.SIGKILL, host)


@pytest.mark.parametrize("seed", range(int(os.environ.get("FAULT_SEEDS", 4))))
@on_a_network
def test_no_more_is_lost_than_the_iteration_in_flight(net: Network, seed: int) -> None:
    rng = random.Random(seed)
    spares, max_missing = rng.randint(0, 3), rng.choice([0, 2])
    options = ("--restart-job", "--host-timeout=3s", "--hang-timeout=4s", f"--spares={spares}")
    settings = {"replica_size": 2, "max_missing": max_missing, "patience": 1}
    print(f"{spares} spares, and max_missing is {max_missing}", flush=True)
    net.build(4 + spares, *options, iterations=10**6, **settings)
    net.launch()
    net.reach(10)
    for kind in rng.choices(KINDS, k=FAULTS):
        harm(net, kind, rng)
        net.train()
        time.sleep(rng.uniform(1, 2))
        net.train()
    net.end_soon()
    net.judge(may_repeat=FAULTS)
    assert not any(it["run"] for it in net.events("commit")), "the job started again"

#!/usr/bin/env python3
"""While NCCL's own NIC works, a second NIC that leads nowhere must not stop its messages.

Two routed NICs, of which NCCL uses the first. The second silently drops all. No GPU is needed.
  slow:    the first falls to a tenth of its rate.
  healthy: nothing happens to it. It only moves less than a third of the speed that it reports.
--control leaves the second NIC well.
"""

import itertools
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _plugin import IS_HOST, Lab, Plugin, stream, verdict

SECONDS, MOST_STALL_S = 60, 6


def stalls(case):
    # A virtual NIC reports 10 Gbit/s.
    with Lab(2, 5000 if case == "slow" else 500) as lab:
        net = lab.network
        # As behind a router, no failure of ARP tells a sender that the path is dead.
        for host in 0, 1:
            net.run([f"ip -n host{host} link set rail1 address 2:0:0:0:0:{host}"])
        for host in 0, 1:
            net.run(
                [
                    f"ip -n host{1 - host} neighbour replace {net.address(host, 1)} lladdr "
                    f"2:0:0:0:0:{host} dev rail1"
                ]
            )
        if "--control" not in sys.argv:
            net.change(0, 1, "dead")
        lab.start()
        if not lab.wait(lab.rounds, 60):
            verdict(2, f"no message arrived: {lab.lines(1)[-1:]}")
        if case == "slow":
            net.change(0, 0, "slow")
        time.sleep(SECONDS)
        times = [*lab.rounds(), time.monotonic()]
        return [round(b - a, 1) for a, b in itertools.pairwise(times) if b - a > 1]


if IS_HOST:
    plugin = Plugin()
    stream([(plugin.sender if sys.argv[2] == "0" else plugin.receiver)("only", 0)])
else:
    with ThreadPoolExecutor() as pool:
        slow, healthy = pool.map(stalls, ["slow", "healthy"])
    text = (
        f"in {SECONDS} s, no message arrived for spells of {slow} s over a slow NIC, and of "
        f"{healthy} s over a healthy one"
    )
    verdict(
        int(max(slow + healthy, default=0) > MOST_STALL_S),
        f"{text}. None may last {MOST_STALL_S} s",
    )

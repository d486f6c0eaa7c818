#!/usr/bin/env python3
"""The manual says of the plugin: "If all NICs are dead, it waits."

A host's data NICs lose their link for 60 s, as when a switch restarts. Both ranks live, and reach
each other over the NIC for management. --control makes the outage last 3 s. No GPU is needed.
"""

import sys
import time

from _plugin import IS_HOST, Lab, Plugin, stream, verdict

NICS, OUTAGE_S = 8, 3 if "--control" in sys.argv else 60

if IS_HOST:
    plugin = Plugin()
    stream(
        [
            (plugin.sender if sys.argv[2] == "0" else plugin.receiver)(f"ring{nic}", nic)
            for nic in range(2)
        ]
    )
else:
    with Lab(NICS, 200) as lab:
        lab.start()
        if not lab.wait(lambda: len(lab.rounds()) > 20, 30):
            verdict(2, f"no message arrived: {lab.lines(1)[-1:]}")
        lab.network.run([f"ip link set rail{nic}h0 down" for nic in range(NICS)])
        began = time.monotonic()
        if lab.wait(lambda: any(it.poll() is not None for it in lab.hosts), OUTAGE_S):
            verdict(
                1,
                f"it was to wait, but gave NCCL an error after {time.monotonic() - began:.0f} s: "
                f"{lab.lines(1, 'driftsum')}",
            )
        lab.network.run([f"ip link set rail{nic}h0 up" for nic in range(NICS)])
        began, goal = time.monotonic(), len(lab.rounds()) + 20
        if not lab.wait(lambda: len(lab.rounds()) > goal, 80):
            verdict(1, f"no message has arrived 80 s after the outage: {lab.lines(1)[-1:]}")
        verdict(
            0,
            f"it waited for {OUTAGE_S} s, and went on {time.monotonic() - began:.0f} s after the "
            "outage",
        )

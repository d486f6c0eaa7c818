#!/usr/bin/env python3
"""Two hosts have a public address, in a network of their own, and `encrypt` is not set. A tap must
not find their data. With `encrypt` off it must. --control: `encrypt` is on.
"""

import os
import socket
import subprocess
import sys
import threading

from _ranks import CONTROL, IS_RANK, need, run, verdict

ADDRESS, SECRET = "203.0.113.1", b"a secret gradient"

if IS_RANK:
    import numpy as np

    import driftsum

    with driftsum.init() as comm:
        for _ in range(20):
            comm.broadcast(array := np.frombuffer(SECRET * 999, np.uint8) * (1 - comm.rank), 0)
            assert array.tobytes() == SECRET * 999
    sys.exit()

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--inside"])
LINKS = "ip link add eth0 type veth peer far; for it in lo eth0 far; do ip link set $it up; done"
subprocess.run(["sh", "-ec", f"{LINKS}; ip address add {ADDRESS}/24 dev eth0"], check=True)
tap, was_seen = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3)), threading.Event()


def listen():
    while SECRET not in tap.recv(1 << 17):
        pass
    was_seen.set()


def train(**settings):
    said = run("ab", nics="eth0", seeds=ADDRESS, compress="off", **settings)
    need(all(it["code"] == 0 for it in said), said)


threading.Thread(target=listen, daemon=True).start()
train(encrypt="on" if CONTROL else "")
if was_seen.wait(1):
    verdict(True, "the tap has read the data")
train(encrypt="off")
need(was_seen.wait(60), "the tap finds nothing even with `encrypt` off")
verdict(False, "the tap has read the data only with `encrypt` off")

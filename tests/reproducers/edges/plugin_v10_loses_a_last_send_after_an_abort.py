#!/usr/bin/env python3
"""A send that the plugin has reported as done must arrive, though its sender has ended in order.

As plugin_v10_loses_a_forked_workers_last_send.py, but the worker aborts another communicator before
it trains: it closes a connection on which a receive is posted. --control aborts nothing.
"""

import ctypes
import multiprocessing
import os
import sys
import time

from _plugin import IS_HOST, Lab, Plugin, until, verdict

FIGURES, LATE_S, LIMIT_S = bytes(range(256)) * 4, 8, 15


def rank():
    ctypes.CDLL(None).prctl(1, 9)  # It dies with its parent.
    plugin, sends = Plugin(10), sys.argv[2] == "0"
    connect = plugin.sender if sends else plugin.receiver
    rings, last = [connect(f"ring{nic}", nic) for nic in range(4)], connect("last", 0)
    if os.environ["ABORTS"]:
        aborted = (plugin.receiver if sends else plugin.sender)("aborted", 1)
        if sends:
            until(aborted.post)
        aborted.close()
    for _step in range(40):  # Training.
        for ring in rings * 2:
            until(lambda: ring.post(bytes(1 << 19)))  # noqa: B023
        until(lambda: None if [ring.test() for ring in rings if ring.requests] else True)
    time.sleep(0 if sends else LATE_S)
    print("posted", flush=True)
    until(lambda: last.post(FIGURES))
    print("done" if until(last.test) == FIGURES else "WRONG", flush=True)
    for end in *rings, last:
        end.close()


if IS_HOST:
    (worker := multiprocessing.get_context("fork").Process(target=rank)).start()
    worker.join()
    sys.exit(worker.exitcode)
else:
    os.environ["ABORTS"] = "" if "--control" in sys.argv else "1"
    with Lab(4, 500) as lab:
        lab.network.change(0, 0, "slow")
        lab.start()
        if not lab.wait(lambda: lab.lines(1, "posted"), 90):
            verdict(
                2,
                f"the ranks did not get as far as the last message: {lab.lines(0)[-1:]} "
                f"{lab.lines(1)[-1:]}",
            )
        lab.wait(lambda: lab.hosts[1].poll() is not None, LIMIT_S)
        if lab.lines(1, "done"):
            verdict(0, "the late rank got the message")
        sender = (
            f"the send was {'done' if lab.lines(0, 'done') else 'not done'} and its rank's exit "
            f"code {lab.hosts[0].poll()}"
        )
        receiver = (
            f"neither ended nor failed in {LIMIT_S} s"
            if lab.hosts[1].poll() is None
            else f"failed ({lab.lines(1)[-1]})"
        )
        verdict(1, f"{sender}, but the receive {receiver}. The message was due")

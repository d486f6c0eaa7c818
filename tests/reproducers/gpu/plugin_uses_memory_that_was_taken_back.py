#!/usr/bin/env python3
"""In an abort NCCL deregisters a buffer, frees it, and only then closes the connection. From the
first of those on, the plugin must neither write to that buffer nor send what is in it.

--control: the connection is closed at once.
"""

import contextlib
import os
import subprocess
import time

from _one_process import CONTROL, Plugin, verdict

SIZE = 16 << 20
subprocess.run(
    "tc qdisc add dev lo root tbf rate 40mbit burst 1m latency 1s", shell=True, check=True
)
os.environ["DRIFTSUM_NCCL_INNER"] = "tcp"
plugin, late, rooms = Plugin(), {}, []

for side in "receiver", "sender":
    sender, receiver = plugin.pair()
    rooms += (room := bytearray(SIZE)), (message := bytearray(b"\1" * SIZE))
    receiving, room_name = plugin.post("irecv", receiver, room)
    sending, message_name = plugin.post("isend", sender, message)
    while not room[0]:
        plugin.is_done(sending), plugin.is_done(receiving)
    end, name = (receiver, room_name) if side == "receiver" else (sender, message_name)
    plugin.call("deregister", end, name)
    if CONTROL:
        plugin.call(f"close_{side}", end)
    if side == "receiver":
        before = room.count(1)
        time.sleep(2)
        late["written"] = room.count(1) - before
    else:
        message[:] = b"\2" * SIZE
        with contextlib.suppress(OSError):
            while not plugin.is_done(receiving):
                time.sleep(0.01)
        late["sent"] = room.count(2)

verdict(any(late.values()), f"bytes after `deregMr` had returned: {late}")

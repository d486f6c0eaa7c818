#!/usr/bin/env python3
"""A rank starts three sums, each with a callback, and its short wait for the first runs out. The
wait for the last raises `ConfigError`, so it closes. That doesn't end the second call, whose answer
is held back, and waits for its callback until `timeout` (ten minutes). --control: no callbacks.
"""

import contextlib
import os
import threading
import time

from _ranks import CONTROL, IS_RANK, need, run, say, verdict

if not IS_RANK:
    said = run("ab", patience=2)
    need("closed" in said[0], said)
    verdict(not said[0]["closed"], f"close() had returned after 15 s: {said[0]['closed']}")

import numpy as np

import driftsum

comm = driftsum.init()
while comm.rank == 1 and not os.path.exists("has-waited"):
    time.sleep(0.02)
handles = [comm.all_reduce_async(np.ones(4)) for _ in range(3)]
for handle in () if CONTROL else handles:
    handle.add_done_callback(lambda _: None)
if comm.rank == 0:
    with contextlib.suppress(driftsum.Timeout):
        handles[0].wait(0.01)
open("has-waited", "w").close()
with contextlib.suppress(driftsum.ConfigError):
    handles[-1].wait()
(closing := threading.Thread(target=comm.close)).start()
closing.join(15)
say(closed=not closing.is_alive())
os._exit(0)

"""A transactional job that logs each commit. It has no checkpoint or signal handler of its own.

A test steers it through files in the working directory.
"""

import json
import os
import sys
import time
from pathlib import Path

import numpy as np

import driftsum


def log(kind: str, **fields: object) -> None:
    run = int(os.environ["DRIFTSUM_RUN"])
    event = {"kind": kind, "rank": comm.rank, "run": run, "at": time.time(), **fields}
    with open("events", "a") as file:
        file.write(json.dumps(event) + "\n")


def is_told_to(deed: str) -> bool:
    if is_told := (sign := Path(f"{deed} {comm.rank}")).exists():
        sign.unlink()
    return is_told


def load_a_batch() -> None:
    time.sleep(3600 if is_told_to("hang") else 0.1)


def load(saved: np.ndarray) -> None:
    state[:] = saved


def update() -> None:
    state[:] = (31 * state + total) % (2**31 - 1)


state, total = np.zeros(1, np.int64), np.zeros(1, np.int64)
# Some tests give settings here, where a launcher can't see them.
settings = json.loads(os.environ.get("IN_CODE", "{}"))
comm = driftsum.init(**settings)
shards = int(settings.get("replica_size") or os.environ["DRIFTSUM_REPLICA_SIZE"])
peers = comm.group(range(comm.shard, comm.world_size, shards))
comm.share_state(lambda: state, load)
try:
    while comm.committed < int(Path("iterations").read_text()):
        with comm.iteration(update) as it:
            before = int(state[0])
            load_a_batch()
            if is_told_to("fail"):
                raise MemoryError
            total[:] = (it.number + 1) * (comm.rank + 1)
            peers.all_reduce(total)
        if it.committed:
            members = [rank for rank in it.members if rank % shards == comm.shard]
            states = {"shard": comm.shard, "before": before, "after": int(state[0])}
            log("commit", number=it.number, peers=members, whole=not it.missing, **states)
            print("iteration", it.number, "." * 60)
except MemoryError:
    comm.close()
    time.sleep(3)  # It uploads its log.
    sys.exit(3)
comm.close()

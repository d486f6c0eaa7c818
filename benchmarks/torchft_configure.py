#!/usr/bin/env python3
"""Times `configure`, which torchft calls at each new quorum, on Driftsum and on Gloo.

Each replica is a process on this machine. A quorum takes as long as its slowest replica, and the
first sum is timed too, so that no backend gains by putting work off. It needs torchft.
"""

import argparse
import multiprocessing
import os
import secrets
import statistics
import time
from datetime import timedelta

import torch
import torch.distributed as dist
import torchft

from driftsum.torch.ft import ProcessGroupDriftsum

BACKENDS = {"gloo": torchft.ProcessGroupGloo, "driftsum": ProcessGroupDriftsum}


def replica(rank, options, port, barrier, results):
    for name, backend in BACKENDS.items():
        group = backend(timedelta(seconds=60))
        for quorum in range(options.quorums):
            barrier.wait()
            began = time.monotonic()
            group.configure(f"127.0.0.1:{port}/{name}/{quorum}", "", rank, options.replicas)
            configured = time.monotonic()
            group.allreduce([torch.ones(4)], dist.AllreduceOptions()).wait()
            results.put((name, quorum, configured - began, time.monotonic() - began))
        barrier.wait()
        group.shutdown()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--quorums", type=int, default=40)
    options = parser.parse_args()
    os.environ.setdefault("DRIFTSUM_TOKEN", secrets.token_hex(16))
    store, spawn = (
        dist.TCPStore("127.0.0.1", 0, is_master=True),
        multiprocessing.get_context("spawn"),
    )
    shared = (options, store.port, spawn.Barrier(options.replicas), results := spawn.Queue())
    for rank in range(options.replicas):
        spawn.Process(target=replica, args=(rank, *shared)).start()
    rows = [results.get(timeout=300) for _ in range(2 * options.replicas * options.quorums)]
    for name in BACKENDS:
        for column, what in [(2, "configure"), (3, "with the first sum")]:
            ms = [
                1000 * max(row[column] for row in rows if row[:2] == (name, quorum))
                for quorum in range(options.quorums)
            ]
            print(f"{name:8} {what:18} median {statistics.median(ms):5.1f} ms, most {max(ms):5.1f}")


if __name__ == "__main__":
    main()

"""What a host that freezes while all compute costs the other replicas of a sharded job.

    python benchmarks/frozen_host.py [--lead 3] [--length 3] [--starve]

Sixteen hosts of one rank run on loopback, as eight replicas of two shards. A body sleeps, and
then sums its own shard, so half of the sums don't have the frozen host in them. It prints the
time between commits on rank 0, and the ranks that each commit lacked.
"""

import argparse
import os
import random
import signal
import sys
import time
from pathlib import Path

import numpy as np

import driftsum

sys.path.insert(0, str(Path(__file__).parents[1] / "tests" / "support"))
from harness import Job

HOSTS, COMPUTE_S, ITERATIONS = 16, 6.0, 3


def train(comm: driftsum.Communicator) -> list[str]:
    shard, gaps = comm.group(range(comm.rank % 2, HOSTS, 2)), []
    buckets, last = np.ones((8, 100_000), np.float32), time.monotonic()
    while comm.committed < ITERATIONS:
        with comm.iteration(lambda: None) as it:
            time.sleep(COMPUTE_S)
            for handle in [shard.all_reduce_async(bucket) for bucket in buckets]:
                handle.wait()
        if it.committed:
            gaps.append(f"{time.monotonic() - last:.2f} s {it.missing}")
            last = time.monotonic()
    return gaps


def freeze(pids: list[int], seconds: float) -> None:
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(seconds)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lead", type=float, help="freeze so long before the second sums")
    parser.add_argument("--length", type=float, help="default: until the others have finished")
    parser.add_argument("--starve", action="store_true", help="stop it for 70%% of the time")
    options = parser.parse_args()
    job = Job([[rank] for rank in range(HOSTS)], {"replica_size": 2, "max_missing": 4})
    try:
        job.init()
        job.run(lambda comm: comm.share_state(lambda: b"", lambda state: None))
        pids = [job.agent(HOSTS - 1), job[HOSTS - 1].process.pid]
        job.start(train)
        if options.lead:
            time.sleep(2 * COMPUTE_S - options.lead)
        if options.length:
            freeze(pids, options.length)
        while not job[0].is_done():
            if options.starve:
                freeze(pids, random.uniform(0.001, 0.1))
            elif options.lead and not options.length:
                os.kill(pids[0], signal.SIGSTOP)
            time.sleep(random.uniform(0, 0.043))
        print(*job[0].result(), sep="; ")
    finally:
        job.destroy()


if __name__ == "__main__":
    main()

#!/usr/bin/env python
"""A scheduler signals all processes of a job whose loader's workers come from a fork server.

That is the default from Python 3.14. The same command must go on from the last commit. With
--stateful the loader is torchdata's `StatefulDataLoader`. The control forks plain workers.
"""

import os
import signal
import sys
from pathlib import Path

from _job import CONTROL, Job, main, until

STATEFUL = "--stateful" in sys.argv
PROGRAM = f"""
import torch, driftsum.torch
if __name__ == "__main__":
    kind = torch.utils.data.DataLoader
    if {STATEFUL}:
        from torchdata.stateful_dataloader import StatefulDataLoader as kind
    driftsum.torch.init_process_group(replica_size=1)
    method = "fork" if {CONTROL or STATEFUL} else "forkserver"
    rows = iter(kind(torch.ones(99999, 2), num_workers=1, multiprocessing_context=method))
    next(rows)
    model = torch.nn.Linear(2, 1)
    on_commit = lambda it: note("commit", count=it.iteration + 1)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    replica = driftsum.torch.Replica(model, optimizer, on_commit=on_commit, check_loader=False)
    for _ in replica.iterations(9999):
        time.sleep(0.3)
        model(sum(next(rows) for _ in range(8))).sum().backward()
"""


def scenario():
    job = Job(PROGRAM, 1, checkpoints=Path.cwd() / "saved")
    job.launch()
    job.expect("commit", count=5)
    pids = [job.launchers[0].pid]
    for pid in pids:
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            pids += map(int, path.read_text().split())
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
    assert until(job.has_ended), "the job has not ended"
    codes, count, kept = job.codes(), job.count(), job.resume()
    return kept >= count, f"launchers exited with {codes} at {count} commits, and {kept} were kept"


main(scenario)

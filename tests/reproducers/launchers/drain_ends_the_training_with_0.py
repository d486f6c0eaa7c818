#!/usr/bin/env python3
"""One host is drained, with a spare free, in a job whose script calls `replica.stop()` on SIGTERM.

The drain succeeds, all replicas leave their loop, and every launcher exits with 0. A drain must
lose nothing, or refuse. With --control the script has no handler.
"""

import os
import signal
import sys
import time
from pathlib import Path

from _common import IS_CONTROL, IS_RANK, end, until
from _hosts import Hosts, note

if IS_RANK:
    import torch

    import driftsum.torch

    driftsum.torch.init_process_group()
    model, signals = torch.nn.Linear(2, 1), []
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    replica = driftsum.torch.Replica(
        model, optimizer, on_commit=lambda it: note(count=it.iteration + 1)
    )
    if os.path.exists("handles"):
        signal.signal(signal.SIGTERM, lambda *it: signals.append(it))

    def body(_):
        time.sleep(0.05)
        model(torch.ones(2)).sum().backward()
        if signals:
            replica.stop()

    replica.run(100_000, body)
    sys.exit()

if not IS_CONTROL:
    Path("handles").touch()
with Hosts(3, "--restart-job --spares 1", [__file__], checkpoints="checkpoints") as job:
    job.launch(0, 1, 2)
    assert job.trains(90, 3) and job.has_spares(1), "the job did not start"
    code, said = job.type(0, "driftsum drain 1")
    goal = job.notes("count")[-1]["count"] + 20
    until(lambda: job.notes("count")[-1]["count"] >= goal or None not in job.wait(0), 90)
    count, codes = job.notes("count")[-1]["count"], job.wait(0)
end(count >= goal, f"drain exited with {code}; iteration {count} of 100,000; launchers: {codes}")
